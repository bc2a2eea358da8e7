#include "lab/check/run_records.h"

#include "lab/check/gateway_digest.h"
#include "lab/check/gateway_health.h"
#include "lab/check/parallel.h"
#include "lab/check/promise_limits.h"
#include "lab/check/session_table.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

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

void load_tunnel_uses(RunRecords& run, const fs::path& directory) {
  std::vector<TunnelUseRow> rows = read_valid_table<TunnelUseRow>(directory, run.scenario);
  sort_rows(rows, &TunnelUseRow::time);
  for (const TunnelUseRow& row : rows) {
    run.sessions[row.session_id].tunnel_uses.push_back(row);
    run.gateways[row.gateway].tunnel_uses.push_back(row);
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
      for (std::size_t index = 0; index < run.groups.size(); ++index) {
        const bool is_on_desktops = event.action == Action::restart_desktops;
        if (event.group_index == (is_on_desktops ? run.scenario.get_desktop_group_index(index) : index))
          run.groups[index].faults.push_back({&event, interval});
      }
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
        if (fault.interval.end != kEndOfTime) continue;
        fault.is_disk_lost |= event.wipe;
        // A start that waited for a drain does not undo a kill that the scenario has after it.
        if (fault.event < &event) fault.interval.end = interval.end;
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

std::vector<Attachment> find_attachments(const SessionRecords& session) {
  std::vector<Attachment> attachments;
  for (const SendRow& send : session.sends) {
    const CapturedRow* frame = session.find_frame(send.frame_index);
    if (frame == nullptr || send.is_resent) continue;
    if (attachments.empty() || attachments.back().gateway != send.gateway) {
      if (!attachments.empty()) attachments.back().interval.end = frame->capture_time;
      attachments.push_back({.gateway = send.gateway, .interval = {frame->capture_time, kEndOfTime}});
    }
    Attachment& attachment = attachments.back();
    attachment.last_frame_time = frame->capture_time;
    if (frame->is_keyframe || !send.is_discarded) {
      attachment.first_decodable_time = std::min(attachment.first_decodable_time, frame->capture_time);
    }
  }
  return attachments;
}

void add_trace(GroupRecords& group, const FrameTrace& trace) {
  std::optional<Duration> previous_time;
  for (const Duration loop_time : {Duration{}, trace.period}) {
    for (const TraceFrame& frame : trace.frames) {
      group.has_static_ticks |= frame.size.count == 0;
      if (frame.size.count == 0) continue;
      const Duration time = loop_time + frame.time;
      group.max_change_interval = std::max(group.max_change_interval, time - previous_time.value_or(time));
      previous_time = time;
    }
  }
  if (!previous_time) group.max_change_interval = kEndOfTime;
}

GroupRecords create_group_records(const Scenario& scenario, std::size_t group_index) {
  GroupRecords group{LinkHistory(scenario, group_index)};
  if (const auto& trace = scenario.groups[group_index].trace) {
    add_trace(group, *trace);
  } else {
    group.max_change_interval = kEndOfTime;
  }
  for (const Event& event : scenario.events) {
    if (event.group_index == scenario.get_desktop_group_index(group_index) && event.trace)
      add_trace(group, *event.trace);
  }
  return group;
}

/// For a run of version 1, which recorded only that the gateway abandoned a frame. That frame counts as unsent.
void estimate_unsent_fractions(std::vector<SendRow>& sends) {
  for (SendRow& send : sends) {
    const bool is_lost_in_transit =
        send.reason == LossReason::network_loss || send.reason == LossReason::client_socket_overflow;
    send.unsent_fraction = send.is_discarded && !is_lost_in_transit ? 1 : 0;
  }
}

void separate_monitors(SessionRecords& session, MonitorId monitor_count) {
  for (MonitorId monitor_id = 0; monitor_id < monitor_count; ++monitor_id) {
    session.monitors.push_back({.plan = session.plan,
                                .scope = session.scope,
                                .host_index = session.host_index,
                                .process_index = session.process_index,
                                .attachments = session.attachments,
                                .wire_gateways = session.wire_gateways,
                                .monitor_id = monitor_id});
  }
  for (const CapturedRow& frame : session.captured)
    session.monitors[frame.monitor_id % monitor_count].captured.push_back(frame);
  const auto copy_rows = [&](auto table) {
    for (const auto& row : session.*table) {
      const CapturedRow* frame = session.find_frame(row.frame_index);
      if (frame != nullptr) (session.monitors[frame->monitor_id % monitor_count].*table).push_back(row);
    }
  };
  copy_rows(&SessionRecords::outcomes);
  copy_rows(&SessionRecords::sends);
}

void index_session(SessionRecords& session, const Group& group, bool has_static_ticks) {
  merge_send_rows(session.sends);
  session.attachments = find_attachments(session);
  for (const WireRow& row : session.wire) session.wire_gateways.insert(row.gateway);
  // If the screen changes at every tick of the traces, an empty tick was skipped, whatever the desktop recorded.
  if (!has_static_ticks) {
    for (CapturedRow& frame : session.captured) frame.is_skipped = frame.size_bytes == 0;
  }
  // A clip plays once, so its capture can end before the planned time.
  if (!group.video.empty() && !session.captured.empty()) {
    session.plan.stop_time = std::min(session.plan.stop_time, session.captured.back().capture_time + 1ns);
  }
  if (group.monitor_count > 1) separate_monitors(session, group.monitor_count);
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
  if (!std::ranges::is_sorted(sends, {}, get_key)) std::ranges::stable_sort(sends, {}, get_key);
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
  if (!monitors.empty()) {
    Duration last_time = time;
    for (const SessionRecords& monitor : monitors) last_time = std::max(last_time, monitor.find_recovery_time(time));
    return last_time;
  }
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

std::optional<WireRate> GatewayRecords::compute_mean_pacing_rate(Interval interval) const {
  const std::span<const UplinkRow> samples = select_rows(uplink, interval, &UplinkRow::time);
  if (samples.empty()) return std::nullopt;
  WireRate sum;
  for (const UplinkRow& sample : samples) sum = sum + sample.status.pacing_rate;
  return sum / static_cast<double>(samples.size());
}

bool GatewayRecords::is_faulty(Interval interval) const {
  return has_matching_fault(faults, interval, [](const Fault& fault) { return fault.permits_failover; });
}

const UplinkPhase& GatewayRecords::find_uplink_phase(Duration time) const {
  return *std::partition_point(uplink_phases.begin(), uplink_phases.end() - 1,
                               [&](const UplinkPhase& phase) { return phase.interval.end <= time; });
}

double GatewayRecords::compute_degradation(Interval window) const {
  double degradation = 0;
  for (const UplinkPhase& phase : uplink_phases) {
    if (phase.loss_percent <= promise::kMaxResumeLossPercent) continue;
    const double fraction = to_seconds(phase.interval.compute_overlap(window)) / to_seconds(promise::kGrayWindow);
    degradation += fraction * phase.loss_percent / promise::kMinGrayLossPercent;
  }
  const Duration interrupted_time = interruptions.compute_overlap(window);
  const bool is_repeated = interruptions.find_intersecting(window).size() > 1 && interrupted_time > promise::kMaxStall;
  const bool has_lone_fault = has_matching_fault(faults, window, [](const Fault& fault) {
    const double percent = 100 * to_seconds(fault.event->duration) / to_seconds(promise::kGrayWindow);
    return fault.permits_failover && percent >= promise::kMinGrayLossPercent;
  });
  if (!is_repeated && !has_lone_fault && !has_gray_failure(window)) return degradation;
  return degradation + (to_seconds(interrupted_time) / to_seconds(promise::kMinGrayInterruption));
}

bool GatewayRecords::has_gray_failure(Interval interval) const {
  return std::ranges::any_of(gray_failures,
                             [&](const GrayFailure& item) { return item.interval.intersects(interval); });
}

bool GatewayRecords::has_failed(Interval interval) const {
  if (hangs.compute_overlap(interval) > promise::kMaxStall) return true;
  if (compute_degradation({interval.begin - kMaxGrayDecisionTime, interval.end}) > 0) return true;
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

RunRecords::RunRecords(const fs::path& run_directory, Shard run_shard)
    : shard(std::move(run_shard)),
      status(read_run_status(run_directory)),
      scenario(load_run_scenario(run_directory)),
      gateways(scenario.cluster.gateway_count) {
  status.is_finished |= !shard.is_whole_run();  // The results of its shards complete a run.
  const fs::path& directory = shard.is_whole_run() ? run_directory : shard.table_directory;
  dials = read_valid_table<ConnectionRow>(directory, scenario);
  processes = read_valid_table<ProcessRow>(directory, scenario);
  process_failures = read_valid_table<ProcessFailureRow>(directory, scenario);
  if (std::ranges::count(process_failures, ProcessRole::runner, &ProcessFailureRow::role) > 0)
    status.is_finished = false;
  rig_delays = read_valid_table<RigDelayRow>(directory, scenario);
  host_loads = read_valid_table<HostLoadRow>(directory, scenario);
  host_times = read_valid_table<HostTimeRow>(directory, scenario);
  host_settings = read_valid_table<HostSettingsRow>(directory, scenario);
  for (const SessionPlan& plan : scenario.sessions) {
    sessions.push_back({plan, shard.is_whole_run() ? SessionScope::judged : shard.session_scopes.at(plan.session_id)});
  }
  for (std::size_t index = 0; index < scenario.groups.size(); ++index) {
    groups.push_back(create_group_records(scenario, index));
  }
  for (const SessionRecords& session : sessions) {
    if (session.plan.link_index < links.size()) continue;
    LinkRecords& link = links.emplace_back();
    if (session.scope == SessionScope::absent) continue;
    for (const SessionRecords& member : find_link_sessions(session)) link.start_times.push_back(member.plan.start_time);
    link.degradations = get_group(session).link.find_degradations(link.start_times);
    link.picture_outages = get_group(session).link.find_picture_outages(link.start_times);
  }
  run_in_parallel({
      [&] { load_session_rows(*this, directory, &SessionRecords::captured, &CapturedRow::frame_index); },
      [&] { load_session_rows(*this, directory, &SessionRecords::sends); },
      [&] { load_session_rows(*this, directory, &SessionRecords::channels); },
      [&] { load_session_rows(*this, directory, &SessionRecords::outcomes); },
      [&] { load_session_rows(*this, directory, &SessionRecords::wire, &WireRow::time); },
      [&] { load_session_rows(*this, directory, &SessionRecords::drops, &RelayDropRow::time); },
      [&] { load_session_rows(*this, directory, &SessionRecords::messages); },
      [&] { load_session_rows(*this, directory, &SessionRecords::ledger); },
      [&] { load_session_rows(*this, directory, &SessionRecords::observer_grants, &ObserverGrantRow::time); },
      [&] { load_gateway_rows(*this, directory); },
  });
  load_placement(*this, directory);
  load_tunnel_uses(*this, directory);
  std::vector<EventRow> events = read_valid_table<EventRow>(directory, scenario);
  // A start that waited for a draining gateway's exit follows the kill that caused that exit.
  std::ranges::sort(events, {}, [this](const EventRow& row) {
    const Event& event = scenario.events[row.event_index];
    return std::tuple(row.time, event.action == Action::start_gateway && row.time > event.time, row.event_index);
  });
  for (const EventRow& row : events) add_applied_event(*this, row);
  for (GroupRecords& group : groups) compute_search_bounds(group.faults);
  for (GatewayId gateway = 0; gateway < gateways.size(); ++gateway) {
    compute_search_bounds(gateways[gateway].faults);
    derive_gateway_health(*this, gateway);
    if (shard.has_gateway(gateway)) judged_gateways.push_back(gateway);
  }
  run_for_each_index(sessions.size(), [&](std::size_t index) {
    const std::size_t group_index = sessions[index].plan.group_index;
    if (status.version == 1) estimate_unsent_fractions(sessions[index].sends);
    index_session(sessions[index], scenario.groups[group_index], groups[group_index].has_static_ticks);
  });
  for (const SessionRecords& session : sessions) {
    for (const Attachment& attachment : session.attachments) {
      gateways[attachment.gateway].attached_sessions.push_back(
          {&session, attachment.interval.clip_to({0s, session.plan.stop_time})});
    }
  }
  add_short_interruptions(*this);
  exchange_gateway_digests(*this);
  add_observed_gray_failures(*this);
}

AttachedLoad RunRecords::compute_load(GatewayId gateway, Duration time) const {
  if (const auto& samples = gateways[gateway].load_samples; !samples.empty()) {
    return std::prev(std::ranges::upper_bound(samples.begin() + 1, samples.end(), time, {},
                                              &std::pair<Duration, AttachedLoad>::first))
        ->second;
  }
  AttachedLoad load;
  for (const AttachedSession& member : gateways[gateway].attached_sessions) {
    if (!member.interval.contains(time)) continue;
    ++load.session_count;
    load.total_weight += static_cast<std::int32_t>(scenario.groups[member.session->plan.group_index].weight);
  }
  return load;
}

std::span<const SessionRecords> RunRecords::find_link_sessions(const SessionRecords& session) const {
  return std::ranges::equal_range(sessions, session.plan.link_index, {},
                                  [](const SessionRecords& item) { return item.plan.link_index; });
}

WireRate RunRecords::get_usable_rate(GatewayId gateway, Duration time) const {
  return std::min(get_pacing_rate(), gateways[gateway].find_uplink_phase(time).capacity);
}

WireRate RunRecords::get_pacing_rate() const { return get_uplink_rate() * promise::kPacingFraction; }

std::string RunRecords::describe_session(const SessionRecords& session) const {
  const std::string monitor = session.monitor_id ? fmt::format("monitor {} of ", int{*session.monitor_id}) : "";
  return fmt::format("{}session {} ({})", monitor, session.plan.session_id,
                     scenario.groups[session.plan.group_index].name);
}

}  // namespace vuora
