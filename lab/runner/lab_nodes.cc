#include "lab/runner/lab_nodes.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "core/base/error.h"
#include "endpoint/endpoint_loop.h"
#include "lab/records/run_directory.h"
#include "lab/records/start_time.h"
#include "lab/records/table_writer.h"
#include "lab/relay/relay.h"
#include "lab/workload/workload.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/key_file.h"
#include "platform/io/process_settings.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

constexpr Duration kStartPollInterval = 10ms;

Timestamp wait_for_start_time(const std::filesystem::path& run_directory, NodeId node) {
  write_text_file(get_node_path(run_directory, node, kReadyFileExtension), "");
  while (true) {
    if (const std::optional<Timestamp> start_time = read_start_time(run_directory)) return *start_time;
    std::this_thread::sleep_for(kStartPollInterval);
  }
}

/// With several hosts, maps each advertised address to the local one that leads to the same gateway.
std::map<std::string, std::string> build_address_overrides(const RunPlan& plan, Role role) {
  std::map<std::string, std::string> overrides;
  for (const GatewayAddresses& gateway : plan.gateways) {
    const PortRoute& port = plan.relay.gateways[gateway.gateway_id].ports[role];
    const std::string local_address = format_address(port.relay_address.value_or(port.gateway_address));
    const std::string& advertised_address = role == Role::client ? gateway.client_address : gateway.desktop_address;
    if (advertised_address != local_address) overrides[advertised_address] = local_address;
  }
  return overrides;
}

}  // namespace

void run_relay_node(const std::filesystem::path& run_directory) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  raise_descriptor_limit();

  const Scenario scenario = load_run_scenario(run_directory);
  const RelayConfig config = read_run_plan(run_directory).relay;
  Relay relay(scenario, config, read_key_file(get_key_path(run_directory)).front(), run_directory);
  relay.start_threads(wait_for_start_time(run_directory, {ProcessRole::relay, config.host_index}));
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
}

void run_endpoint_node(const EndpointNodeOptions& options) {
  raise_descriptor_limit();
  const Scenario scenario = load_run_scenario(options.run_directory);
  const RunPlan plan = read_run_plan(options.run_directory);
  if (options.process_index >= plan.endpoint_processes.size()) {
    throw InputError(
        fmt::format("--index must be under {}, got {}", plan.endpoint_processes.size(), options.process_index));
  }
  const NodeId node{options.role == Role::client ? ProcessRole::client : ProcessRole::desktop, options.process_index};
  TableWriter<RigDelayRow> delay_table(options.run_directory, format_node_name(node));
  std::unique_ptr<Workload> workload;  // Outlives the loop's endpoints.
  EndpointLoop loop;

  const Timestamp start_time = wait_for_start_time(options.run_directory, node);
  workload = create_workload(scenario,
                             {.role = options.role,
                              .process_index = options.process_index,
                              .restart_count = options.restart_count,
                              .run_directory = options.run_directory,
                              .start_time = start_time,
                              .start_wall_time = get_wall_time() + (start_time - get_monotonic_time()),
                              .cluster_key = read_key_file(get_key_path(options.run_directory)).front(),
                              .gateways = plan.gateways},
                             loop.get_pool());
  const EndpointProcessPlan& process = plan.endpoint_processes[options.process_index];
  ConnectionOptions link_options{.address_overrides = build_address_overrides(plan, options.role)};
  for (const SessionId session_id : process.session_ids) {
    const SessionPlan& session = scenario.sessions[session_id];
    link_options.receive_buffer_bytes = scenario.groups[session.group_index].receive_buffer_bytes;
    loop.add_endpoint([&](EndpointIo& io, Timestamp now) { return workload->create_endpoint(session, io, now); },
                      link_options);
  }
  loop.set_lateness_handler(kMinRigDelay, [&](Duration lateness, Timestamp now) {
    delay_table.append_row({node.role, node.index, now - start_time, lateness});
  });
  loop.set_wake_interval(process.wake_interval);
  loop.close_on_signals();
  loop.run_until_closed();
}

}  // namespace vuora
