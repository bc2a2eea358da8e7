#pragma once

#include <deque>

#include "lab/link/link_schedule.h"

namespace vuora {

/// The drop-tail queue of one direction of an access link. The schedule gives the link's future capacity, so a
/// packet's departure time is known when it arrives.
class LinkQueue {
 public:
  /// `schedule` must outlive the queue.
  LinkQueue(const LinkSchedule& schedule, bool is_upstream) : schedule_(&schedule), is_upstream_(is_upstream) {}

  /// Takes the tokens for `size` from the policer in front of the queue. Returns false if it has too few.
  [[nodiscard]] bool pass_policer(WireBytes size, Timestamp arrival_time);
  /// Takes the tokens in any case, and returns when the policer has them.
  Timestamp wait_for_policer(WireBytes size, Timestamp arrival_time);
  /// Returns whether `size` fits at `arrival_time`. An empty queue accepts any one packet.
  [[nodiscard]] bool can_accept(WireBytes size, Timestamp arrival_time);
  /// Queues a packet, whether or not it fits. Returns when it has left, or kNever if the link stays out.
  Timestamp push_packet(WireBytes size, Timestamp arrival_time);
  /// Returns when the last queued packet has left.
  [[nodiscard]] Timestamp get_finish_time() const { return finish_time_; }

 private:
  struct QueuedPacket {
    Timestamp departure_time;
    WireBytes size;
  };

  void remove_departed_packets(Timestamp time);
  void refill_shaper(Timestamp time);

  const LinkSchedule* schedule_;
  bool is_upstream_;
  LinkSchedule::CapacityInterval interval_;  // The last one that a packet used.
  Timestamp finish_time_ = Timestamp::min();
  Timestamp policer_empty_time_ = Timestamp::min();  // The policer's tokens have accrued since this time.
  WireBytes shaper_tokens_;
  WireBytes queued_size_;
  std::deque<QueuedPacket> packets_;
};

}  // namespace vuora
