#include "traffic.h"

#include <algorithm>
#include <cstring>

#include "lab/workload/trace_player.h"
#include "platform/io/address.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr std::size_t kDatagramSize = 1'472;
constexpr std::size_t kHeaderSize = 28;
constexpr std::size_t kFragmentSize = kDatagramSize - kHeaderSize - kAeadTagSize;
/// A zero-copy send may span 17 pages.
constexpr std::size_t kMaxSegmentCount = 44;
constexpr Duration kMaxBurstDuration = 4ms;
constexpr std::size_t kCursorSize = 32;
constexpr std::size_t kFramePoolSize = 200'000'000;
/// A large prime, so that the prefetcher cannot follow from one burst to the next.
constexpr std::size_t kPoolStride = 15'485'863;

/// The start of each datagram's header.
struct BurstHeader {
  SessionId session_id;
  std::uint64_t sequence;
};

}  // namespace

const Group& get_session_group(const Scenario& scenario, SessionId session_id) {
  return scenario.groups[scenario.sessions[session_id].group_index];
}

std::vector<OfferedFrame> list_offered_frames(const Scenario& scenario, Duration duration) {
  std::vector<OfferedFrame> frames;
  for (const SessionPlan& plan : scenario.sessions) {
    double due_cursor_count = 0;
    for (TracePlayer player(scenario, plan); player.get_tick().time < scenario.warmup + duration;
         player.advance_tick()) {
      const TraceTick& tick = player.get_tick();
      const Duration time = tick.time - scenario.warmup;
      if (time < 0s) continue;
      const auto size = static_cast<std::size_t>(tick.forced_keyframe_size.value_or(tick.size).count);
      if (size > 0) frames.push_back({time, plan.session_id, size});
      due_cursor_count += scenario.groups[plan.group_index].cursor_hz * to_seconds(tick.interval);
      for (; due_cursor_count >= 1; --due_cursor_count) {
        frames.push_back({time + tick.interval / 2, plan.session_id, kCursorSize});
      }
    }
  }
  std::ranges::sort(frames, {}, &OfferedFrame::time);
  return frames;
}

TrafficBurst take_burst(const Scenario& scenario, OfferedFrame& frame) {
  const WireBytes limit = get_session_group(scenario, frame.session_id).link.capacity * kMaxBurstDuration;
  const auto segment_count = std::clamp<std::size_t>(limit.count / kDatagramSize, 1, kMaxSegmentCount);
  const std::size_t size = std::min(frame.size, segment_count * kFragmentSize);
  frame.size -= size;
  return {frame.session_id, size, frame.size == 0 ? std::optional(frame.time) : std::nullopt};
}

WireBytes compute_sealed_wire_size(std::size_t payload_size) {
  const std::size_t count = count_segments(payload_size, kFragmentSize);
  return compute_wire_size(payload_size + (count * (kDatagramSize - kFragmentSize)), IpVersion::v4, count);
}

BurstSealer::BurstSealer(std::size_t session_count)
    : socket_(open_udp_socket(resolve_address("127.0.0.1:0"), {})),
      receiver_(open_udp_socket(resolve_address("127.0.0.1:0"), {})),
      destination_(get_local_address(receiver_.get())),
      frame_pool_(kFramePoolSize + (kMaxSegmentCount * kFragmentSize), 1) {
  while (ciphers_.size() < session_count) {
    const auto secret = generate_random<Secret>();
    for (auto* ciphers : {&ciphers_, &receiver_ciphers_}) ciphers->emplace_back(secret, /*key_update_shift=*/40);
  }
}

std::span<OutgoingSegments> BurstSealer::seal_bursts(std::span<const TrafficBurst> bursts) {
  while (buffers_.size() < bursts.size()) buffers_.emplace_back(kMaxSegmentCount * kDatagramSize);
  batch_.clear();
  for (const TrafficBurst& burst : bursts) {
    pool_offset_ = (pool_offset_ + kPoolStride) % kFramePoolSize;
    const ByteView payload = ByteView(frame_pool_).subspan(pool_offset_, burst.payload_size);
    const MutableByteView buffer = buffers_[batch_.size()];
    std::size_t size = 0;
    for (std::size_t index = 0; index < count_segments(payload.size(), kFragmentSize); ++index) {
      const ByteView fragment = get_segment(payload, kFragmentSize, index);
      const BurstHeader header{burst.session_id, sequence_++};
      std::memcpy(&buffer[size], &header, sizeof(header));
      std::memcpy(&buffer[size + kHeaderSize], fragment.data(), fragment.size());
      ciphers_[burst.session_id].seal_message(header.sequence, buffer.subspan(size, kHeaderSize), {},
                                              &buffer[size + kHeaderSize + fragment.size()]);
      size += kHeaderSize + fragment.size() + kAeadTagSize;
    }
    batch_.push_back({buffer.first(size), kDatagramSize, destination_});
  }
  return batch_;
}

SessionId BurstSealer::open_burst(const ReceivedSegments& burst, MutableByteView output) {
  BurstHeader header{};
  for (std::size_t index = 0; index < burst.get_datagram_count(); ++index) {
    const ByteView datagram = burst.get_datagram(index);
    std::memcpy(&header, datagram.data(), sizeof(header));
    if (!receiver_ciphers_.at(header.session_id)
             .open_message(header.sequence, datagram.first(kHeaderSize), datagram.last(kAeadTagSize), output.data())) {
      throw std::runtime_error("a received datagram is not authentic");
    }
    std::memcpy(&output[index * kFragmentSize], &datagram[kHeaderSize], datagram.size() - kHeaderSize - kAeadTagSize);
  }
  return header.session_id;
}

WireBytes BurstSealer::drain_receiver() {
  WireBytes total;
  for (ssize_t size = 0; (size = ::recv(receiver_.get(), nullptr, 0, MSG_TRUNC)) > 0;) {
    total += compute_wire_size(size, IpVersion::v4, count_segments(size, kDatagramSize));
  }
  return total;
}

}  // namespace vuora
