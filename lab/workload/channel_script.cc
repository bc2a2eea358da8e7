#include "lab/workload/channel_script.h"

#include "lab/workload/hashing.h"

namespace vuora {
namespace {

constexpr ChannelNumber kScriptedChannel = 0;
constexpr Duration kChannelTickInterval = 20ms;
constexpr std::size_t kStreamWordSize = sizeof(std::uint64_t);

/// Word `n` of a stream is its id times an odd number that differs for each `n`, and is 1 for word 0.
std::uint8_t compute_stream_byte(std::uint64_t stream_id, std::uint64_t offset) {
  const std::uint64_t word = stream_id * ((offset / kStreamWordSize * 2) + 1);
  return static_cast<std::uint8_t>(word >> (offset % kStreamWordSize * 8));
}

}  // namespace

void ChannelScript::start_writing(Duration time) {
  if (!std::exchange(is_started_, true) && script_.get_group().channel_rate.bytes_per_second > 0) next_tick_ = time;
}

void ChannelScript::start_written_stream() {
  const std::uint64_t seed = derive_seed(get_enum_name(script_.config.role),
                                         {script_.plan.session_id, script_.config.restart_count, written_.id});
  acknowledged_ = written_ = {.id = seed | 1};
}

void ChannelScript::write_due_bytes(ReliableChannels& channels, Duration time, Timestamp protocol_time) {
  if (time < next_tick_) return;
  next_tick_ = std::max(next_tick_, time - kChannelTickInterval / 2) + kChannelTickInterval;
  if (time >= script_.plan.stop_time) return;
  offered_size_ += script_.get_group().channel_rate.bytes_per_second * to_seconds(kChannelTickInterval);
  const auto size = static_cast<std::size_t>(offered_size_);
  offered_size_ -= static_cast<double>(size);
  ByteVector bytes(std::min(size, kChannelBufferSize - channels.get_unacknowledged_size(kScriptedChannel).value_or(0)));
  for (std::uint64_t offset = written_.size; std::uint8_t& byte : bytes)
    byte = compute_stream_byte(written_.id, offset++);
  const std::optional<std::size_t> written_size = channels.write_bytes(kScriptedChannel, bytes, protocol_time);
  if (!written_size) {
    record_stage(written_, ChannelStage::reset, time);
    start_written_stream();
  } else if (*written_size > 0) {
    written_.size += *written_size;
    record_stage(written_, ChannelStage::written, time);
  }
}

void ChannelScript::record_acknowledged_size(const ReliableChannels& channels, Duration time) {
  const std::optional<std::size_t> backlog_size = channels.get_unacknowledged_size(kScriptedChannel);
  if (!backlog_size || written_.size - *backlog_size == acknowledged_.size) return;
  acknowledged_.size = written_.size - *backlog_size;
  record_stage(acknowledged_, ChannelStage::acknowledged, time);
}

void ChannelScript::read_bytes(ReliableChannels& channels, Duration time, Timestamp protocol_time) {
  record_acknowledged_size(channels, time);
  std::array<std::uint8_t, 8'192> buffer{};
  while (true) {
    const std::optional<std::size_t> size = channels.read_bytes(kScriptedChannel, buffer, protocol_time);
    if (size == 0) return;
    if (!size) {
      record_stage(read_, ChannelStage::reset, time);
      read_ = {};
      continue;
    }
    bool is_corrupt = false;
    for (const std::uint8_t byte : std::span(buffer).first(*size)) {
      if (read_.size < kStreamWordSize) read_.id |= std::uint64_t{byte} << (read_.size * 8);
      is_corrupt = byte != compute_stream_byte(read_.id, read_.size++) || is_corrupt;
    }
    record_stage(read_, ChannelStage::read, time, is_corrupt);
  }
}

void ChannelScript::record_stage(const Stream& stream, ChannelStage stage, Duration time, bool is_corrupt) {
  const bool is_written = &stream != &read_;
  if (!is_written && stream.size < kStreamWordSize) return;
  const bool is_downstream = is_written == (script_.config.role == Role::desktop);
  script_.channel_writer->append_row({.session_id = static_cast<std::uint32_t>(script_.plan.session_id),
                                      .direction = is_downstream ? ChannelDirection::down : ChannelDirection::up,
                                      .stage = stage,
                                      .is_corrupt = is_corrupt,
                                      .stream_id = stream.id,
                                      .time = time,
                                      .byte_count = static_cast<std::int64_t>(stream.size)});
}

}  // namespace vuora
