#pragma once

#include <vector>

#include "base/prefetch.h"
#include "scheduler/reference_tracker.h"

namespace vuora {

/// The service that a flow can expect.
struct ServiceForecast {
  Timestamp now;
  WireBytes started_size;                     // Bytes of started frames and repairs, which go before the queue.
  WireRate rate;                              // The lesser of its share and its path rate.
  bool is_overloaded = false;                 // The encoder has been offering more than `rate`.
  std::optional<Duration> queue_delay_limit;  // If set, an overloaded flow's deltas must finish within it.
};

/// One flow's complete frames that have not been started. It sheds at the tail, so that the queue keeps draining
/// while the encoder produces a recovery frame.
class FrameQueue {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_frame_discarded(const Frame& frame, LossReason reason, Timestamp now) = 0;
    /// A frame that pop_frame returned has lost its reference.
    virtual void handle_started_frame_orphaned(FrameIndex index, Timestamp now) = 0;
  };

  FrameQueue(FrameIndex first_index, Observer& observer) : observer_(observer), references_(first_index) {}

  /// Queues or discards a frame whose index exceeds all earlier ones. `is_granted` marks the answer to a grant.
  void push_frame(Frame frame, WireBytes size, bool is_granted, const ServiceForecast& forecast);
  /// Returns the next frame to start. Frames that can no longer finish in time are discarded.
  [[nodiscard]] std::optional<Frame> pop_frame(const ServiceForecast& forecast);

  /// Records that the client cannot decode frame `index`, and discards the frames that depend on it.
  void invalidate_frame(FrameIndex index, Timestamp now);
  void expire_frames(Timestamp now);
  void discard_frames(LossReason reason, Timestamp now);

  [[nodiscard]] Timestamp get_next_deadline() const {
    return is_empty() ? kNever : entries_.front().frame.send_deadline;
  }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] WireBytes get_size() const { return size_; }
  [[nodiscard]] bool is_decodable(FrameIndex index) const { return references_.is_decodable(index); }
  /// Returns whether the newest frame is undecodable, so that the encoder must stop predicting from it.
  [[nodiscard]] bool needs_recovery() const { return !is_decodable(references_.get_end_index() - 1); }

  void list_hot_memory(PrefetchList& list) const {
    list.add_range(entries_.data(), sizeof(Entry));
    references_.list_hot_memory(list);
  }

 private:
  struct Entry {
    Frame frame;
    WireBytes size;
  };

  [[nodiscard]] std::optional<LossReason> admit_delta(const Entry& entry, const ServiceForecast& forecast) const;
  [[nodiscard]] std::optional<LossReason> admit_recovery_frame(const Entry& entry, bool is_granted,
                                                               const ServiceForecast& forecast);
  Frame remove_entry(std::vector<Entry>::iterator position);
  void discard_frame(const Frame& frame, LossReason reason, Timestamp now);

  Observer& observer_;
  std::vector<Entry> entries_;
  WireBytes size_;
  ReferenceTracker references_;
};

}  // namespace vuora
