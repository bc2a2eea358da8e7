#pragma once

#include "lab/simulator/simulated_fleet.h"

namespace vuora {

/// Applies a scenario's events and the host faults to a simulated fleet, each at its time.
/// A pause, restart or service outage that outlasts the scenario ends with it, so that every node can close.
class FaultInjector {
 public:
  FaultInjector(const Scenario& scenario, std::span<const HostFault> host_faults, VirtualClock& clock,
                SimulatedFleet& fleet);

  [[nodiscard]] const std::deque<EventRow>& get_event_rows() const { return rows_; }

 private:
  using GroupAction = void (SimulatedGroup::*)();

  void schedule_action(Duration time, std::function<void()> action);
  void run_next_action();

  void apply_event(std::uint32_t event_index);
  /// Events with the same action and target that overlap end together, with the last of them.
  void schedule_event_end(EventRow& row, std::function<void()> end_event);
  /// Applies `begin_fault` now and `end_fault` later to those of `processes` that belong to the event's group.
  void disturb_group(std::deque<SimulatedGroup>& processes, EventRow& row, GroupAction begin_fault,
                     GroupAction end_fault);
  void stop_service(const Event& event, EventRow& row);

  const Scenario& scenario_;
  SimulatedFleet& fleet_;
  std::multimap<Duration, std::function<void()>> actions_;
  std::map<std::tuple<Action, std::optional<std::size_t>, std::optional<GatewayId>, Service>, int> active_counts_;
  VirtualTimer timer_;
  std::deque<EventRow> rows_;
};

}  // namespace vuora
