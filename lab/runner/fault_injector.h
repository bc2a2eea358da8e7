#pragma once

#include "lab/process/socket_blackhole.h"
#include "lab/runner/node_set.h"

namespace vuora {

/// Returns when a fault ends, on the scenario's clock. One that outlasts the scenario is cut short.
[[nodiscard]] inline Duration get_fault_end_time(const Scenario& scenario, const Event& event) {
  return std::min<Duration>(event.time + event.duration, scenario.duration + 1s);
}

/// Applies the events that signal or start this host's nodes, and records all events but `stop_service`.
/// The relay and the desktops apply theirs by their own clocks.
class ProcessFaultInjector {
 public:
  /// `scenario`, `plan` and `nodes` must outlive the injector.
  ProcessFaultInjector(const Scenario& scenario, const RunPlan& plan, NodeSet& nodes,
                       std::filesystem::path run_directory, Timestamp start_time);

  /// Applies the steps that are due. Returns the time of the next one, or kNever.
  Timestamp apply_due_steps();

 private:
  using Step = std::function<void()>;

  struct ExitStep {
    const Event* event;
    Step step;
  };

  [[nodiscard]] Duration get_scenario_time() const;
  [[nodiscard]] std::vector<NodeId> find_targets(const Event& event) const;
  void apply_event(std::uint32_t event_index);
  void pause_nodes(const Event& event, const EventRow& row);
  void restart_nodes(const Event& event, const EventRow& row);
  void stop_gateway(const Event& event, EventRow row);
  void start_gateway(const Event& event, EventRow row);
  /// Runs `step` once none of the event's targets is running.
  void run_after_exit(const Event& event, const Step& step);
  void record_event(const EventRow& row);
  void record_event_end(EventRow row);

  const Scenario& scenario_;
  const RunPlan& plan_;
  NodeSet& nodes_;
  std::filesystem::path run_directory_;
  Timestamp start_time_;
  TableWriter<EventRow> event_table_;
  std::multimap<Duration, Step> steps_;
  std::vector<ExitStep> exit_steps_;
  std::map<GatewayId, SocketBlackhole> blackholes_;  // Of silently killed gateways.
  bool supports_blackhole_ = SocketBlackhole::is_supported();
  /// By action and group. If restarts overlap, the last one to end starts the processes.
  std::map<std::pair<Action, std::optional<std::size_t>>, int> pending_restart_counts_;
};

}  // namespace vuora
