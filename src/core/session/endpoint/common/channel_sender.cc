#include "core/session/endpoint/common/channel_sender.h"

namespace vuora {
namespace {

// Segments leave in bursts of this length, which keeps a transfer under 1,000 wake-ups a second at each node.
constexpr Duration kSegmentBurstDuration = 2ms;
// A segment may wait in the gateway for a whole frame deadline. The timeout does not back off: it is already slower
// than the lowest rate, and a queue that input and audio keep full drops most retransmissions.
constexpr Duration kSegmentTimeoutMargin = kFrameDeadline;

}  // namespace

std::size_t ChannelSender::Stream::get_sendable_size() const {
  return std::min<std::uint64_t>(
      {unsent_bytes.size(), read_size + kChannelBufferSize - sent_size, ChannelSegment::kMaxDataSize});
}

std::size_t ChannelSender::write_bytes(ChannelNumber channel, ByteView data, Timestamp now) {
  data = data.first(std::min(data.size(), kChannelBufferSize - get_unacknowledged_size(channel)));
  if (data.empty()) return 0;
  std::deque<std::uint8_t>& bytes = streams_[channel].unsent_bytes;
  bytes.insert(bytes.end(), data.begin(), data.end());
  poll_time_ = std::min(poll_time_, now);
  return data.size();
}

std::size_t ChannelSender::get_unacknowledged_size(ChannelNumber channel) const {
  const auto entry = streams_.find(channel);
  if (entry == streams_.end()) return 0;
  const Stream& stream = entry->second;
  return stream.unsent_bytes.size() + stream.sent_size - stream.acknowledged_size;
}

PayloadBytes ChannelSender::get_unsent_size(ChannelNumber channel) const {
  const auto entry = streams_.find(channel);
  return {entry != streams_.end() ? std::ssize(entry->second.unsent_bytes) : 0};
}

PayloadRate ChannelSender::estimate_rate(ChannelNumber channel) const {
  const auto other_count = std::ranges::count_if(
      streams_, [&](const auto& entry) { return entry.first != channel && entry.second.get_sendable_size() > 0; });
  return {pacer_.estimate_segment_rate() * ChannelSegment::kMaxDataSize / static_cast<double>(other_count + 1)};
}

void ChannelSender::handle_acknowledgment(const ChannelAcknowledgment& acknowledgment, Timestamp now) {
  const ClockOffset::Sample sample{acknowledgment.echoed_send_time, acknowledgment.receive_time,
                                   acknowledgment.receive_time + acknowledgment.hold_time, now};
  if (acknowledgment.next_index > base_index_ + segments_.size() || !sample.is_plausible()) return;
  mark_acknowledged(acknowledgment);
  poll_time_ = std::min(poll_time_, now);

  const auto sampled = std::ranges::upper_bound(in_flight_, sample.local_send_time, {}, &Transmission::send_time);
  const std::size_t in_flight_count = sampled == in_flight_.begin() ? 0 : std::prev(sampled)->in_flight_count;
  const auto is_delivered = [this](const Transmission& transmission) { return is_acknowledged(transmission.index); };
  // Only the sampled transmission is known to have arrived, because an earlier copy also acknowledges its segment.
  const auto newest = std::find_if(std::make_reverse_iterator(sampled), in_flight_.rend(), is_delivered);
  std::for_each(newest, in_flight_.rend(), [now](Transmission& transmission) {
    transmission.overtaking_time = std::min(transmission.overtaking_time, now);
  });
  const std::size_t acknowledged_count = std::erase_if(in_flight_, is_delivered);
  // As in RACK, a segment is lost a quarter of a round trip after a later one has arrived, or if that left so much
  // later.
  const Duration reordering_window = pacer_.get_round_trip() / 4;
  std::size_t lost_count = 0;
  for (; !in_flight_.empty() && (in_flight_.front().send_time < sample.local_send_time - reordering_window ||
                                 in_flight_.front().overtaking_time < now - reordering_window);
       ++lost_count) {
    queued_indexes_.insert(in_flight_.front().index);
    in_flight_.pop_front();
  }
  if (acknowledged_count == 0) return;
  if (in_flight_count > 0) pacer_.record_acknowledgment(sample, in_flight_count, acknowledged_count, lost_count);
  start_retransmission_timer(now);
}

void ChannelSender::mark_acknowledged(const ChannelAcknowledgment& acknowledgment) {
  for (; base_index_ < acknowledgment.next_index; ++base_index_) {
    streams_[segments_.front().channel].acknowledged_size += segments_.front().data.size();
    segments_.pop_front();
  }
  const std::uint64_t end_index =
      std::min(acknowledgment.next_index + (8 * acknowledgment.received_bits.size()), base_index_ + segments_.size());
  for (std::uint64_t index = base_index_; index < end_index; ++index) {
    const std::uint64_t offset = index - acknowledgment.next_index;
    if (((acknowledgment.received_bits[offset / 8] >> (offset % 8)) & 1) != 0) {
      segments_[index - base_index_].is_acknowledged = true;
    }
  }
  std::erase_if(queued_indexes_, [this](std::uint64_t index) { return is_acknowledged(index); });
  for (auto& [channel, stream] : streams_) {
    stream.read_size = std::clamp(acknowledgment.read_sizes[channel], stream.read_size, stream.sent_size);
  }
}

bool ChannelSender::is_acknowledged(std::uint64_t index) const {
  return index < base_index_ || segments_[index - base_index_].is_acknowledged;
}

void ChannelSender::restart_transmission(Duration round_trip, Timestamp now) {
  for (const Transmission& transmission : std::exchange(in_flight_, {})) queued_indexes_.insert(transmission.index);
  pacer_ = ChannelPacer(profile_, round_trip);
  retransmission_time_ = kNever;
  if (!streams_.empty()) poll_time_ = now;
}

std::optional<ChannelSegment> ChannelSender::poll_segment(Timestamp now) {
  if (now < get_next_timeout()) return std::nullopt;
  const bool is_probe = now >= retransmission_time_;
  if (is_probe) handle_retransmission_timeout();
  // The receiver delivers nothing until it has the oldest segment, and others would take its room in a full queue.
  const bool is_head_lost_again = !segments_.empty() && segments_.front().transmission_count > 2;
  const bool may_send = is_probe || queued_indexes_.contains(base_index_) ||
                        (!is_head_lost_again && pacer_.is_window_open(in_flight_.size()));
  if (!may_send || (queued_indexes_.empty() && !create_segment())) {
    poll_time_ = kNever;
    if (may_send) pacer_.record_pause();
    if (find_blocked_channel() && retransmission_time_ == kNever) start_retransmission_timer(now);
    return std::nullopt;
  }
  if (!is_probe && pacing_time_ > now) {
    poll_time_ = std::max(pacing_time_, now + kSegmentBurstDuration);
    return std::nullopt;
  }
  poll_time_ = now;
  pacing_time_ = std::max(pacing_time_, now - 2 * kSegmentBurstDuration) + pacer_.record_send(in_flight_.size(), now);
  const std::uint64_t index = queued_indexes_.extract(queued_indexes_.begin()).value();
  in_flight_.push_back({index, now, in_flight_.size() + 1});
  if (retransmission_time_ == kNever) start_retransmission_timer(now);
  Segment& segment = segments_[index - base_index_];
  ++segment.transmission_count;
  if (segment.channel == camera_channel_) pacer_.record_camera_segment();
  return ChannelSegment{index, now, segment.channel, segment.data};
}

/// Queues one segment, whose acknowledgment shows which others were lost and how much the reader has read.
void ChannelSender::handle_retransmission_timeout() {
  retransmission_time_ = kNever;
  const std::optional<ChannelNumber> blocked_channel = find_blocked_channel();
  if (segments_.empty() && blocked_channel) segments_.push_back({.channel = *blocked_channel});
  if (segments_.empty()) return;
  std::erase_if(in_flight_, [this](const Transmission& transmission) { return transmission.index == base_index_; });
  queued_indexes_.insert(base_index_);
}

std::optional<ChannelNumber> ChannelSender::find_blocked_channel() const {
  for (const auto& [channel, stream] : streams_) {
    if (!stream.unsent_bytes.empty()) return channel;
  }
  return std::nullopt;
}

bool ChannelSender::create_segment() {
  if (segments_.size() >= kMaxUnorderedSegmentCount) return false;
  for (ChannelNumber step = 1; step <= kTotalChannelCount; ++step) {
    const auto entry = streams_.find((last_channel_ + step) % kTotalChannelCount);
    if (entry == streams_.end() || entry->second.get_sendable_size() == 0) continue;
    auto& [channel, stream] = *entry;
    const auto end = stream.unsent_bytes.begin() + static_cast<std::ptrdiff_t>(stream.get_sendable_size());
    queued_indexes_.insert(base_index_ + segments_.size());
    segments_.push_back({channel, ByteVector(stream.unsent_bytes.begin(), end)});
    stream.unsent_bytes.erase(stream.unsent_bytes.begin(), end);
    stream.sent_size += segments_.back().data.size();
    last_channel_ = channel;
    return true;
  }
  return false;
}

void ChannelSender::start_retransmission_timer(Timestamp now) {
  retransmission_time_ = now + pacer_.get_round_trip() + kSegmentTimeoutMargin;
}

}  // namespace vuora
