#include "lab/workload/message_script.h"

#include <boost/endian/conversion.hpp>
#include <utility>

#include "lab/workload/hashing.h"

namespace vuora {

MessageScript::MessageScript(const Scenario& scenario, const SessionPlan& session, Role role,
                             const EnumArray<MessageChannel, std::int64_t>& next_indexes,
                             TableWriter<MessageRow>& writer)
    : session_(session), writer_(writer) {
  const auto add_channel = [&](MessageChannel name, double frequency_hz, std::size_t payload_size) {
    if (frequency_hz <= 0) return;
    const double phase = to_unit_interval(derive_seed(get_enum_name(name), {scenario.seed, session.session_id}));
    channels_.push_back({.name = name,
                         .payload_size = payload_size,
                         .interval = from_seconds(1 / frequency_hz),
                         .phase = from_seconds(phase / frequency_hz),
                         .next_index = next_indexes[name]});
  };
  const Group& group = scenario.groups[session.group_index];
  if (role == Role::desktop) {
    add_channel(MessageChannel::cursor, group.cursor_hz, kEventSize);
    add_channel(MessageChannel::audio_down, group.audio_hz, kAudioSize);
    add_channel(MessageChannel::cursor_shape, group.cursor_shape_hz, kEventSize);
  } else if (!session.observed_session_id) {
    add_channel(MessageChannel::input, group.input_hz, kEventSize);
    add_channel(MessageChannel::audio_up, group.audio_hz, kAudioSize);
    add_channel(MessageChannel::camera, group.camera_rate > PayloadRate{} ? kCameraHz : 0, kEventSize);
  }
}

void MessageScript::start_channels(Duration time) {
  if (std::exchange(is_started_, true)) return;
  for (Channel& channel : channels_) schedule_next_tick(channel, time);
}

Duration MessageScript::get_next_tick() const {
  Duration next_tick = kNoTick;
  for (const Channel& channel : channels_) next_tick = std::min(next_tick, channel.next_tick);
  return next_tick;
}

std::optional<MessageScript::Message> MessageScript::poll_message(Duration time) {
  for (Channel& channel : channels_) {
    if (channel.next_tick > time) continue;
    // A paused process produces no messages, so the ticks that it missed are not sent in a burst.
    schedule_next_tick(channel, time);
    if (time >= session_.stop_time) continue;
    const std::int64_t index = channel.next_index++;
    record_stage(channel.name, MessageStage::sent, index, time);
    boost::endian::store_little_s64(payload_.data(), index);
    return Message{.channel = channel.name, .index = index, .payload = ByteView(payload_).first(channel.payload_size)};
  }
  return std::nullopt;
}

std::int64_t MessageScript::read_index(ByteView payload) {
  return payload.size() >= kEventSize ? boost::endian::load_little_s64(payload.data()) : -1;
}

void MessageScript::record_arrival(MessageChannel channel, ByteView payload, Duration time) {
  record_stage(channel, MessageStage::received, read_index(payload), time, payload.size());
}

void MessageScript::record_stage(MessageChannel channel, MessageStage stage, std::int64_t index, Duration time,
                                 std::size_t size) {
  writer_.append_row({.session_id = static_cast<std::uint32_t>(session_.session_id),
                      .channel = channel,
                      .stage = stage,
                      .size_kilobits = static_cast<std::uint16_t>(size / 125),
                      .message_index = index,
                      .time = time});
}

void MessageScript::schedule_next_tick(Channel& channel, Duration time) const {
  const std::int64_t tick_count = (time + channel.interval - channel.phase) / channel.interval;
  const Duration tick = channel.phase + (channel.interval * tick_count);
  channel.next_tick = tick < session_.stop_time ? tick : kNoTick;
}

}  // namespace vuora
