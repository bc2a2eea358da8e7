#include "lab/simulator/simulator.h"

#include <algorithm>

#include "lab/records/ledger_rows.h"
#include "lab/records/run_directory.h"
#include "lab/simulator/fault_injector.h"
#include "lab/simulator/parallel_loop.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

constexpr Duration kShutdownStep = 100ms;
constexpr Duration kProgressStep = 100ms;
/// In each step, the sessions' domains run first and the gateways' second. So every packet reaches a gateway on time.
/// One from a gateway waits for the next step, which delays it only if its path is shorter than a step.
constexpr Duration kDomainStep = 500us;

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
      : scenario_(scenario),
        options_(options),
        run_directory_(run_directory),
        plan_(scenario),
        exchange_(scenario, plan_, run_directory),
        domains_(create_domains()),
        fleet_(plan_, domains_, control_clock_),
        injector_(scenario, options.host_faults, control_clock_, fleet_),
        loop_(std::min(options.thread_count, plan_.get_domain_count())) {}

  void run_scenario() {
    const Duration duration = scenario_.duration;
    while (get_scenario_time() < duration) {
      run_for(std::min(kProgressStep, duration - get_scenario_time()));
      if (options_.report_progress) options_.report_progress(get_scenario_time(), duration);
    }
    wait_for_endpoints(fleet_.desktops, Role::desktop);
    wait_for_endpoints(fleet_.clients, Role::client);
    stop_gateways();
    for (SimulationContext& domain : domains_) {
      receive_posted_packets(domain);
      domain.network.drop_undelivered_packets();
    }
    write_table(injector_.get_event_rows());
    write_table(read_ledger());
  }

 private:
  [[nodiscard]] Duration get_scenario_time() const { return control_clock_.get_time() - kVirtualStartTime; }

  std::deque<SimulationContext> create_domains() {
    std::deque<SimulationContext> domains;
    while (domains.size() < plan_.get_domain_count()) {
      domains.emplace_back(scenario_, options_, run_directory_, list_gateway_addresses(scenario_.cluster), exchange_,
                           domains.size());
    }
    return domains;
  }

  void run_for(Duration duration) {
    for (const Timestamp end_time = control_clock_.get_time() + duration; control_clock_.get_time() < end_time;) {
      control_clock_.fire_due_timers();
      const Timestamp step_limit = plan_.is_divided() ? control_clock_.get_time() + kDomainStep : kNever;
      control_clock_.advance_to(std::min({control_clock_.get_next_expiry(), step_limit, end_time}));
      const ParallelLoop::Body run_step = [this](std::size_t index) {
        receive_posted_packets(domains_[index]);
        run_domain_until(domains_[index], control_clock_.get_time());
      };
      loop_.run_iterations(plan_.get_gateway_domain_count(), plan_.get_domain_count(), run_step);
      loop_.run_iterations(0, plan_.get_gateway_domain_count(), run_step);
    }
  }

  void receive_posted_packets(SimulationContext& domain) {
    for (const PacketExchange::Packet& packet : exchange_.collect_packets(domain.domain_index)) {
      const MutableByteView bytes = exchange_.get_bytes(packet);
      if (packet.header.direction == Direction::from_gateway) {
        domain.network.get_links().cross_access_link(packet.header, {bytes, packet.uplink_finish_time, packet.time});
      } else {
        run_domain_until(domain, packet.time);
        get_destination(packet.header).receive_packet(packet.header, bytes);
      }
    }
  }

  void run_domain_until(SimulationContext& domain, Timestamp end_time) {
    VirtualClock& clock = domain.clock;
    Network& links = domain.network.get_links();
    const Network::PacketHandler deliver_packet = [this, &clock](const PacketHeader& header, MutableByteView bytes) {
      if (options_.report_delivery) options_.report_delivery(header, bytes.size());
      if (header.direction == Direction::to_gateway && plan_.is_divided()) {
        exchange_.post_packet(header, bytes, clock.get_time());
      } else {
        get_destination(header).receive_packet(header, bytes);
      }
    };
    while (clock.get_time() < end_time) {
      clock.advance_to(std::min({links.get_next_due_time(), clock.get_next_expiry(), end_time}));
      links.deliver_packets(clock.get_time(), deliver_packet);
      clock.fire_due_timers();
    }
  }

  SimulatedProcess& get_destination(const PacketHeader& header) {
    if (header.direction == Direction::to_gateway) return fleet_.gateways[header.gateway];
    auto& processes = header.peer_role == Role::desktop ? fleet_.desktops : fleet_.clients;
    return processes[plan_.get_slice_index(header)];
  }

  void wait_for_endpoints(const std::deque<SimulatedGroup>& processes, Role role) {
    for (const SimulatedGroup& process : processes) {
      while (const std::optional<SessionId> session_id = process.find_open_session()) {
        if (get_scenario_time() > scenario_.duration + kWorkloadCloseTimeout) {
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
    LedgerContents contents;
    for (const MemoryArchive& archive : fleet_.archives) {
      for (const auto& [key, history] : archive.get_contents()) {
        for (const auto& [minute, entry] : history.get_entries()) contents[key].add_entry(entry);
      }
    }
    for (SimulatedGateway& gateway : fleet_.gateways) gateway.get_host().read_ledger(contents);
    return build_ledger_rows(contents);
  }

  template <typename Rows>
  void write_table(const Rows& rows) const {
    TableWriter<typename Rows::value_type> writer(run_directory_, "simulator");
    for (const auto& row : rows) writer.append_row(row);
  }

  const Scenario& scenario_;
  const SimulationOptions& options_;
  std::filesystem::path run_directory_;
  DomainPlan plan_;
  PacketExchange exchange_;
  VirtualClock control_clock_;  // Of the faults and the directory, which act on several domains between their steps.
  std::deque<SimulationContext> domains_;
  SimulatedFleet fleet_;
  FaultInjector injector_;
  ParallelLoop loop_;
};

}  // namespace

void simulate_scenario(const std::filesystem::path& scenario_path, const std::filesystem::path& run_directory,
                       const SimulationOptions& options) {
  std::ignore = load_scenario(scenario_path);  // An invalid scenario leaves no directory.
  const FileDescriptor lock = lock_run_directory(run_directory);
  const Scenario scenario = create_run_directory(scenario_path, run_directory, RunKind::simulated);
  raise_descriptor_limit();  // Each domain has its own table files.
  Simulation(scenario, run_directory, options).run_scenario();
  finish_run_directory(run_directory);
}

}  // namespace vuora
