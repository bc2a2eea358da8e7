#pragma once

#include <memory>
#include <vector>

#include "core/base/prefetch.h"
#include "core/scheduler/chain_detector.h"
#include "core/scheduler/monitor_chains.h"

namespace vuora {

/// What the scheduler offers a flow whose keyframes need about their whole send budget at its share.
struct ServicePlan {
  WireRate rate;
  WireBytes credit;                        // What it may send beyond `rate` within one send budget.
  bool is_started_frame_rejected = false;  // That frame is expected to expire.
};

/// The service that a flow can expect.
struct ServiceForecast {
  Timestamp now;
  WireBytes started_size;                     // Bytes of started frames and repairs, which go before the queue.
  WireRate rate;                              // The lesser of its share and its path rate.
  bool is_uplink_limited = false;             // Its share is the lesser one.
  bool is_overloaded = false;                 // The encoder has been offering more than `rate`.
  std::optional<Duration> queue_delay_limit;  // If set, an overloaded flow's deltas must finish within it.
  Timestamp answer_time;                      // When a recovery frame that is requested now will have arrived.
  std::optional<ServicePlan> plan;
};

/// One flow's complete frames that have not been started. It sheds at the tail, so that the queue keeps draining
/// while the encoder produces a recovery frame. An overloaded flow asks for that frame before it must shed. Its deltas
/// from then on are excess: they are sent only if the recovery frame has not arrived by their turn.
class FrameQueue {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_frame_discarded(const Frame& frame, LossReason reason, Timestamp now) = 0;
    /// A frame that pop_frame returned is not worth finishing.
    virtual void abandon_started_frame(FrameIndex index, LossReason reason, Timestamp now) = 0;
  };

  /// The started and queued frames before the first one that is expected to expire.
  struct UsefulBacklog {
    WireBytes size;
    std::size_t entry_count = 0;
    bool is_complete = true;  // No frame is expected to expire.
  };

  FrameQueue(FrameIndex first_index, Observer& observer) : observer_(observer), references_(first_index) {}

  /// Queues or discards a frame whose index exceeds all earlier ones. `is_granted` marks the answer to a grant.
  void push_frame(Frame frame, WireBytes size, bool is_granted, const ServiceForecast& forecast);
  /// From now on, a frame replaces only frames of its own monitor, and the monitor with the most queued bytes is shed.
  /// push_monitor_frame then replaces push_frame.
  void track_monitors() { monitors_ = std::make_unique<MonitorChains>(references_); }
  void push_monitor_frame(Frame frame, WireBytes size, bool is_granted, const ServiceForecast& forecast);
  /// As needs_recovery, for one monitor.
  [[nodiscard]] bool needs_recovery(MonitorId monitor_id) const {
    return excess_monitor_id_ == monitor_id || !monitors_->is_decodable(monitor_id);
  }
  void set_broken_chain(bool is_broken) { has_broken_chain_ = is_broken; }
  /// Returns the next frame to start.
  [[nodiscard]] std::optional<Frame> pop_frame(Timestamp now);

  /// Removes the oldest frame if it is before `end_index`. It remains a valid reference.
  [[nodiscard]] std::optional<Frame> remove_frame_before(FrameIndex end_index) {
    return get_first_index().value_or(end_index) < end_index ? std::optional(remove_entry(entries_.begin()))
                                                             : std::nullopt;
  }

  /// Records that the client cannot decode frame `index`, and discards the frames that depend on it.
  void invalidate_frame(FrameIndex index, Timestamp now);
  void expire_frames(Timestamp now);
  /// Discards the queued frames from `first_index` on.
  void discard_frames(LossReason reason, Timestamp now, FrameIndex first_index = 0);

  [[nodiscard]] Timestamp get_next_deadline() const {
    return is_empty() ? kNever : entries_.front().frame.send_deadline;
  }
  [[nodiscard]] Timestamp get_started_deadline() const { return started_deadline_; }
  [[nodiscard]] std::optional<FrameIndex> get_first_index() const {
    return is_empty() ? std::nullopt : std::optional(entries_.front().frame.descriptor.index);
  }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] WireBytes get_size() const { return size_; }
  [[nodiscard]] bool is_decodable(FrameIndex index) const { return references_.is_decodable(index); }
  /// See ReferenceTracker::inherit_frames. Call it before the first frame.
  void inherit_frames() { references_.inherit_frames(); }
  /// See MonitorChains::inherit_head. Call it after track_monitors.
  void inherit_head(MonitorId monitor_id, FrameIndex index) { monitors_->inherit_head(monitor_id, index); }
  /// See ChainDetector::continues_answer.
  [[nodiscard]] bool continues_answer(const FrameDescriptor& frame) const { return chains_.continues_answer(frame); }
  /// Returns whether such a keyframe is queued or being sent. The answer to another grant would discard it, or be late.
  [[nodiscard]] bool has_unfinished_answer(bool is_sending_frame) const {
    return answer_size_ > WireBytes{} || (is_sending_frame && is_answer_started_);
  }
  /// Returns whether a chain that the newest keyframe does not recover has been undecodable since the last grant.
  [[nodiscard]] bool has_broken_chain() const { return has_broken_chain_; }
  /// Returns whether every started and queued frame will have finished or expired by `forecast.answer_time`.
  [[nodiscard]] bool drains_before_answer(const ServiceForecast& forecast) const;
  /// `forecast.plan` must be set.
  [[nodiscard]] UsefulBacklog find_useful_backlog(const ServiceForecast& forecast) const;
  [[nodiscard]] bool has_several_chains() const { return monitors_ || chains_.has_several_chains(); }
  /// Returns whether the newest frame is undecodable or excess, so that the encoder must stop predicting from it.
  [[nodiscard]] bool needs_recovery() const {
    return first_excess_index_ || !is_decodable(references_.get_end_index() - 1);
  }

  void list_hot_memory(PrefetchList& list) const {
    list.add_range(entries_.data(), sizeof(Entry));
    references_.list_hot_memory(list);
  }

 private:
  struct Entry {
    Frame frame;
    WireBytes size;
    bool continues_answer = false;
    bool is_granted = false;
  };

  /// Returns when the started frames will have finished or expired.
  [[nodiscard]] Timestamp predict_start_time(const ServiceForecast& forecast) const;
  [[nodiscard]] bool replaces_started_frame(const Entry& keyframe, const ServiceForecast& forecast) const;
  /// Returns whether `keyframe`, which is not the first answer to a grant, waits behind the frames of other chains.
  [[nodiscard]] bool follows_other_chains(const Entry& keyframe, const ServiceForecast& forecast) const;
  /// Discards the earlier keyframes of the storm that `keyframe` belongs to. Returns whether the rest is smaller than
  /// it.
  [[nodiscard]] bool discard_storm_keyframes(const Entry& keyframe, Timestamp now);
  [[nodiscard]] std::optional<LossReason> admit_delta(const Entry& entry, const ServiceForecast& forecast);
  [[nodiscard]] std::optional<LossReason> admit_recovery_frame(const Entry& entry, bool is_granted,
                                                               const ServiceForecast& forecast);
  /// Discards the frames that would expire, and the others too if `entry` can then finish.
  void admit_planned_recovery_frame(const Entry& entry, const ServiceForecast& forecast);
  /// Returns when the last frame will finish, if each earlier one finishes or expires.
  [[nodiscard]] Timestamp predict_finish_time(const ServiceForecast& forecast) const;
  void supersede_monitor_frames(const Entry& entry, const ServiceForecast& forecast);
  /// Sheds frames until the last one can finish, and chooses the monitor whose frames are excess.
  void shed_monitor_frames(const ServiceForecast& forecast);
  Frame remove_entry(std::vector<Entry>::iterator position);
  void discard_frame(const Frame& frame, LossReason reason, Timestamp now);

  Observer& observer_;
  std::vector<Entry> entries_;
  WireBytes size_;
  WireBytes answer_size_;  // Of the entries with `continues_answer`.
  std::optional<FrameIndex> first_excess_index_;
  FrameIndex started_index_ = 0;
  Timestamp started_deadline_ = kNever;
  bool is_answer_started_ = false;  // The started frame has `continues_answer`.
  bool has_broken_chain_ = false;
  MonitorId started_monitor_id_ = 0;
  std::optional<MonitorId> excess_monitor_id_;
  std::unique_ptr<MonitorChains> monitors_;
  ChainDetector chains_;
  ReferenceTracker references_;
};

}  // namespace vuora
