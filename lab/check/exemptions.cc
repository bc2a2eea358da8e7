#include "lab/check/exemptions.h"

#include <map>
#include <utility>

#include "lab/check/gateway_health.h"
#include "lab/check/ledger_exemptions.h"
#include "lab/check/observer_exemptions.h"
#include "lab/check/pacing_periods.h"
#include "lab/check/parallel.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

using Reason = ExemptionReason;

/// These clauses require a picture, which an outage makes impossible.
constexpr std::array kPictureClauses{Clause::screen_refresh, Clause::resume_time, Clause::session_start,
                                     Clause::picture_age};

IntervalSet find_lossy_or_bloated_periods(const LinkHistory& link) {
  return link.find_periods([](const LinkSettings& settings, WireRate capacity) {
    return settings.loss_percent > promise::kMaxPictureLossPercent ||
           (settings.cross_traffic_flows > 0 && settings.queue_size > capacity * promise::kMaxCrossTrafficQueue);
  });
}

/// Returns when a gateway has a gray failure by loss. One by stalls exempts no share: promise 3 takes the stalls out.
std::vector<Interval> find_gray_loss_periods(const GatewayRecords& gateway) {
  std::vector<Interval> periods;
  for (const UplinkPhase& phase : gateway.uplink_phases) {
    if (phase.loss_percent >= promise::kMinGrayLossPercent && gateway.has_gray_failure(phase.interval)) {
      periods.push_back(phase.interval);
    }
  }
  return periods;
}

/// Adds the exemptions that depend on how many sessions share `link`.
void add_link_share_exemptions(const LinkRecords& link, ExemptionList& list) {
  for (const Clause clause : {Clause::screen_refresh, Clause::picture_age}) {
    list.add_intervals(clause, Reason::link_outage, link.picture_outages.get_intervals());
  }
  for (const Interval& period : link.degradations.get_intervals()) {
    if (period.get_length() < promise::kFrameDeadline) continue;
    list.add_interval(Clause::resume_time, Reason::link_below_promise, period);
    list.add_interval(Clause::session_start, Reason::link_below_promise, period);
  }
}

void add_link_exemptions(const LinkHistory& link, ExemptionList& list) {
  const IntervalSet bad_periods = find_lossy_or_bloated_periods(link);
  for (const Clause clause : {Clause::screen_refresh, Clause::picture_age}) {
    list.add_intervals(clause, Reason::link_below_promise, bad_periods.get_intervals());
  }
  const IntervalSet fades = link.find_periods([](const LinkSettings& settings, WireRate capacity) {
    return capacity == WireRate{} || (settings.capacity_trace && capacity.to_mbps() < promise::kMinPictureMbps);
  });
  list.add_intervals(Clause::link_rate, Reason::link_outage, fades.get_intervals());
  for (Duration time{}; time < kEndOfTime; time = link.get_phase_interval(time).end) {
    const Interval phase = link.get_phase_interval(time);
    const LinkSettings& settings = link.get_settings(time);
    if (settings.cross_traffic_flows > 0) list.add_interval(Clause::fair_share, Reason::cross_traffic, phase);
    if (settings.capacity_trace) {
      list.add_interval(Clause::pacing_rate, Reason::link_changed, phase);
    } else if (time > 0s) {
      list.add_interval(Clause::pacing_rate, Reason::link_changed, {time, time + promise::kPacingSettlingTime});
    }
  }
}

/// Returns the exemptions that all sessions of a group have.
ExemptionList list_group_exemptions(const RunRecords& run, std::size_t group_index, const IntervalSet& fleet_outages) {
  // A client reports unacknowledged input after this much silence, so a kill loses only the reports of newer events.
  constexpr Duration kInputReportTimeout = 5s;
  const Group& group = run.scenario.groups[group_index];
  const GroupRecords& records = run.groups[group_index];
  ExemptionList list;
  add_link_exemptions(records.link, list);
  // A gateway with a gray failure is no target for a move, but still owes its sessions a picture.
  const IntervalSet total_outages = find_fleet_outages(run, find_fault_periods);
  for (const Clause clause : kPictureClauses) {
    const IntervalSet& outages = clause == Clause::picture_age ? total_outages : fleet_outages;
    list.add_intervals(clause, Reason::no_healthy_gateway, outages.get_intervals());
    for (const Fault& fault : records.faults) list.add_interval(clause, Reason::endpoint_fault, fault.interval);
  }
  for (const Fault& fault : records.faults) {
    if (fault.event->action != Action::restart_clients) continue;
    list.add_interval(Clause::input_order, Reason::endpoint_fault,
                      {fault.interval.begin - kInputReportTimeout, fault.interval.end});
  }
  const bool is_clip = !group.video.empty();
  if (is_clip) list.add_interval(Clause::screen_refresh, Reason::encoder_ignores_targets, {0s, kEndOfTime});
  if (is_clip || !group.adaptive)
    list.add_interval(Clause::picture_age, Reason::encoder_ignores_targets, {0s, kEndOfTime});
  return list;
}

/// Adds the exemptions that depend on one session's own records.
class SessionExemptionFinder {
 public:
  SessionExemptionFinder(const RunRecords& run, const IntervalSet& fleet_outages, const SessionRecords& session,
                         ExemptionList& list)
      : run_(run), fleet_outages_(fleet_outages), session_(session), group_(run.get_group(session)), list_(list) {}

  void add_exemptions() {
    add_start();
    add_stop();
    for (const Interval& outage : fleet_outages_.get_intervals()) add_resume_time(outage.end, promise::kMaxResumeTime);
    for (const Fault& fault : group_.faults) {
      if (fault.event->action != Action::pause_clients) add_resume_time(fault.interval.end, promise::kMaxResumeTime);
    }
    for (const Attachment& attachment : session_.attachments) {
      add_disconnections(attachment);
      add_gateway_faults(attachment);
    }
    for (const GatewayId gateway : session_.wire_gateways) {
      add_further_faults(gateway);
      add_unrecorded_rates(gateway);
    }
    add_queue_drains();
  }

 private:
  void add_start() {
    const Duration start_time = session_.plan.start_time;
    const Duration limit = start_time + promise::kMaxFirstPictureTime - promise::kMaxPictureAge;
    list_.add_interval(Clause::picture_age, Reason::session_starting,
                       {start_time, std::min(limit, session_.find_recovery_time(start_time))});
    const auto first_send =
        std::ranges::find_if(session_.sends, [](const SendRow& send) { return send.first_send_time != kNoTime; });
    const Duration settling_time =
        first_send == session_.sends.end() ? kEndOfTime : first_send->first_send_time + promise::kPacingSettlingTime;
    list_.add_interval(Clause::pacing_rate, Reason::session_starting, {-kEndOfTime, settling_time});
  }

  /// Returns whether the scenario leaves no path from the desktop to the client when the session stops.
  [[nodiscard]] bool is_cut_off_at_stop() const {
    const Interval stop{session_.plan.stop_time, session_.plan.stop_time};
    const auto is_lasting = [&](Interval outage) { return outage.end > stop.end + promise::kFrameDeadline; };
    return std::ranges::any_of(group_.faults, [&](const Fault& fault) { return fault.interval.intersects(stop); }) ||
           std::ranges::all_of(run_.gateways, [&](const GatewayRecords& gateway) { return gateway.is_faulty(stop); }) ||
           std::ranges::any_of(group_.link.get_outages().find_intersecting(stop), is_lasting);
  }

  void add_stop() {
    for (const Clause clause : {Clause::screen_refresh, Clause::resume_time, Clause::session_start}) {
      list_.add_interval(clause, Reason::session_stopped, {session_.plan.stop_time, kEndOfTime});
    }
    if (!is_cut_off_at_stop()) return;
    Duration unreported_time{};
    for (const OutcomeRow& outcome : session_.outcomes) {
      const CapturedRow* frame = session_.find_frame(outcome.frame_index);
      if (frame != nullptr) unreported_time = std::max(unreported_time, frame->capture_time + 1ns);
    }
    list_.add_interval(Clause::one_outcome, Reason::cut_off_at_stop, {unreported_time, kEndOfTime});
  }

  /// Returns when the session shows a frame captured after `time`, or when promise 5's `limit` ends if that is sooner.
  [[nodiscard]] Duration find_resume_end(Duration time, Duration limit) const {
    return std::min(session_.find_recovery_time(time), time + compute_resume_limit(group_.link, time, limit));
  }

  void add_resume_time(Duration time, Duration limit) {
    if (time == kEndOfTime) return;
    const Interval interval{time, time + compute_resume_limit(group_.link, time, limit)};
    list_.add_interval(Clause::screen_refresh, Reason::resuming, interval);
    list_.add_interval(Clause::picture_age, Reason::resuming, interval);
  }

  /// A flow can use no share before its first decodable frame, after its last frame, or from a fault until it resumes.
  void add_disconnections(const Attachment& attachment) {
    const auto add_period = [&](Reason reason, Interval interval) {
      list_.add_interval(Clause::fair_share, reason, interval.clip_to(attachment.interval), attachment.gateway);
    };
    const auto add_outage = [&](Reason reason, Interval outage) {
      if (!outage.intersects(attachment.interval)) return;
      add_period(reason, {outage.begin, find_resume_end(outage.end, promise::kMaxResumeTime)});
    };
    if (attachment.first_decodable_time > attachment.interval.begin) {
      add_period(Reason::resuming, {0s, attachment.first_decodable_time});
    }
    add_period(attachment.interval.end == kEndOfTime ? Reason::session_stopped : Reason::resuming,
               {attachment.last_frame_time + 10ms, kEndOfTime});
    const GatewayRecords& gateway = run_.gateways[attachment.gateway];
    for (const Fault& fault : gateway.faults) {
      if (fault.permits_failover && fault.event->action != Action::drain_gateway)
        add_outage(Reason::resuming, fault.interval);
    }
    for (const Interval& period : find_gray_loss_periods(gateway)) add_outage(Reason::resuming, period);
    for (const Fault& fault : group_.faults) add_outage(Reason::endpoint_fault, fault.interval);
    for (const Interval& outage : group_.link.get_outages().get_intervals()) {
      if (outage.get_length() >= promise::kConnectionTimeout) add_outage(Reason::link_outage, outage);
    }
  }

  void add_gateway_faults(const Attachment& attachment) {
    const GatewayRecords& gateway = run_.gateways[attachment.gateway];
    // A stopped process cannot discard a frame. It must do so when it runs again.
    const Interval queued{attachment.interval.begin, attachment.last_frame_time + promise::kConnectionTimeout};
    list_.add_intervals(Clause::queue_time, Reason::gateway_stalled, gateway.stalls.find_intersecting(queued),
                        attachment.gateway);
    for (const Fault& fault : gateway.faults) {
      const bool is_failure = fault.permits_failover && !fault.is_gray && fault.event->action != Action::drain_gateway;
      if (is_failure && attachment.interval.contains(fault.interval.begin)) {
        add_resume_time(fault.interval.begin, promise::kMaxResumeTime);
      }
    }
    for (const GrayFailure& failure : gateway.gray_failures) {
      const Interval affected = failure.interval.clip_to(attachment.interval);
      if (affected.get_length() > 0s) add_resume_time(affected.begin, promise::kMaxGrayResumeTime);
    }
  }

  /// The failure of a standby or a new primary restarts the time to resume from another gateway's. Its repeats do not.
  void add_further_faults(GatewayId gateway) {
    const IntervalSet failures = find_injected_failure_periods(run_.gateways[gateway]);
    Duration previous_end = -kEndOfTime;
    for (const Interval& failure : failures.get_intervals()) {
      const Interval before{failure.begin - promise::kMaxResumeTime, failure.begin};
      const bool is_repeat = std::exchange(previous_end, failure.end) > before.begin;
      const std::span<const WireRow> rows = select_rows(session_.wire, before, &WireRow::time);
      if (is_repeat || std::ranges::find(rows, gateway, &WireRow::gateway) == rows.end()) continue;
      for (const Clause clause : {Clause::resume_time, Clause::session_start}) {
        list_.add_interval(clause, Reason::further_fault, {failure.begin, failure.begin}, gateway);
      }
      if (list_.find_intervals(Clause::picture_age, {}, {Reason::resuming}).contains(failure.begin - 1ns)) {
        add_resume_time(failure.begin, promise::kMaxResumeTime);
      }
    }
  }

  /// Only frames record a pacing rate, so a standby has none, nor has a connection before its first or after its last.
  void add_unrecorded_rates(GatewayId gateway) {
    std::vector<Interval> recorded;
    for (const PacingPeriod& period : collect_pacing_periods(run_, session_, gateway)) {
      if (period.interval.begin <= period.interval.end) recorded.push_back(period.interval);
    }
    list_.add_intervals(Clause::flow_burst, Reason::no_recorded_rate,
                        IntervalSet(std::move(recorded)).compute_complement(), gateway);
  }

  /// What is sent before feedback can tell of a fall in capacity may make the link's queue longer than the frame
  /// deadline. Promise 2 then requires a pause.
  void add_queue_drains() {
    const LinkHistory& link = group_.link;
    LinkHistory::Segment segment = link.find_segment(session_.plan.start_time);
    while (segment.end_time < session_.plan.stop_time) {
      const Duration time = segment.end_time;
      const WireRate previous_capacity = std::exchange(segment, link.find_segment(time)).capacity;
      if (segment.capacity >= previous_capacity) continue;
      const LinkSettings& settings = link.get_settings(time);
      const Interval unaware{time, time + (2 * settings.delay) + kCapacityDetectionTime};
      const double excess = std::min(
          static_cast<double>((previous_capacity * unaware.get_length()).count) - link.compute_capacity(unaware),
          static_cast<double>(settings.queue_size.count));
      Interval drain{unaware.end, unaware.end + promise::kFrameDeadline};
      if (excess <= link.compute_capacity(drain)) continue;
      while (drain.end < session_.plan.stop_time && link.compute_capacity(drain) < excess)
        drain.end += kCapacityDetectionTime;
      list_.add_interval(Clause::fair_share, Reason::link_queue_draining, {time, drain.end});
    }
  }

  const RunRecords& run_;
  const IntervalSet& fleet_outages_;
  const SessionRecords& session_;
  const GroupRecords& group_;
  ExemptionList& list_;
};

/// A period in which the healthy gateways have too few slots.
struct SlotShortage {
  Interval interval;
  std::int64_t max_surplus_count = 0;
};

std::vector<SlotShortage> find_slot_shortages(const RunRecords& run) {
  const auto slot_count = static_cast<std::int64_t>(run.scenario.cluster.max_sessions);
  std::map<Duration, std::int64_t> surplus_changes;
  const auto add_demand = [&](Interval interval, std::int64_t count) {
    surplus_changes[interval.begin] += count;
    surplus_changes[interval.end] -= count;
  };
  for (const SessionPlan& plan : run.scenario.sessions) add_demand({plan.start_time, plan.stop_time}, 1);
  for (const GatewayRecords& gateway : run.gateways) {
    const IntervalSet periods = find_unhealthy_periods(gateway);
    for (const Interval& period : periods.get_intervals()) add_demand(period, slot_count);
  }
  std::vector<SlotShortage> shortages;
  std::int64_t surplus_count = -slot_count * std::ssize(run.gateways);
  for (const auto& [time, change] : surplus_changes) {
    const bool was_short = surplus_count > 0;
    surplus_count += change;
    if (!was_short && surplus_count <= 0) continue;
    if (!was_short) shortages.push_back({{time, time}});
    shortages.back().interval.end = time;
    shortages.back().max_surplus_count = std::max(shortages.back().max_surplus_count, surplus_count);
  }
  return shortages;
}

Duration find_longest_gap(const SessionRecords& session, Interval interval) {
  Duration longest_gap{};
  Duration previous_time = interval.begin;
  for (const OutcomeRow& outcome : select_rows(session.outcomes, interval, &OutcomeRow::time)) {
    if (outcome.is_shown)
      longest_gap = std::max(longest_gap, outcome.time - std::exchange(previous_time, outcome.time));
  }
  return std::max(longest_gap, interval.end - previous_time);
}

/// Exempts only as many sessions as lack a slot: those that went longest without a frame or on a gray gateway.
void add_slot_shortage(const RunRecords& run, const SlotShortage& shortage, ExemptionTable& table) {
  std::map<SessionId, Duration> gaps;
  for (const SessionRecords& session : run.sessions) {
    const Interval interval = shortage.interval.clip_to({session.plan.start_time, session.plan.stop_time});
    if (interval.get_length() == 0s || !session.is_judged()) continue;
    Duration gap = find_longest_gap(session, interval);
    for (const Attachment& attachment : session.attachments) {
      for (const GrayFailure& failure : run.gateways[attachment.gateway].gray_failures) {
        gap = std::max(gap, failure.interval.clip_to(attachment.interval).compute_overlap(interval));
      }
    }
    gaps[session.plan.session_id] = gap;
  }
  std::multimap<Duration, SessionId, std::greater<>> sessions_by_gap;
  for (const auto& [session_id, gap] : run.shard.merge_values(std::move(gaps)))
    sessions_by_gap.emplace(gap, session_id);
  std::int64_t remaining_count = shortage.max_surplus_count;
  for (const auto& [gap, session_id] : sessions_by_gap) {
    if (remaining_count-- == 0) break;
    for (const Clause clause : kPictureClauses) {
      table.sessions[session_id].add_interval(clause, Reason::no_free_slot, shortage.interval);
    }
  }
}

/// Returns when `gateway` had lowered its pacing rate further than its real uplink explains.
IntervalSet find_lowered_rate_periods(const RunRecords& run, GatewayId gateway) {
  constexpr double kRoundingTolerance = 1e-6;
  const std::vector<UplinkRow>& samples = run.gateways[gateway].uplink;
  std::vector<Interval> periods;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const WireRate usable_rate = run.get_usable_rate(gateway, samples[index].time);
    const double tolerance = usable_rate < run.get_pacing_rate() ? promise::kShareTolerance : kRoundingTolerance;
    if (samples[index].status.pacing_rate >= usable_rate * (1 - tolerance)) continue;
    periods.push_back({samples[index].time, index + 1 < samples.size() ? samples[index + 1].time : kEndOfTime});
  }
  return IntervalSet(std::move(periods));
}

void add_gateway_exemptions(const RunRecords& run, GatewayId gateway, ExemptionList& list) {
  if (run.scenario.cluster.gateway_core_count) {
    list.add_intervals(Clause::gateway_rate, Reason::cpu_limited,
                       find_lowered_rate_periods(run, gateway).get_intervals(), gateway);
  }
  WireRate previous_rate = run.get_pacing_rate();
  for (const UplinkPhase& phase : run.gateways[gateway].uplink_phases) {
    const Duration time = phase.interval.begin;
    const WireRate rate = run.get_usable_rate(gateway, time);
    if (rate < previous_rate) {
      for (const Clause clause : {Clause::fair_share, Clause::gateway_rate}) {
        list.add_interval(clause, Reason::uplink_changed, {time, time + promise::kUplinkFallTime}, gateway);
      }
    } else if (rate > previous_rate) {
      list.add_interval(Clause::gateway_rate, Reason::uplink_changed, {time, time + promise::kUplinkRiseTime}, gateway);
    }
    previous_rate = rate;
  }
  list.add_intervals(Clause::gateway_rate, Reason::resuming, find_gray_loss_periods(run.gateways[gateway]), gateway);
}

}  // namespace

void ExemptionList::add_interval(Clause clause, ExemptionReason reason, Interval interval,
                                 std::optional<GatewayId> gateway) {
  if (interval.begin <= interval.end) rows_.push_back({clause, reason, gateway, interval});
}

void ExemptionList::add_intervals(Clause clause, ExemptionReason reason, std::span<const Interval> intervals,
                                  std::optional<GatewayId> gateway) {
  for (const Interval& interval : intervals) add_interval(clause, reason, interval, gateway);
}

IntervalSet ExemptionList::find_intervals(Clause clause, std::optional<GatewayId> gateway,
                                          std::initializer_list<ExemptionReason> reasons) const {
  std::vector<Interval> intervals;
  for (const Exemption& row : rows_) {
    if (row.clause != clause || (gateway && row.gateway && row.gateway != gateway)) continue;
    if (std::empty(reasons) || std::ranges::count(reasons, row.reason) > 0) intervals.push_back(row.interval);
  }
  return IntervalSet(std::move(intervals));
}

ExemptionTable compute_exemptions(const RunRecords& run) {
  const IntervalSet fleet_outages = find_fleet_outages(run, find_injected_failure_periods);
  const LedgerExemptionFinder ledger_finder(run);
  std::vector<ExemptionList> group_lists;
  group_lists.reserve(run.groups.size());
  for (std::size_t index = 0; index < run.groups.size(); ++index) {
    group_lists.push_back(list_group_exemptions(run, index, fleet_outages));
  }
  ExemptionTable table{.sessions = std::vector<ExemptionList>(run.sessions.size())};
  run_for_each_index(run.sessions.size(), [&](std::size_t index) {
    const SessionRecords& session = run.sessions[index];
    if (session.scope == SessionScope::absent) return;
    ExemptionList& list = table.sessions[index];
    list = group_lists[session.plan.group_index];
    add_link_share_exemptions(run.links[session.plan.link_index], list);
    SessionExemptionFinder(run, fleet_outages, session, list).add_exemptions();
    ledger_finder.add_exemptions(session, list);
    add_observer_exemptions(run, session, group_lists[run.scenario.get_desktop_group_index(session.plan.group_index)],
                            list);
  });
  for (const SlotShortage& shortage : find_slot_shortages(run)) {
    const bool is_fleet_outage = fleet_outages.compute_overlap(shortage.interval) == shortage.interval.get_length();
    if (!is_fleet_outage) add_slot_shortage(run, shortage, table);
  }
  for (const GatewayId gateway : run.judged_gateways) add_gateway_exemptions(run, gateway, table.gateways);
  return table;
}

Duration compute_resume_limit(const LinkHistory& link, Duration time, Duration limit) {
  const Duration delay = link.find_delay_range({time, time + limit}).maximum;
  return delay > promise::kMaxResumeDelay ? limit + (promise::kLongPathRoundTripCount * 2 * delay) : limit;
}

}  // namespace vuora
