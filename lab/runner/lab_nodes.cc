#include "lab/runner/lab_nodes.h"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "core/base/error.h"
#include "core/session/endpoint/common/record_store.h"
#include "endpoint/endpoint_loop.h"
#include "lab/direct/direct_network.h"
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

/// Thousands of state files cost page faults and disk writes, and only a restart reads them.
bool needs_state_files(const Scenario& scenario, const RunPlan& plan, const EndpointProcessPlan& process) {
  return plan.has_relay() || std::ranges::any_of(scenario.events, [&](const Event& event) {
           return event.group_index == process.group_index &&
                  (event.action == Action::restart_clients || event.action == Action::restart_desktops);
         });
}

std::shared_ptr<std::uint8_t> allocate_record_region(SessionId /*session_id*/) {
  const auto bytes = std::make_shared<ByteVector>(RecordStore::kRegionSize);
  return {bytes, bytes->data()};
}

DirectConfig create_direct_config(const EndpointNodeOptions& options, const RunPlan& plan, NodeId node) {
  DirectConfig config{.role = options.role,
                      .process_index = options.process_index,
                      .run_directory = options.run_directory,
                      .part_name = format_node_name(node),
                      .process_count = static_cast<std::size_t>(std::ranges::count(
                          plan.endpoint_processes, plan.relay.host_index, &EndpointProcessPlan::host_index)),
                      .enable_gro = plan.relay.enable_gro,
                      .is_loopback = plan.is_loopback,
                      .is_tapped = plan.is_tapped,
                      .handle_finish = [path = get_node_path(options.run_directory, node, kDoneFileExtension)] {
                        write_text_file(path, "");
                      }};
  for (const GatewayAddresses& gateway : plan.gateways) {
    const std::string& address = options.role == Role::client ? gateway.client_address : gateway.desktop_address;
    config.routes.push_back(
        {address, resolve_address(address), plan.relay.gateways[gateway.gateway_id].ports[options.role].is_modelled});
  }
  return config;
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
  Relay relay(scenario, config, run_directory);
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
  const EndpointProcessPlan& process = plan.endpoint_processes[options.process_index];
  TableWriter<RigDelayRow> delay_table(options.run_directory, format_node_name(node));
  std::unique_ptr<Workload> workload;  // This and the next outlive the loop's endpoints.
  std::optional<DirectNetwork> network;
  EndpointLoop loop;

  DirectConfig direct_config = create_direct_config(options, plan, node);
  const Timestamp start_time = wait_for_start_time(options.run_directory, node);
  direct_config.start_time = start_time;
  if (!plan.has_relay()) network.emplace(scenario, std::move(direct_config), loop);
  workload = create_workload(
      scenario,
      {.role = options.role,
       .process_index = options.process_index,
       .restart_count = options.restart_count,
       .run_directory = options.run_directory,
       .start_time = start_time,
       .start_wall_time = get_wall_time() + (start_time - get_monotonic_time()),
       .cluster_key = read_key_file(get_key_path(options.run_directory)).front(),
       .gateways = plan.gateways,
       .get_record_region = needs_state_files(scenario, plan, process) ? nullptr : allocate_record_region},
      loop.get_pool());

  for (const SessionId session_id : process.session_ids) {
    const SessionPlan& session = scenario.sessions[session_id];
    const auto create_endpoint = [&](EndpointIo& io, Timestamp now) {
      return workload->create_endpoint(session, io, now);
    };
    if (network) {
      network->add_endpoint(create_endpoint);
    } else {
      loop.add_endpoint(create_endpoint,
                        {.receive_buffer_bytes = scenario.groups[session.group_index].receive_buffer_bytes});
    }
  }
  loop.set_lateness_handler(kMinRigDelay, [&](Duration lateness, Timestamp now) {
    delay_table.append_row({node.role, node.index, now - start_time, lateness});
  });
  loop.set_wake_interval(process.wake_interval);
  loop.close_on_signals();
  loop.run_until_closed();
}

}  // namespace vuora
