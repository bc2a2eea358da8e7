#include "lab/check/ledger_exemptions.h"

#include <boost/range/adaptor/reversed.hpp>

#include "lab/check/gateway_health.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// From the sending of a datagram until the client's report of it is safe at the gateway.
constexpr Duration kMaxReportDelay = 250ms;

bool is_cut_towards_clients(const Event& event) {
  return event.action == Action::partition && event.side != PartitionSide::desktops &&
         event.direction != PartitionDirection::in;
}

bool is_cut_from_clients(const Event& event) {
  return event.action == Action::partition && event.side != PartitionSide::desktops &&
         event.direction != PartitionDirection::out;
}

IntervalSet find_report_outages(const GatewayRecords& gateway) {
  std::vector<Interval> outages;
  for (const Fault& fault : gateway.faults) {
    if (fault.event->action != Action::partition || is_cut_from_clients(*fault.event))
      outages.push_back(fault.interval);
  }
  return IntervalSet(std::move(outages));
}

/// Returns when the client certainly read what `gateway` sent: up to each frame that it went on to show, while no
/// fault can have replaced the connection.
IntervalSet find_reading_periods(const RunRecords& run, const SessionRecords& session, GatewayId gateway) {
  std::vector<Interval> periods;
  bool is_continuous = false;
  for (const OutcomeRow& outcome : session.outcomes) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (!outcome.is_shown || frame == nullptr) continue;
    if (outcome.gateway == gateway) {
      const Interval gap{is_continuous ? periods.back().end : frame->capture_time, frame->capture_time};
      const auto intersects_gap = [&](const Fault& fault) { return fault.interval.intersects(gap); };
      const bool may_be_new_connection =
          frame->is_keyframe && (gap.get_length() > promise::kMaxStall ||
                                 std::ranges::any_of(run.get_group(session).faults, intersects_gap) ||
                                 std::ranges::any_of(run.gateways[gateway].faults, intersects_gap));
      if (!is_continuous || may_be_new_connection) periods.push_back({frame->capture_time, frame->capture_time});
      periods.back().end = frame->capture_time;
    }
    is_continuous = outcome.gateway == gateway;
  }
  return IntervalSet(std::move(periods));
}

/// Returns when `gateway` sent what a client received but could not report or hand over, because it was killed or
/// could reach no gateway until after its session had closed.
IntervalSet find_unreported_periods(const RunRecords& run, const IntervalSet& fleet_outages,
                                    const SessionRecords& session, GatewayId gateway) {
  std::vector<Interval> periods;
  const Duration close_time = session.plan.stop_time + promise::kMaxResumeTime;
  for (const Interval& outage : fleet_outages.find_intersecting({close_time, close_time})) {
    for (const Fault& cut : run.gateways[gateway].faults) {
      if (!is_cut_from_clients(*cut.event) || !cut.interval.contains(close_time)) continue;
      periods.push_back(
          {std::max(cut.interval.begin - kMaxReportDelay, outage.begin - promise::kMaxResumeTime), close_time});
    }
  }
  for (const Fault& restart : run.get_group(session).faults) {
    if (restart.event->action != Action::restart_clients) continue;
    Duration kill_time = restart.interval.begin;
    // A client that is killed while paused made its last report before the pause.
    for (const Fault& pause : boost::adaptors::reverse(run.get_group(session).faults)) {
      if (pause.interval.contains(kill_time)) kill_time = pause.interval.begin;
    }
    periods.push_back({kill_time - kMaxReportDelay, kill_time});
    for (const Fault& fault : run.gateways[gateway].faults) {
      const Interval reportable{fault.interval.begin, kill_time - kMaxReportDelay};
      const bool has_handed_over = std::ranges::any_of(session.attachments, [&](const Attachment& next) {
        return reportable.contains(next.first_decodable_time) &&
               !run.gateways[next.gateway].is_faulty(
                   {next.first_decodable_time, next.first_decodable_time + kMaxReportDelay});
      });
      if (fault.interval.intersects({kill_time - promise::kMaxResumeTime, kill_time}) && !has_handed_over) {
        periods.push_back({fault.interval.begin - kMaxReportDelay, kill_time});
      }
    }
  }
  return IntervalSet(std::move(periods));
}

/// Returns the flow's last 100 ms of traffic in each cut towards its client that lasted until `gateway` lost its
/// disk, or after which the flow did not resume there.
IntervalSet find_unreplicated_periods(const RunRecords& run, const SessionRecords& session, GatewayId gateway) {
  std::vector<Interval> periods;
  const std::vector<Fault>& faults = run.gateways[gateway].faults;
  for (const Fault& cut : faults) {
    if (!is_cut_towards_clients(*cut.event)) continue;
    const auto kill = std::ranges::find_if(
        faults, [&](const Fault& fault) { return fault.is_disk_lost && fault.interval.begin > cut.interval.begin; });
    if (kill == faults.end()) continue;
    const Interval blocked_period{cut.interval.begin, std::min(cut.interval.end, kill->interval.begin)};
    if (find_reading_periods(run, session, gateway).compute_overlap({blocked_period.end, kill->interval.begin}) > 0s)
      continue;
    Interval tail;
    for (const WireRow& row : select_rows(session.wire, blocked_period, &WireRow::time)) {
      if (row.gateway == gateway)
        tail = {std::max(row.time - promise::kMaxHostLossDoubt, blocked_period.begin), row.time};
    }
    if (tail.end > 0s) periods.push_back(tail);
  }
  return IntervalSet(std::move(periods));
}

void add_kill_exemptions(const GatewayRecords& records, GatewayId gateway, const Fault& kill, ExemptionList& list) {
  const Interval instant{kill.interval.begin, kill.interval.begin};
  const ExemptionReason reason = kill.is_disk_lost ? ExemptionReason::host_lost : ExemptionReason::gateway_killed;
  // The traffic of a gateway that is killed while paused ended when the pause began.
  const std::span<const Interval> stalls = records.stalls.find_intersecting(instant);
  const Duration last_activity_time = stalls.empty() ? instant.begin : stalls.front().begin;
  const Interval tail{last_activity_time - promise::kMaxHostLossDoubt, kill.interval.end};
  list.add_interval(Clause::ledger_sent, reason, kill.is_disk_lost ? tail : instant, gateway);
}

/// A reordering link may still hold a datagram, behind a reported gap, when `kill` ends its connection.
void add_reordering_exemption(const LinkHistory& link, GatewayId gateway, const Fault& kill, ExemptionList& list) {
  const Interval transit{kill.interval.begin - promise::kFrameDeadline, kill.interval.end};
  for (Duration time = transit.begin; time < transit.end; time = link.get_phase_interval(time).end) {
    if (link.get_settings(time).reorder_percent == 0) continue;
    list.add_interval(Clause::ledger_delivery, ExemptionReason::reordered_at_kill,
                      transit.clip_to(link.get_phase_interval(time)), gateway);
  }
}

/// A fault can keep a discard's checkpoint from the desktop, so that it is gone once the gateway loses its disk.
void add_discard_exemptions(const RunRecords& run, const SessionRecords& session, GatewayId gateway,
                            ExemptionList& list) {
  Interval before_disk_loss{0s, -kEndOfTime};
  for (const Fault& fault : run.gateways[gateway].faults) {
    if (fault.is_disk_lost && fault.event->action == Action::kill_gateway) before_disk_loss.end = fault.interval.end;
  }
  const auto add_fault = [&](const Fault& fault) {
    const Interval affected{fault.interval.begin - promise::kMaxHostLossDoubt,
                            fault.interval.end + promise::kMaxResumeTime};
    list.add_interval(Clause::ledger_discards, ExemptionReason::host_lost, affected.clip_to(before_disk_loss), gateway);
  };
  for (const Fault& fault : run.gateways[gateway].faults) {
    if (fault.event->action != Action::drain_gateway) add_fault(fault);
  }
  for (const Fault& fault : run.get_group(session).faults) {
    if (fault.event->action == Action::restart_desktops) add_fault(fault);
  }
}

}  // namespace

LedgerExemptionFinder::LedgerExemptionFinder(const RunRecords& run)
    : run_(run), fleet_outages_(find_fleet_outages(run, find_report_outages)) {}

void LedgerExemptionFinder::add_exemptions(const SessionRecords& session, ExemptionList& list) const {
  const GroupRecords& group = run_.get_group(session);
  for (const GatewayId gateway : session.wire_gateways) {
    for (const Fault& fault : run_.gateways[gateway].faults) {
      if (fault.event->action != Action::kill_gateway) continue;
      add_kill_exemptions(run_.gateways[gateway], gateway, fault, list);
      add_reordering_exemption(group.link, gateway, fault, list);
    }
    for (const Fault& fault : group.faults) {
      if (fault.event->action == Action::restart_clients) add_reordering_exemption(group.link, gateway, fault, list);
    }
    list.add_intervals(Clause::ledger_sent, ExemptionReason::host_lost,
                       find_unreplicated_periods(run_, session, gateway).get_intervals(), gateway);
    list.add_intervals(Clause::ledger_delivery, ExemptionReason::not_known_read,
                       find_reading_periods(run_, session, gateway).compute_complement(), gateway);
    list.add_intervals(Clause::ledger_delivery, ExemptionReason::report_lost,
                       find_unreported_periods(run_, fleet_outages_, session, gateway).get_intervals(), gateway);
    add_discard_exemptions(run_, session, gateway, list);
  }
}

}  // namespace vuora
