#include "lab/runner/fault_injector.h"

#include <algorithm>

#include "gateway/archive/ledger_service.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Duration kExitPollInterval = 2ms;

}  // namespace

ProcessFaultInjector::ProcessFaultInjector(const Scenario& scenario, const RunPlan& plan, NodeSet& nodes,
                                           std::filesystem::path run_directory, Timestamp start_time)
    : scenario_(scenario),
      plan_(plan),
      nodes_(nodes),
      run_directory_(std::move(run_directory)),
      start_time_(start_time),
      event_table_(run_directory_, "runner-" + std::to_string(plan.relay.host_index)) {
  for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
    const Event& event = scenario.events[index];
    if (event.gateway && plan.relay.gateways[*event.gateway].host_index != plan.relay.host_index) continue;
    steps_.emplace(event.time, [this, index] { apply_event(index); });
  }
}

Timestamp ProcessFaultInjector::apply_due_steps() {
  for (const auto& [event, step] : std::exchange(exit_steps_, {})) run_after_exit(*event, step);
  while (!steps_.empty() && steps_.begin()->first <= get_scenario_time()) steps_.extract(steps_.begin()).mapped()();
  const Timestamp next_time = steps_.empty() ? kNever : start_time_ + steps_.begin()->first;
  return exit_steps_.empty() ? next_time : std::min(next_time, get_monotonic_time() + kExitPollInterval);
}

Duration ProcessFaultInjector::get_scenario_time() const { return get_monotonic_time() - start_time_; }

std::vector<NodeId> ProcessFaultInjector::find_targets(const Event& event) const {
  if (event.gateway) return {{ProcessRole::gateway, *event.gateway}};
  const ProcessRole role = event.action == Action::restart_desktops ? ProcessRole::desktop : ProcessRole::client;
  std::vector<NodeId> targets;
  for (std::uint32_t index = 0; index < plan_.endpoint_processes.size(); ++index) {
    const EndpointProcessPlan& process = plan_.endpoint_processes[index];
    if (process.host_index == plan_.relay.host_index && process.group_index == event.group_index) {
      targets.push_back({role, index});
    }
  }
  return targets;
}

void ProcessFaultInjector::apply_event(std::uint32_t event_index) {
  const Event& event = scenario_.events[event_index];
  // While a gateway's start waits for its drain to end, its later events wait too.
  const auto delays_event = [&](const ExitStep& step) {
    return step.event->action == Action::start_gateway && step.event->gateway == event.gateway;
  };
  if (event.action != Action::partition && std::ranges::any_of(exit_steps_, delays_event)) {
    steps_.emplace(get_scenario_time() + kExitPollInterval, [this, event_index] { apply_event(event_index); });
    return;
  }
  const EventRow row{.time = get_scenario_time(), .event_index = event_index};
  switch (event.action) {
    case Action::set_trace:
    case Action::force_keyframe:
    case Action::set_link:
    case Action::set_uplink:
    case Action::set_ingest:
    case Action::slew_clock:
    case Action::rebind:
      record_event({event.time, kNoTime, event_index});
      break;
    case Action::partition:
      record_event({event.time, event.time + event.duration, event_index});
      break;
    case Action::pause_clients:
    case Action::pause_gateway:
      pause_nodes(event, row);
      break;
    case Action::restart_clients:
    case Action::restart_desktops:
      restart_nodes(event, row);
      break;
    case Action::kill_gateway:
    case Action::drain_gateway:
      stop_gateway(event, row);
      break;
    case Action::start_gateway:
      run_after_exit(event, [this, &event, row] { start_gateway(event, row); });
      break;
    case Action::stop_service:
      break;
  }
}

void ProcessFaultInjector::pause_nodes(const Event& event, const EventRow& row) {
  for (const NodeId node : find_targets(event)) nodes_.pause_node(node);
  // A late start does not shorten the pause.
  steps_.emplace(get_fault_end_time(scenario_, event) + (row.time - event.time), [this, &event, row] {
    for (const NodeId node : find_targets(event)) nodes_.resume_node(node);
    record_event_end(row);
  });
}

void ProcessFaultInjector::restart_nodes(const Event& event, const EventRow& row) {
  for (const NodeId node : find_targets(event)) nodes_.stop_node(node, SIGKILL);
  ++pending_restart_counts_[{event.action, event.group_index}];
  const Step start_nodes = [this, &event, row] {
    if (--pending_restart_counts_[{event.action, event.group_index}] == 0) {
      for (const NodeId node : find_targets(event)) nodes_.start_node(node);
    }
    record_event_end(row);
  };
  steps_.emplace(get_fault_end_time(scenario_, event),
                 [this, &event, start_nodes] { run_after_exit(event, start_nodes); });
}

void ProcessFaultInjector::stop_gateway(const Event& event, EventRow row) {
  if (event.silent) row.time = event.time;  // The model cut the gateway off at exactly this time.
  const NodeId node = find_targets(event).front();
  const GatewayRoute& route = plan_.relay.gateways[node.index];
  // Another host's model may cut the gateway off a clock error later, so without a relay the clients' port is silent
  // too.
  if (event.silent && !(route.ports[Role::desktop].is_modelled && plan_.has_relay()) && supports_blackhole_ &&
      nodes_.is_running(node)) {
    std::vector<std::uint16_t> ports;
    for (const PortRoute& port : route.ports.values) {
      if (!port.relay_address) ports.push_back(port.gateway_address.port);
    }
    blackholes_.try_emplace(node.index, nodes_.get_process_id(node), ports);
  }
  nodes_.stop_node(node, event.action == Action::kill_gateway ? SIGKILL : SIGTERM);
  run_after_exit(event, [this, row] { record_event_end(row); });
}

void ProcessFaultInjector::start_gateway(const Event& event, EventRow row) {
  const NodeId node = find_targets(event).front();
  row.time = get_scenario_time();
  blackholes_.erase(node.index);
  if (event.wipe) {
    release_shared_memory(get_node_path(run_directory_, node));
    std::filesystem::remove_all(get_node_path(run_directory_, node));
  }
  nodes_.start_node(node);
  record_event(row);
}

void ProcessFaultInjector::run_after_exit(const Event& event, const Step& step) {
  if (std::ranges::any_of(find_targets(event), [this](NodeId node) { return nodes_.is_running(node); })) {
    exit_steps_.push_back({&event, step});
  } else {
    step();
  }
}

void ProcessFaultInjector::record_event(const EventRow& row) {
  // Every host applies a group's events, and the first records them.
  if (scenario_.events[row.event_index].gateway || plan_.relay.host_index == 0) event_table_.append_row(row);
}

void ProcessFaultInjector::record_event_end(EventRow row) {
  row.end_time = get_scenario_time();
  record_event(row);
}

}  // namespace vuora
