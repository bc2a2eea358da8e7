#pragma once

#include <functional>

#include "core/base/indexed_queue.h"
#include "core/base/units.h"

namespace vuora {

inline constexpr std::size_t kMaxStreamReadSize = 96'000;

/// The frames of a `heavy` stream are so large that they take milliseconds to cross an access link.
enum class StreamClass : std::uint8_t { light, heavy };

struct StreamRead {
  std::size_t cost = 0;  // The size read, with a minimum for each record.
  bool may_have_input = false;
};

/// Classifies one TCP stream by its recent input.
class StreamProfile {
 public:
  /// `is_full` is whether the read filled its buffer.
  void record_read(std::size_t size, bool is_full, Timestamp now);
  /// See GatewayIo::expect_input.
  void expect_input(std::size_t size) { awaited_size_ = size; }
  [[nodiscard]] bool is_awaited() const { return awaited_size_ > 0; }
  [[nodiscard]] StreamClass get_class() const { return class_; }
  [[nodiscard]] std::size_t get_expected_read_size() const { return expected_read_size_; }

 private:
  StreamClass class_ = StreamClass::light;
  std::size_t expected_read_size_ = 0;
  std::size_t awaited_size_ = 0;
  Timestamp window_start_time_;
  WireBytes window_size_;
};

/// Orders a worker's reads of its readable streams. Each class has its own queue, so that heavy streams that a worker
/// cannot keep up with do not delay the light ones. Real and simulated workers share it.
class IngestQueue {
 public:
  /// `stream_index` is a small integer.
  void add_stream(std::size_t stream_index, const StreamProfile& profile, Timestamp now);
  void remove_stream(std::size_t stream_index);
  /// Calls `read_stream` for the next streams of `stream_class`, until their cost fills one slice of reading.
  void read_streams(StreamClass stream_class, const std::function<StreamRead(std::size_t)>& read_stream);
  /// Returns how long the worker may send further batches before it reads again. Weights do not apply in a socket, so
  /// overdue reads go first, and a backlog forms in the scheduler.
  [[nodiscard]] Duration get_send_slice(Duration read_duration, Timestamp now) const;

  [[nodiscard]] bool is_empty() const { return light_queue_.empty() && heavy_queue_.empty(); }
  /// Returns how long the most overdue stream has waited beyond its deadline.
  [[nodiscard]] Duration get_input_delay(Timestamp now) const;

 private:
  IndexedQueue<Timestamp> light_queue_;  // Each by deadline.
  IndexedQueue<Timestamp> heavy_queue_;
};

}  // namespace vuora
