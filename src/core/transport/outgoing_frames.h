#pragma once

#include <boost/circular_buffer.hpp>

#include "core/base/prefetch.h"
#include "core/congestion/windowed_extremum.h"
#include "core/repair/repair_policy.h"
#include "core/transport/outgoing_frame.h"
#include "core/transport/path_status.h"
#include "core/transport/send_reporter.h"

namespace vuora {

/// The frames that a sender has started. It plans their parity and retransmissions, and releases each when it is
/// acknowledged or expires. A released frame's state stays until feedback has settled its outcome.
class OutgoingFrames {
 public:
  OutgoingFrames(RepairMode repair_mode, PathStatus& path, TransportCounters& counters, BufferPool& pool,
                 FrameTransferObserver& observer, Timestamp now);

  void start_frame(Frame frame, WireRate uplink_share, Timestamp now);
  void abandon_frame(FrameIndex index, LossReason reason, DiscardCause cause, Timestamp now);
  /// Releases the frames whose send deadline is not after `max_deadline`. One with unsent data gets `reason`.
  void release_frames(Timestamp max_deadline, LossReason reason, DiscardCause cause, Timestamp now);

  [[nodiscard]] bool has_unsent_fragments() const { return unsent_size_ > WireBytes{}; }
  [[nodiscard]] WireBytes get_pending_size() const { return unsent_size_ + repair_size_; }
  [[nodiscard]] Timestamp get_earliest_deadline() const { return earliest_deadline_; }
  [[nodiscard]] const OutgoingFrame& get_frame(std::int64_t serial) const { return frames_[serial - first_serial_]; }
  [[nodiscard]] RepairPolicy& get_repair_policy() { return repair_policy_; }
  [[nodiscard]] const RepairPolicy& get_repair_policy() const { return repair_policy_; }

  /// Returns the oldest repairs, or else the unsent fragments. The pending size must be positive.
  [[nodiscard]] SentBurst plan_burst() const;
  void record_sent(const SentBurst& burst);
  void record_delivery(const SentBurst& datagrams);
  void record_loss(const SentBurst& datagrams, DropCause cause);
  [[nodiscard]] bool is_replaced(const SentBurst& datagram) const;
  /// Call after the results of each feedback. Releases delivered frames and queues repairs.
  void finish_report(Timestamp now);
  /// Queues the last fragment of `burst` again, unless its frame is released.
  void repeat_last_fragment(const SentBurst& burst);
  /// Records the pacing rate of a burst without fragments for the next frame, and that of a probe for the previous
  /// frame too, because no frame may follow.
  void record_control_burst(const SentBurst& burst);
  void list_hot_memory(PrefetchList& list) const {
    // The second segment of a circular buffer starts where its storage does.
    list.add_range(frames_.array_two().first, frames_.capacity() * sizeof(OutgoingFrame));
  }

  /// Starts loading the storage that the next start_frame fills.
  void prefetch_next_frame() const {
    if (frames_.full()) return;
    const OutgoingFrame* const storage = frames_.array_two().first;
    const auto first_index = static_cast<std::size_t>(frames_.array_one().first - storage);
    prefetch_bytes(storage + ((first_index + frames_.size()) % frames_.capacity()), sizeof(OutgoingFrame));
  }

  void enable_send_reports() { reporter_.enable_reports(); }
  /// Forgets the pacing rates before the current one, at which the last burst is still on its way.
  void reset_peak_pacing_rate(Timestamp now) { peak_pacing_rate_.reset_value(path_.pacing_rate, now); }

 private:
  [[nodiscard]] bool is_tracked(const SentBurst& burst) const {
    return burst.has_fragments() && burst.frame_serial >= first_serial_;
  }
  [[nodiscard]] OutgoingFrame& get_frame_of(const SentBurst& burst) {
    return frames_[burst.frame_serial - first_serial_];
  }
  [[nodiscard]] Traffic compute_traffic(const OutgoingFrame& frame, std::size_t fragment_count) const;
  [[nodiscard]] RepairConditions get_repair_conditions(Timestamp send_deadline, Timestamp now) const;
  void release_frame(OutgoingFrame& frame, std::optional<LossReason> reason, DiscardCause cause, Timestamp now);
  void report_incomplete_frame(const OutgoingFrame& frame);
  void add_to_totals(const OutgoingFrame& frame);
  void update_totals();

  WireBytes unsent_size_;
  WireBytes repair_size_;
  Timestamp earliest_deadline_ = kNever;
  WindowedExtremum<WireRate, std::greater<>> peak_pacing_rate_{kPacingRateWindow};  // Since a fragment last left.
  std::int64_t first_serial_ = 0;
  bool has_new_loss_ = false;
  boost::circular_buffer<OutgoingFrame> frames_;
  PathStatus& path_;
  TransportCounters& counters_;
  BufferPool& pool_;
  FrameTransferObserver& observer_;
  RepairPolicy repair_policy_;
  SendReporter reporter_{observer_};
};

}  // namespace vuora
