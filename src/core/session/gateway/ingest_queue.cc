#include "core/session/gateway/ingest_queue.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// A light session stays below this rate even in a window that holds a keyframe.
constexpr WireRate kMinHeavyRate = WireRate::from_mbps(4);
constexpr Duration kRateWindowDuration = 1s;

/// When many frames arrive together, a worker reads this much and then sends, so small frames do not wait for the rest.
constexpr std::size_t kLightReadSliceSize = 192'000;
constexpr std::size_t kHeavyReadSliceSize = 384'000;
/// How long a worker may send before it reads again, unless the reads took longer.
constexpr Duration kMinSendSlice = 400us;
/// While a read is this overdue, sending gets only this fraction of the time that reading took.
constexpr Duration kMaxToleratedInputDelay = 5ms;
constexpr double kOverdueSendRatio = 0.6;
/// A read's deadline grows with its expected size, which lets the deltas pass a wave of keyframes.
constexpr Duration kReadDelayPerByte = 60ns;
/// The rest of a large frame keeps nearly the same deadline, because the part that was read is useless without it.
constexpr Duration kContinuedReadDelay = 1ms;
/// A requested frame passes the other heavy streams by this much, because its flow has nothing else to send.
constexpr Duration kUnrequestedReadDelay = 5ms;

}  // namespace

void StreamProfile::record_read(std::size_t size, bool is_full, Timestamp now) {
  expected_read_size_ = is_full ? size : ((expected_read_size_ * 7) + size) / 8;
  awaited_size_ = size < awaited_size_ ? awaited_size_ - size : std::min<std::size_t>(awaited_size_, is_full ? 1 : 0);
  window_size_ += {static_cast<std::int64_t>(size)};
  const Duration duration = now - window_start_time_;
  const bool is_heavy = window_size_ > kMinHeavyRate * std::max(duration, kRateWindowDuration);
  if (!is_heavy && duration < kRateWindowDuration) return;
  class_ = is_heavy ? StreamClass::heavy : StreamClass::light;
  window_start_time_ = now;
  window_size_ = {};
}

void IngestQueue::add_stream(std::size_t stream_index, const StreamProfile& profile, Timestamp now) {
  const Duration delay = kReadDelayPerByte * static_cast<std::int64_t>(profile.get_expected_read_size());
  if (profile.get_class() == StreamClass::light) {
    light_queue_.lower_key(stream_index, now + delay);
  } else {
    heavy_queue_.lower_key(stream_index, profile.is_awaited() ? now : now + kUnrequestedReadDelay + delay);
  }
}

void IngestQueue::remove_stream(std::size_t stream_index) {
  light_queue_.erase(stream_index);
  heavy_queue_.erase(stream_index);
}

void IngestQueue::read_streams(StreamClass stream_class, const std::function<StreamRead(std::size_t)>& read_stream) {
  IndexedQueue<Timestamp>& queue = stream_class == StreamClass::light ? light_queue_ : heavy_queue_;
  const std::size_t slice_size = stream_class == StreamClass::light ? kLightReadSliceSize : kHeavyReadSliceSize;
  for (std::size_t cost = 0; cost < slice_size && !queue.empty();) {
    const Timestamp deadline = queue.top().key;
    const std::size_t stream_index = queue.pop();
    const StreamRead result = read_stream(stream_index);
    cost += result.cost;
    if (result.may_have_input) queue.lower_key(stream_index, deadline + kContinuedReadDelay);
  }
}

Duration IngestQueue::get_send_slice(Duration read_duration, Timestamp now) const {
  if (get_input_delay(now) > kMaxToleratedInputDelay)
    return from_seconds(to_seconds(read_duration) * kOverdueSendRatio);
  return std::max(read_duration, kMinSendSlice);
}

Duration IngestQueue::get_input_delay(Timestamp now) const {
  Duration delay{};
  for (const auto* const queue : {&light_queue_, &heavy_queue_}) {
    if (!queue->empty()) delay = std::max(delay, now - queue->top().key);
  }
  return delay;
}

}  // namespace vuora
