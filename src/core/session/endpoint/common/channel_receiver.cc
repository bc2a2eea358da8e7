#include "core/session/endpoint/common/channel_receiver.h"

namespace vuora {
namespace {

// Acknowledgments then take about 0.2 Mbit/s.
constexpr Duration kSegmentAcknowledgmentInterval = 10ms;

}  // namespace

ChannelSet ChannelReceiver::handle_segment(const ChannelSegment& segment, Timestamp now) {
  ChannelSet readable_channels;
  if (segment.channel >= kTotalChannelCount || segment.index >= next_index_ + kMaxUnorderedSegmentCount) return {};
  echoed_send_time_ = segment.send_time;
  receive_time_ = now;
  schedule_acknowledgment(now);
  if (segment.index < next_index_) return {};
  unordered_segments_.insert({segment.index, {segment.channel, {segment.data.begin(), segment.data.end()}}});
  while (const auto node = unordered_segments_.extract(next_index_)) {
    const auto& [channel, data] = node.mapped();
    Stream& stream = streams_[channel];
    // Only a sender that ignores `read_sizes` exceeds the buffer. Its segment stays unacknowledged.
    if (stream.get_end_offset() + data.size() > stream.get_window_offset() + kChannelBufferSize) break;
    stream.unread_bytes.insert(stream.unread_bytes.end(), data.begin(), data.end());
    if (!data.empty()) readable_channels.set(channel);
    ++next_index_;
  }
  return readable_channels;
}

std::optional<std::size_t> ChannelReceiver::read_bytes(ChannelNumber channel, MutableByteView output, Timestamp now) {
  const auto entry = streams_.find(channel);
  if (entry == streams_.end()) return 0;
  Stream& stream = entry->second;
  if (!stream.reset_offsets.empty() && stream.reset_offsets.front() == stream.read_offset) {
    stream.reset_offsets.pop_front();
    return std::nullopt;
  }
  const std::uint64_t end_offset =
      stream.reset_offsets.empty() ? stream.get_end_offset() : stream.reset_offsets.front();
  const std::size_t size = std::min<std::size_t>(output.size(), end_offset - stream.read_offset);
  const auto end = stream.unread_bytes.begin() + static_cast<std::ptrdiff_t>(size);
  std::copy(stream.unread_bytes.begin(), end, output.data());
  stream.unread_bytes.erase(stream.unread_bytes.begin(), end);
  stream.read_offset += size;
  if (size > 0 && next_index_ > 0) schedule_acknowledgment(now);
  return size;
}

ChannelSet ChannelReceiver::reset_streams() {
  ChannelReceiver receiver;
  receiver.streams_ = std::move(streams_);
  *this = std::move(receiver);
  ChannelSet reset_channels;
  for (auto& [channel, stream] : streams_) {
    if (stream.start_offset == stream.get_end_offset()) continue;
    stream.start_offset = stream.reset_offsets.emplace_back(stream.get_end_offset());
    reset_channels.set(channel);
  }
  return reset_channels;
}

void ChannelReceiver::schedule_acknowledgment(Timestamp now) {
  acknowledgment_time_ = std::min(acknowledgment_time_, std::max(now, earliest_acknowledgment_time_));
}

std::optional<ChannelAcknowledgment> ChannelReceiver::poll_acknowledgment(Timestamp now) {
  if (now < acknowledgment_time_) return std::nullopt;
  acknowledgment_time_ = kNever;
  earliest_acknowledgment_time_ = now + kSegmentAcknowledgmentInterval;
  ChannelAcknowledgment acknowledgment{.next_index = next_index_,
                                       .echoed_send_time = echoed_send_time_,
                                       .receive_time = receive_time_,
                                       .hold_time = now - receive_time_};
  for (const auto& [index, segment] : unordered_segments_) {
    const std::uint64_t offset = index - next_index_;
    acknowledgment.received_bits.resize((offset / 8) + 1);
    acknowledgment.received_bits.back() |= 1U << (offset % 8);
  }
  for (const auto& [channel, stream] : streams_) {
    acknowledgment.read_sizes[channel] = stream.get_window_offset() - stream.start_offset;
  }
  return acknowledgment;
}

}  // namespace vuora
