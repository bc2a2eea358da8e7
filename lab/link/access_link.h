#pragma once

#include "lab/link/bulk_flow.h"
#include "lab/records/rows.h"

namespace vuora {

/// One direction of an access link: a policer, a queue, random loss and delay, in that order.
class AccessLink {
 public:
  struct DatagramResult {
    std::optional<RelayDropCause> drop_cause;
    Timestamp due_time;
    bool is_reordered = false;
    bool is_duplicated = false;
  };

  /// `schedule` must outlive the link.
  AccessLink(const LinkSchedule& schedule, bool is_upstream, Impairment impairment)
      : schedule_(&schedule), is_upstream_(is_upstream), queue_(schedule, is_upstream), impairment_(impairment) {}

  DatagramResult send_datagram(WireBytes size, Timestamp arrival_time);
  /// Sends one TCP segment, which the policer and a full queue only delay. Returns nothing if it is lost at random.
  std::optional<Timestamp> send_segment(WireBytes size, Timestamp arrival_time);
  /// Returns whether a TCP retransmission at `time` is lost.
  bool draw_retransmission_loss(Timestamp time) {
    return impairment_.draw_event(schedule_->get_settings(time).loss_percent);
  }
  /// Returns whether a packet on its way to this link is lost on an uplink with `loss_percent`.
  bool draw_uplink_loss(double loss_percent) { return impairment_.draw_event(loss_percent); }

 private:
  void run_cross_traffic(const LinkSettings& settings, Timestamp end_time);
  Timestamp add_delay(const LinkSettings& settings, Timestamp departure_time);

  const LinkSchedule* schedule_;
  bool is_upstream_;
  LinkQueue queue_;
  Timestamp last_due_time_ = Timestamp::min();
  std::vector<BulkFlow> bulk_flows_;
  Impairment impairment_;
};

}  // namespace vuora
