#include "lab/simulator/simulator.h"

#include <algorithm>

#include "lab/records/ledger_rows.h"
#include "lab/records/run_directory.h"
#include "lab/simulator/fault_injector.h"

namespace vuora {
namespace {

constexpr Duration kShutdownStep = 100ms;

std::vector<GatewayAddresses> list_gateway_addresses(const ClusterSettings& cluster) {
  std::vector<GatewayAddresses> gateways;
  for (GatewayId gateway_id = 0; gateway_id < cluster.gateway_count; ++gateway_id) {
    const std::string address = std::to_string(gateway_id);
    gateways.push_back({.gateway_id = gateway_id, .desktop_address = address, .client_address = address});
  }
  return gateways;
}

class Simulation {
 public:
  Simulation(const Scenario& scenario, const std::filesystem::path& run_directory, const SimulationOptions& options)
      : context_{.scenario = scenario,
                 .options = options,
                 .run_directory = run_directory,
                 .gateways = list_gateway_addresses(scenario.cluster)},
        fleet_(context_),
        injector_(context_, fleet_) {}

  void run_scenario() {
    const Duration duration = context_.scenario.duration;
    while (get_scenario_time() < duration) {
      run_for(std::min<Duration>(1s, duration - get_scenario_time()));
      if (context_.options.report_progress) context_.options.report_progress(get_scenario_time(), duration);
    }
    wait_for_endpoints(fleet_.desktops, Role::desktop);
    wait_for_endpoints(fleet_.clients, Role::client);
    stop_gateways();
    context_.network.drop_undelivered_packets();
    write_table(injector_.get_event_rows());
    write_table(read_ledger());
  }

 private:
  [[nodiscard]] Duration get_scenario_time() const { return context_.clock.get_time() - kVirtualStartTime; }

  void run_for(Duration duration) {
    VirtualClock& clock = context_.clock;
    Network& links = context_.network.get_links();
    const Network::PacketHandler deliver_packet = [this](const PacketHeader& header, MutableByteView bytes) {
      get_destination(header).receive_packet(header, bytes);
    };
    for (const Timestamp end_time = clock.get_time() + duration; clock.get_time() < end_time;) {
      clock.advance_to(std::min({links.get_next_due_time(), clock.get_next_expiry(), end_time}));
      links.deliver_packets(clock.get_time(), deliver_packet);
      clock.fire_due_timers();
    }
  }

  SimulatedProcess& get_destination(const PacketHeader& header) {
    if (header.direction == Direction::to_gateway) return fleet_.gateways[header.gateway];
    auto& processes = header.peer_role == Role::desktop ? fleet_.desktops : fleet_.clients;
    return processes[context_.scenario.sessions[header.session_id].group_index];
  }

  void wait_for_endpoints(const std::deque<SimulatedGroup>& processes, Role role) {
    for (const SimulatedGroup& process : processes) {
      while (const std::optional<SessionId> session_id = process.find_open_session()) {
        if (get_scenario_time() > context_.scenario.duration + kWorkloadCloseTimeout) {
          throw std::runtime_error(fmt::format("{} {} has not closed {} s after the end of the scenario",
                                               get_enum_name(role), *session_id, to_seconds(kWorkloadCloseTimeout)));
        }
        run_for(kShutdownStep);
      }
    }
  }

  void stop_gateways() {
    while (std::ranges::any_of(fleet_.gateways, &SimulatedGateway::is_running)) {
      run_for(kShutdownStep);
      for (SimulatedGateway& gateway : fleet_.gateways) gateway.stop_process();
    }
  }

  std::vector<LedgerRow> read_ledger() {
    LedgerContents contents = fleet_.archive.get_contents();
    for (SimulatedGateway& gateway : fleet_.gateways) gateway.get_host().read_ledger(contents);
    return build_ledger_rows(contents);
  }

  template <typename Rows>
  void write_table(const Rows& rows) const {
    TableWriter<typename Rows::value_type> writer(context_.run_directory, "simulator");
    for (const auto& row : rows) writer.append_row(row);
  }

  SimulationContext context_;
  SimulatedFleet fleet_;
  FaultInjector injector_;
};

}  // namespace

void simulate_scenario(const std::filesystem::path& scenario_path, const std::filesystem::path& run_directory,
                       const SimulationOptions& options) {
  const Scenario scenario = create_run_directory(scenario_path, run_directory, RunKind::simulated);
  Simulation(scenario, run_directory, options).run_scenario();
  finish_run_directory(run_directory);
}

}  // namespace vuora
