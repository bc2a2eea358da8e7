#include "lab/simulator/fault_injector.h"

namespace vuora {
namespace {

Duration get_scenario_time(const SimulatedProcess& process) {
  return process.get_context().clock.get_time() - kVirtualStartTime;
}

}  // namespace

FaultInjector::FaultInjector(const Scenario& scenario, std::span<const HostFault> host_faults, VirtualClock& clock,
                             SimulatedFleet& fleet)
    : scenario_(scenario), fleet_(fleet), timer_(clock, [this] { run_next_action(); }) {
  for (const HostFault& fault : host_faults) {
    schedule_action(fault.time, [this, &fault] { fleet_.gateways.at(fault.gateway).get_host().apply_fault(fault); });
  }
  for (std::uint32_t index = 0; index < scenario.events.size(); ++index) {
    schedule_action(scenario.events[index].time, [this, index] { apply_event(index); });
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
  const Event& event = scenario_.events[event_index];
  EventRow& row = rows_.emplace_back(EventRow{.time = event.time, .event_index = event_index});
  SimulatedGateway& gateway = fleet_.gateways[event.gateway.value_or(0)];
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
      disturb_group(fleet_.clients, row, &SimulatedGroup::pause_process, &SimulatedGroup::resume_process);
      break;
    case Action::restart_clients:
      disturb_group(fleet_.clients, row, &SimulatedGroup::kill_process, &SimulatedGroup::start_process);
      break;
    case Action::restart_desktops:
      disturb_group(fleet_.desktops, row, &SimulatedGroup::kill_process, &SimulatedGroup::start_process);
      break;
    case Action::pause_gateway:
      gateway.pause_process();
      schedule_event_end(row, [&gateway] { gateway.resume_process(); });
      break;
    case Action::kill_gateway:
      gateway.kill_process();
      break;
    case Action::start_gateway:
      // An earlier drain may not have finished.
      gateway.wait_for_exit([&gateway, &event, &row] {
        row.time = get_scenario_time(gateway);
        gateway.start_process(event.wipe);
      });
      break;
    case Action::drain_gateway:
      gateway.drain_process();
      gateway.wait_for_exit([&gateway, &row] { row.end_time = get_scenario_time(gateway); });
      break;
    case Action::stop_service:
      stop_service(event, row);
      break;
  }
}

void FaultInjector::schedule_event_end(EventRow& row, std::function<void()> end_event) {
  const Event& event = scenario_.events[row.event_index];
  row.end_time = std::min(row.time + event.duration, scenario_.duration);
  int& active_count = ++active_counts_[{event.action, event.group_index, event.gateway, event.service}];
  schedule_action(row.end_time, [&active_count, end_event = std::move(end_event)] {
    if (--active_count == 0) end_event();
  });
}

void FaultInjector::disturb_group(std::deque<SimulatedGroup>& processes, EventRow& row, GroupAction begin_fault,
                                  GroupAction end_fault) {
  const auto apply_action = [&processes, &event = scenario_.events[row.event_index]](GroupAction action) {
    for (SimulatedGroup& process : processes) {
      if (process.get_group_index() == event.group_index) (process.*action)();
    }
  };
  apply_action(begin_fault);
  schedule_event_end(row, [=] { apply_action(end_fault); });
}

void FaultInjector::stop_service(const Event& event, EventRow& row) {
  if (event.service == Service::archive) {
    for (MemoryArchive& archive : fleet_.archives) {
      if (event.wipe) archive = MemoryArchive();
      archive.set_available(false);
    }
    schedule_event_end(row, [this] {
      for (MemoryArchive& archive : fleet_.archives) archive.set_available(true);
    });
  } else {
    if (event.wipe) fleet_.directory.wipe_leases();
    fleet_.directory.set_available(false);
    schedule_event_end(row, [this] { fleet_.directory.set_available(true); });
  }
}

}  // namespace vuora
