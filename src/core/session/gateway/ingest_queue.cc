#include "core/session/gateway/ingest_queue.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// A light session stays below this rate even in a window that holds a keyframe.
constexpr WireRate kMinHeavyRate = WireRate::from_mbps(4);
constexpr Duration kRateWindowDuration = 1s;

/// When many frames arrive together, a worker reads this much and then sends, so small frames do not wait for the rest.
constexpr std::size_t kReadSliceSize = 192'000;
/// A read's deadline grows with its expected size, which lets the deltas pass a wave of keyframes.
constexpr Duration kReadDelayPerByte = 60ns;
/// The rest of a large frame keeps nearly the same deadline, because the part that was read is useless without it.
constexpr Duration kContinuedReadDelay = 1ms;
/// A frame that is read and never sent is wasted work, so sending may take this many slices from the heavy streams.
constexpr int kMaxSkippedSliceCount = 3;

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
  const auto expected_size = static_cast<std::int64_t>(profile.get_expected_read_size());
  IndexedQueue<Timestamp>& heavy_queue = profile.is_awaited() ? awaited_queue_ : heavy_queue_;
  IndexedQueue<Timestamp>& queue = profile.get_class() == StreamClass::light ? light_queue_ : heavy_queue;
  queue.lower_key(stream_index, now + (kReadDelayPerByte * expected_size));
}

void IngestQueue::remove_stream(std::size_t stream_index) {
  for (auto* const queue : {&light_queue_, &awaited_queue_, &heavy_queue_}) queue->erase(stream_index);
}

void IngestQueue::read_streams(StreamClass stream_class, bool has_turns_left,
                               const std::function<StreamRead(std::size_t)>& read_stream) {
  if (stream_class == StreamClass::heavy) {
    if (has_turns_left && skipped_slice_count_++ < kMaxSkippedSliceCount) return;
    skipped_slice_count_ = 0;
  }
  for (std::size_t cost = 0; cost < kReadSliceSize;) {
    IndexedQueue<Timestamp>& heavy_queue = awaited_queue_.empty() ? heavy_queue_ : awaited_queue_;
    IndexedQueue<Timestamp>& queue = stream_class == StreamClass::light ? light_queue_ : heavy_queue;
    if (queue.empty()) return;
    const Timestamp deadline = queue.top().key;
    const std::size_t stream_index = queue.pop();
    const StreamRead result = read_stream(stream_index);
    cost += result.cost;
    if (result.may_have_input) queue.lower_key(stream_index, deadline + kContinuedReadDelay);
  }
}

Duration IngestQueue::get_input_delay(Timestamp now) const {
  Duration delay{};
  for (const auto* const queue : {&light_queue_, &awaited_queue_, &heavy_queue_}) {
    if (!queue->empty()) delay = std::max(delay, now - queue->top().key);
  }
  return delay;
}

}  // namespace vuora
