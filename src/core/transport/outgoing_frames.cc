#include "core/transport/outgoing_frames.h"

#include <utility>

namespace vuora {
namespace {

constexpr std::size_t kInitialFrameCapacity = 4;
/// Beyond this many frames, released ones are forgotten without their feedback.
constexpr std::size_t kMaxTrackedFrameCount = 128;

}  // namespace

OutgoingFrames::OutgoingFrames(RepairMode repair_mode, PathStatus& path, TransportCounters& counters, BufferPool& pool,
                               FrameTransferObserver& observer, Timestamp now)
    : path_(path), counters_(counters), pool_(pool), observer_(observer), repair_policy_(repair_mode, now) {}

void OutgoingFrames::start_frame(Frame frame, WireRate uplink_share, Timestamp now) {
  RepairConditions conditions = get_repair_conditions(frame.send_deadline, now);
  conditions.available_rate = std::min(conditions.available_rate, uplink_share);
  if (frame.descriptor.is_keyframe()) path_.newest_incomplete_index.reset();
  conditions.recovery_attempt = frame.recovery_attempt;
  const auto [layout, parity_count] = repair_policy_.plan_frame(
      frame.body.size(), path_.estimate.max_datagram_size - kFragmentOverhead, conditions, now);
  if (frames_.full()) frames_.set_capacity(std::max(2 * frames_.capacity(), kInitialFrameCapacity));
  frames_.push_back(OutgoingFrame(std::move(frame), layout, parity_count, pool_));
  add_to_totals(frames_.back());
}

void OutgoingFrames::abandon_frame(FrameIndex index, LossReason reason, DiscardCause cause, Timestamp now) {
  for (OutgoingFrame& frame : frames_) {
    if (frame.is_released() || frame.get_index() != index) continue;
    // A frame whose data has all left may still be decoded, unless its reference is lost.
    release_frame(frame, reason == LossReason::reference_lost ? reason : frame.find_loss_reason(reason), cause, now);
  }
  update_totals();
}

void OutgoingFrames::release_frames(Timestamp max_deadline, LossReason reason, DiscardCause cause, Timestamp now) {
  if (earliest_deadline_ > max_deadline) return;
  for (OutgoingFrame& frame : frames_) {
    if (frame.is_released() || frame.get_send_deadline() > max_deadline) continue;
    release_frame(frame, frame.find_loss_reason(reason), cause, now);
  }
  update_totals();
}

void OutgoingFrames::release_frame(OutgoingFrame& frame, std::optional<LossReason> reason, DiscardCause cause,
                                   Timestamp now) {
  if (reason) counters_.discarded[cause] += compute_traffic(frame, frame.get_unsent_count());
  frame.release_frame();
  FrameTransfer transfer = frame.describe_transfer(now);
  if (!transfer.first_send_time) transfer.pacing_rate = path_.pacing_rate;
  transfer.capacity_estimate = path_.estimate.capacity;
  transfer.loss_reason = reason;
  transfer.is_acknowledged = frame.is_delivered();
  if (reason) reporter_.record_discard(transfer);
  observer_.handle_frame_released(transfer);
  report_incomplete_frame(frame);
}

void OutgoingFrames::report_incomplete_frame(const OutgoingFrame& frame) {
  if (frame.is_incomplete() && frame.get_index() > path_.newest_incomplete_index) {
    path_.newest_incomplete_index = frame.get_index();
  }
}

SentBurst OutgoingFrames::plan_burst() const {
  auto frame = frames_.end() - 1;
  if (repair_size_ > WireBytes{}) {
    frame = std::find_if(frames_.begin(), frames_.end(),
                         [](const OutgoingFrame& candidate) { return candidate.get_repair_count() > 0; });
  }
  SentBurst burst = frame->plan_burst();
  burst.frame_serial = first_serial_ + (frame - frames_.begin());
  return burst;
}

void OutgoingFrames::record_sent(const SentBurst& burst) {
  OutgoingFrame& frame = get_frame_of(burst);
  peak_pacing_rate_.add_sample(path_.pacing_rate, burst.send_time);
  frame.record_sent(burst, peak_pacing_rate_.get_value());
  reset_peak_pacing_rate(burst.send_time);
  if (reporter_.is_enabled()) {
    FrameTransfer transfer = frame.describe_transfer(burst.return_time);
    transfer.capacity_estimate = path_.estimate.capacity;
    reporter_.report_burst(transfer, burst.send_time);
  }
  const Traffic traffic = burst.get_traffic();
  if (burst.kind == BurstKind::repairs) {
    repair_size_ -= traffic.wire_bytes;
    counters_.retransmitted += traffic;
    repair_policy_.record_retransmission(burst.datagram_count * frame.get_layout().get_fragment_size());
    return;
  }
  unsent_size_ -= traffic.wire_bytes - WireBytes{burst.message_size};
  const std::size_t end_index = burst.first_fragment_index + burst.datagram_count;
  const auto first_parity_index =
      std::clamp<std::size_t>(frame.get_layout().get_data_count(), burst.first_fragment_index, end_index);
  counters_.video.value += compute_traffic(frame, first_parity_index - burst.first_fragment_index);
  if (first_parity_index < end_index) counters_.parity += compute_traffic(frame, end_index - first_parity_index);
}

void OutgoingFrames::record_control_burst(const SentBurst& burst) {
  peak_pacing_rate_.add_sample(path_.pacing_rate, burst.send_time);
  if (!burst.is_urgent()) reporter_.report_probe(path_.pacing_rate, burst.send_time);
}

void OutgoingFrames::record_delivery(const SentBurst& datagrams) {
  if (is_tracked(datagrams)) get_frame_of(datagrams).record_delivery(datagrams);
}

void OutgoingFrames::record_loss(const SentBurst& datagrams, DropCause cause) {
  if (!is_tracked(datagrams)) return;
  OutgoingFrame& frame = get_frame_of(datagrams);
  frame.record_loss(datagrams, cause);
  if (frame.is_released() && cause != DropCause::unknown) report_incomplete_frame(frame);
  has_new_loss_ = true;
}

bool OutgoingFrames::is_replaced(const SentBurst& datagram) const {
  return is_tracked(datagram) && get_frame(datagram.frame_serial).is_replaced(datagram.first_fragment_index);
}

void OutgoingFrames::finish_report(Timestamp now) {
  for (OutgoingFrame& frame : frames_) {
    if (frame.is_released()) continue;
    if (frame.is_delivered()) {
      release_frame(frame, std::nullopt, {}, now);
    } else if (has_new_loss_) {
      const RepairConditions conditions = get_repair_conditions(frame.get_send_deadline(), now);
      frame.queue_repairs(repair_policy_.should_duplicate(frame.has_lost_repair(), conditions) ? 2 : 1);
    }
  }
  has_new_loss_ = false;
  update_totals();
}

void OutgoingFrames::repeat_last_fragment(const SentBurst& burst) {
  if (!is_tracked(burst)) return;
  get_frame_of(burst).queue_speculative_repair(burst.first_fragment_index + burst.datagram_count - 1);
  update_totals();
}

Traffic OutgoingFrames::compute_traffic(const OutgoingFrame& frame, std::size_t fragment_count) const {
  const auto count = static_cast<std::int64_t>(fragment_count);
  return {count, path_.route.compute_wire_size(frame.get_datagram_size()) * count};
}

RepairConditions OutgoingFrames::get_repair_conditions(Timestamp send_deadline, Timestamp now) const {
  return {.available_rate = path_.sustainable_rate,
          .round_trip = path_.smoothed_round_trip,
          .time_left = send_deadline - now,
          .fragment_overhead = path_.route.compute_wire_size(kFragmentOverhead),
          .drain_rate = path_.drain_rate};
}

void OutgoingFrames::add_to_totals(const OutgoingFrame& frame) {
  unsent_size_ += compute_traffic(frame, frame.get_unsent_count()).wire_bytes;
  repair_size_ += compute_traffic(frame, frame.get_repair_count()).wire_bytes;
  earliest_deadline_ = std::min(earliest_deadline_, frame.get_send_deadline());
}

void OutgoingFrames::update_totals() {
  while (!frames_.empty() && frames_.front().is_released()) {
    const OutgoingFrame& frame = frames_.front();
    const bool is_settled = frame.get_end_sequence() <= counters_.confirmed.covered.datagram_count &&
                            (frame.is_delivered() || frame.is_incomplete() || frame.has_unsent_data());
    if (!is_settled && frames_.size() <= kMaxTrackedFrameCount) break;
    frames_.pop_front();
    ++first_serial_;
  }
  unsent_size_ = repair_size_ = {};
  earliest_deadline_ = kNever;
  for (const OutgoingFrame& frame : frames_) {
    if (!frame.is_released()) add_to_totals(frame);
  }
}

}  // namespace vuora
