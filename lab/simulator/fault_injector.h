#pragma once

#include "lab/simulator/simulated_fleet.h"

namespace vuora {

/// Applies a scenario's events and the host faults to a simulated fleet, each at its time.
/// A pause, restart or service outage that outlasts the scenario ends with it, so that every node can close.
class FaultInjector {
 public:
  FaultInjector(SimulationContext& context, SimulatedFleet& fleet);

  [[nodiscard]] const std::deque<EventRow>& get_event_rows() const { return rows_; }

 private:
  void schedule_action(Duration time, std::function<void()> action);
  void run_next_action();
  [[nodiscard]] Duration get_scenario_time() const { return context_.clock.get_time() - kVirtualStartTime; }

  void apply_event(std::uint32_t event_index);
  /// Events with the same action and target that overlap end together, with the last of them.
  void schedule_event_end(EventRow& row, std::function<void()> end_event);
  void pause_process(SimulatedProcess& process, EventRow& row);
  void restart_process(SimulatedGroup& process, EventRow& row);
  void stop_service(const Event& event, EventRow& row);

  SimulationContext& context_;
  SimulatedFleet& fleet_;
  std::multimap<Duration, std::function<void()>> actions_;
  std::map<std::tuple<Action, std::optional<std::size_t>, std::optional<GatewayId>, Service>, int> active_counts_;
  VirtualTimer timer_;
  std::deque<EventRow> rows_;
};

}  // namespace vuora
