#include "lab/check/run_records.h"

#include "lab/check/parallel.h"
#include "lab/check/promise_limits.h"
#include "lab/check/session_table.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

/// Two periods of a gateway's uplink samples: a process that runs leaves no such gap.
constexpr Duration kMinObservedStall = 20ms;

template <typename Row, typename Key>
void sort_rows(std::vector<Row>& rows, Key Row::* key) {
  if (!std::ranges::is_sorted(rows, {}, key)) std::ranges::stable_sort(rows, {}, key);
}

/// Reads a table into `member` of every session, sorted by `key` if there is one.
template <typename Row>
void load_session_rows(RunRecords& run, const fs::path& directory, std::vector<Row> SessionRecords::* member,
                       auto... key) {
  SessionTable<Row> table = read_session_table<Row>(directory, run.scenario);
  for (std::size_t index = 0; index < table.size(); ++index) {
    (sort_rows(table[index], key), ...);
    run.sessions[index].*member = std::move(table[index]);
  }
}

void load_gateway_rows(RunRecords& run, const fs::path& directory) {
  visit_table<WireRow>(directory, [&](const WireRow& row) {
    validate_row(row, run.scenario);
    run.gateways[row.gateway].wire.push_back({row.time, row.wire_bytes});
  });
  for (const UplinkRow& row : read_valid_table<UplinkRow>(directory, run.scenario)) {
    run.gateways[row.gateway].uplink.push_back(row);
  }
  for (GatewayRecords& gateway : run.gateways) {
    sort_rows(gateway.wire, &WireSample::time);
    sort_rows(gateway.uplink, &UplinkRow::time);
    for (std::size_t index = 1; index < gateway.wire.size(); ++index) {
      gateway.wire[index].cumulative_bytes += gateway.wire[index - 1].cumulative_bytes;
    }
  }
}

void load_placement(RunRecords& run, const fs::path& directory) {
  for (const SessionHostRow& row : read_valid_table<SessionHostRow>(directory, run.scenario)) {
    run.sessions[row.session_id].host_index = row.host_index;
    run.sessions[row.session_id].process_index = row.process_index;
  }
  for (const GatewayHostRow& row : read_valid_table<GatewayHostRow>(directory, run.scenario)) {
    run.gateways[row.gateway].host_index = row.host_index;
  }
}

void add_applied_event(RunRecords& run, const EventRow& row) {
  const Event& event = run.scenario.events[row.event_index];
  const Interval interval{row.time, row.end_time == kNoTime ? row.time + event.duration : row.end_time};
  std::vector<Fault>& gateway_faults = run.gateways[event.gateway.value_or(0)].faults;
  switch (event.action) {
    case Action::pause_clients:
    case Action::restart_clients:
    case Action::restart_desktops:
      run.groups[event.group_index.value_or(0)].faults.push_back({&event, interval});
      break;
    case Action::pause_gateway:
    case Action::partition:
      gateway_faults.push_back({&event, interval});
      break;
    case Action::kill_gateway:
    case Action::drain_gateway:
      gateway_faults.push_back({&event, {row.time, kEndOfTime}});
      break;
    case Action::start_gateway:
      for (Fault& fault : gateway_faults) {
        // A pause ends with the process that it stopped.
        if (fault.event->action == Action::pause_gateway)
          fault.interval.end = std::min(fault.interval.end, interval.end);
        if (fault.interval.end == kEndOfTime) fault = {fault.event, {fault.interval.begin, interval.end}, event.wipe};
      }
      break;
    default:
      break;
  }
}

void compute_search_bounds(std::vector<Fault>& faults) {
  Interval bounds{kEndOfTime, -kEndOfTime};
  for (Fault& fault : faults) fault.search_bounds.end = bounds.end = std::max(bounds.end, fault.interval.end);
  for (auto fault = faults.rbegin(); fault != faults.rend(); ++fault) {
    fault->search_bounds.begin = bounds.begin = std::min(bounds.begin, fault->interval.begin);
  }
}

/// Overlapping pauses count as one.
void mark_short_pauses(std::vector<Fault>& faults) {
  std::vector<Interval> intervals;
  for (const Fault& fault : faults) {
    const Event& event = *fault.event;
    if (event.action == Action::pause_gateway) intervals.push_back({event.time, event.time + event.duration});
  }
  const IntervalSet pauses(std::move(intervals));
  for (Fault& fault : faults) {
    const Event& event = *fault.event;
    if (event.action != Action::pause_gateway) continue;
    fault.permits_failover =
        pauses.find_intersecting({event.time, event.time}).front().get_length() > promise::kMaxStall;
  }
}

/// A stall that no event injected is a period with neither a datagram nor an uplink sample, between two samples.
IntervalSet find_stalls(const GatewayRecords& gateway) {
  std::vector<Interval> stalls;
  for (const Fault& fault : gateway.faults) {
    if (fault.event->action == Action::pause_gateway) stalls.push_back(fault.interval);
  }
  for (std::size_t index = 1; index < gateway.uplink.size(); ++index) {
    const Interval gap{gateway.uplink[index - 1].time, gateway.uplink[index].time};
    // A gateway with no frames to send sleeps, and takes no samples either.
    if (gateway.uplink[index - 1].status.offered_rate == WireRate{}) continue;
    if (gap.get_length() < kMinObservedStall || gap.get_length() > promise::kMaxStall) continue;
    Duration silence_begin = gap.begin;
    auto sample = std::ranges::lower_bound(gateway.wire, gap.begin, {}, &WireSample::time);
    for (; sample != gateway.wire.end() && silence_begin < gap.end; ++sample) {
      const Interval silence{silence_begin, std::min(sample->time, gap.end)};
      const bool is_injected = has_fault(gateway.faults, {Action::pause_gateway, Action::kill_gateway}, silence);
      if (silence.get_length() >= kMinObservedStall && !is_injected) stalls.push_back(silence);
      silence_begin = sample->time;
    }
  }
  return IntervalSet(std::move(stalls));
}

std::vector<Attachment> find_attachments(const SessionRecords& session) {
  std::vector<Attachment> attachments;
  for (const SendRow& send : session.sends) {
    const CapturedRow* frame = session.find_frame(send.frame_index);
    if (frame == nullptr) continue;
    if (attachments.empty() || attachments.back().gateway != send.gateway) {
      if (!attachments.empty()) attachments.back().interval.end = frame->capture_time;
      attachments.push_back({.gateway = send.gateway, .interval = {frame->capture_time, kEndOfTime}});
    }
    Attachment& attachment = attachments.back();
    attachment.last_frame_time = frame->capture_time;
    if (frame->is_keyframe) {
      attachment.first_keyframe_time = std::min(attachment.first_keyframe_time, frame->capture_time);
    }
  }
  return attachments;
}

/// Returns whether one of `faults` intersects `interval` and satisfies `predicate`.
bool has_matching_fault(std::span<const Fault> faults, Interval interval, const auto& predicate) {
  auto fault =
      std::ranges::partition_point(faults, [&](const Fault& item) { return item.search_bounds.end < interval.begin; });
  for (; fault != faults.end() && fault->search_bounds.begin <= interval.end; ++fault) {
    if (fault->interval.intersects(interval) && predicate(*fault)) return true;
  }
  return false;
}

}  // namespace

bool has_fault(std::span<const Fault> faults, std::initializer_list<Action> actions, Interval interval) {
  return has_matching_fault(faults, interval,
                            [&](const Fault& fault) { return std::ranges::count(actions, fault.event->action) > 0; });
}

const CapturedRow* SessionRecords::find_frame(std::int64_t frame_index) const {
  // Indexes normally count from 0 with no gap.
  const auto position = static_cast<std::size_t>(frame_index);
  if (position < captured.size() && captured[position].frame_index == frame_index) return &captured[position];
  const auto frame = std::ranges::lower_bound(captured, frame_index, {}, &CapturedRow::frame_index);
  return frame != captured.end() && frame->frame_index == frame_index ? &*frame : nullptr;
}

void merge_send_rows(std::vector<SendRow>& sends) {
  const auto get_key = [](const SendRow& send) { return std::pair(send.frame_index, send.gateway); };
  std::ranges::stable_sort(sends, {}, get_key);
  const auto replaced = std::ranges::unique(sends.rbegin(), sends.rend(), {}, get_key);
  sends.erase(sends.begin(), replaced.begin().base());
}

std::span<const SendRow> SessionRecords::find_sends(std::int64_t frame_index) const {
  return std::ranges::equal_range(sends, frame_index, {}, &SendRow::frame_index);
}

std::span<const OutcomeRow> SessionRecords::find_outcomes_since(Duration time) const {
  return {std::ranges::lower_bound(outcomes, time, {}, &OutcomeRow::time), outcomes.end()};
}

Duration SessionRecords::find_recovery_time(Duration time) const {
  for (const OutcomeRow& outcome : find_outcomes_since(time)) {
    const CapturedRow* frame = find_frame(outcome.frame_index);
    if (outcome.is_shown && frame != nullptr && frame->capture_time >= time) return outcome.time;
  }
  return kEndOfTime;
}

WireBytes GatewayRecords::sum_wire_bytes(Interval interval) const {
  const auto sum_before = [&](Duration time) {
    const auto next = std::ranges::lower_bound(wire, time, {}, &WireSample::time);
    return next == wire.begin() ? 0 : std::prev(next)->cumulative_bytes;
  };
  return {sum_before(interval.end) - sum_before(interval.begin)};
}

bool GatewayRecords::is_faulty(Interval interval) const {
  return has_matching_fault(faults, interval, [](const Fault& fault) { return fault.permits_failover; });
}

bool GatewayRecords::has_failed(Interval interval) const {
  return has_matching_fault(faults, interval, [](const Fault& fault) {
    return fault.permits_failover && fault.event->action != Action::drain_gateway;
  });
}

bool GatewayRecords::may_lack_send_row(Duration capture_time) const {
  Interval held{capture_time, capture_time + promise::kFrameDeadline};
  for (const Interval& stall : stalls.find_intersecting(held)) held.end = std::max(held.end, stall.end);
  held.end += kMinObservedStall;  // Its timer may be late by less than a stall.
  return has_fault(faults, {Action::kill_gateway}, held);
}

RunRecords::RunRecords(const fs::path& run_directory)
    : status(read_run_status(run_directory)),
      scenario(load_run_scenario(run_directory)),
      gateways(scenario.cluster.gateway_count),
      processes(read_valid_table<ProcessRow>(run_directory, scenario)),
      rig_delays(read_valid_table<RigDelayRow>(run_directory, scenario)),
      host_loads(read_valid_table<HostLoadRow>(run_directory, scenario)),
      host_settings(read_valid_table<HostSettingsRow>(run_directory, scenario)) {
  for (const SessionPlan& plan : scenario.sessions) sessions.push_back({.plan = plan});
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) groups.push_back({LinkHistory(scenario, index)});
  run_in_parallel({
      [&] { load_session_rows(*this, run_directory, &SessionRecords::captured, &CapturedRow::frame_index); },
      [&] {
        load_session_rows(*this, run_directory, &SessionRecords::sends);
        for (SessionRecords& session : sessions) merge_send_rows(session.sends);
      },
      [&] { load_session_rows(*this, run_directory, &SessionRecords::outcomes); },
      [&] { load_session_rows(*this, run_directory, &SessionRecords::wire, &WireRow::time); },
      [&] { load_session_rows(*this, run_directory, &SessionRecords::drops, &RelayDropRow::time); },
      [&] { load_session_rows(*this, run_directory, &SessionRecords::messages); },
      [&] { load_session_rows(*this, run_directory, &SessionRecords::ledger); },
      [&] { load_gateway_rows(*this, run_directory); },
  });
  load_placement(*this, run_directory);
  std::vector<EventRow> events = read_valid_table<EventRow>(run_directory, scenario);
  // A start that waited for a draining gateway's exit follows the kill that caused that exit.
  std::ranges::sort(events, {}, [this](const EventRow& row) {
    const Event& event = scenario.events[row.event_index];
    return std::tuple(row.time, event.action == Action::start_gateway && row.time > event.time, row.event_index);
  });
  for (const EventRow& row : events) add_applied_event(*this, row);
  for (GroupRecords& group : groups) compute_search_bounds(group.faults);
  for (GatewayRecords& gateway : gateways) {
    compute_search_bounds(gateway.faults);
    mark_short_pauses(gateway.faults);
    gateway.stalls = find_stalls(gateway);
  }
  for (SessionRecords& session : sessions) {
    session.attachments = find_attachments(session);
    for (const WireRow& row : session.wire) session.wire_gateways.insert(row.gateway);
    // A clip plays once, so its capture can end before the planned time.
    if (!scenario.groups[session.plan.group_index].video.empty() && !session.captured.empty()) {
      session.plan.stop_time = std::min(session.plan.stop_time, session.captured.back().capture_time + 1ns);
    }
  }
}

WireRate RunRecords::get_pacing_rate() const { return get_uplink_rate() * promise::kPacingFraction; }

std::string RunRecords::describe_session(const SessionRecords& session) const {
  return fmt::format("session {} ({})", session.plan.session_id, scenario.groups[session.plan.group_index].name);
}

}  // namespace vuora
