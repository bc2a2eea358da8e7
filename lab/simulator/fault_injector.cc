#include "lab/simulator/fault_injector.h"

namespace vuora {

FaultInjector::FaultInjector(SimulationContext& context, SimulatedFleet& fleet)
    : context_(context), fleet_(fleet), timer_(context.clock, [this] { run_next_action(); }) {
  for (const HostFault& fault : context.options.host_faults) {
    schedule_action(fault.time, [this, &fault] { fleet_.gateways.at(fault.gateway).get_host().apply_fault(fault); });
  }
  for (std::uint32_t index = 0; index < context.scenario.events.size(); ++index) {
    schedule_action(context.scenario.events[index].time, [this, index] { apply_event(index); });
  }
}

void FaultInjector::schedule_action(Duration time, std::function<void()> action) {
  actions_.emplace(time, std::move(action));
  timer_.set_expiry(kVirtualStartTime + actions_.begin()->first);
}

void FaultInjector::run_next_action() {
  actions_.extract(actions_.begin()).mapped()();
  timer_.set_expiry(actions_.empty() ? kNever : kVirtualStartTime + actions_.begin()->first);
}

void FaultInjector::apply_event(std::uint32_t event_index) {
  const Event& event = context_.scenario.events[event_index];
  EventRow& row = rows_.emplace_back(EventRow{.time = event.time, .event_index = event_index});
  SimulatedGateway& gateway = fleet_.gateways[event.gateway.value_or(0)];
  const std::size_t group_index = event.group_index.value_or(0);
  switch (event.action) {
    case Action::set_trace:
    case Action::force_keyframe:
    case Action::set_link:
    case Action::set_uplink:
    case Action::set_ingest:
    case Action::slew_clock:
    case Action::rebind:
      break;  // The workload and the link model follow the scenario by themselves, also for partitions.
    case Action::partition:
      row.end_time = event.time + event.duration;
      break;
    case Action::pause_clients:
      pause_process(fleet_.clients[group_index], row);
      break;
    case Action::restart_clients:
      restart_process(fleet_.clients[group_index], row);
      break;
    case Action::restart_desktops:
      restart_process(fleet_.desktops[group_index], row);
      break;
    case Action::pause_gateway:
      pause_process(gateway, row);
      break;
    case Action::kill_gateway:
      gateway.kill_process();
      break;
    case Action::start_gateway:
      // An earlier drain may not have finished.
      gateway.wait_for_exit([this, &gateway, &event, &row] {
        row.time = get_scenario_time();
        gateway.start_process(event.wipe);
      });
      break;
    case Action::drain_gateway:
      gateway.drain_process();
      gateway.wait_for_exit([this, &row] { row.end_time = get_scenario_time(); });
      break;
    case Action::stop_service:
      stop_service(event, row);
      break;
  }
}

void FaultInjector::schedule_event_end(EventRow& row, std::function<void()> end_event) {
  const Scenario& scenario = context_.scenario;
  const Event& event = scenario.events[row.event_index];
  row.end_time = std::min(row.time + event.duration, scenario.duration);
  int& active_count = ++active_counts_[{event.action, event.group_index, event.gateway, event.service}];
  schedule_action(row.end_time, [&active_count, end_event = std::move(end_event)] {
    if (--active_count == 0) end_event();
  });
}

void FaultInjector::pause_process(SimulatedProcess& process, EventRow& row) {
  process.pause_process();
  schedule_event_end(row, [&process] { process.resume_process(); });
}

void FaultInjector::restart_process(SimulatedGroup& process, EventRow& row) {
  process.kill_process();
  schedule_event_end(row, [&process] { process.start_process(); });
}

void FaultInjector::stop_service(const Event& event, EventRow& row) {
  if (event.service == Service::archive) {
    if (event.wipe) fleet_.archive = MemoryArchive();
    fleet_.archive.set_available(false);
    schedule_event_end(row, [this] { fleet_.archive.set_available(true); });
  } else {
    if (event.wipe) fleet_.directory.wipe_leases();
    fleet_.directory.set_available(false);
    schedule_event_end(row, [this] { fleet_.directory.set_available(true); });
  }
}

}  // namespace vuora
