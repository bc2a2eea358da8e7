#include "lab/runner/runner.h"

#include <fmt/core.h>

#include <future>
#include <iostream>

#include "core/base/error.h"
#include "gateway/admin/admin_client.h"
#include "lab/check/check.h"
#include "lab/check/shard.h"
#include "lab/direct/arrival_log.h"
#include "lab/direct/wire_tap.h"
#include "lab/process/memory_reserve.h"
#include "lab/records/placement_rows.h"
#include "lab/records/run_directory.h"
#include "lab/records/start_time.h"
#include "lab/runner/account_setup.h"
#include "lab/runner/cleanup_process.h"
#include "lab/runner/divided_check.h"
#include "lab/runner/fault_injector.h"
#include "lab/runner/file_transfer.h"
#include "lab/runner/gateway_files.h"
#include "lab/runner/host_load_monitor.h"
#include "lab/runner/lab_nodes.h"
#include "lab/runner/network_mode.h"
#include "lab/runner/run_results.h"
#include "lab/runner/service_supervisor.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

/// From the announcement of time 0 until time 0. The nodes create their sessions in it.
constexpr Duration kStartDelay = 300ms;
/// Gateways poll etcd once a second, and must know each other before sessions choose their standbys.
constexpr Duration kDirectorySettleDelay = 1'500ms;
/// Generous, because a gateway syncs its ledger as it stops, and a thousand may do so at once.
constexpr Duration kExitTimeout = 60s;
constexpr Duration kPollInterval = 20ms;
/// In a keyframe storm, a session takes this much at its gateway, and as much in its desktop, relay and client.
constexpr std::size_t kMemoryPerSession = 1'000'000;

/// What all hosts must agree on.
struct HostSettings {
  std::vector<std::string> checksums;  // Of the scenario, and of its traces and clips.
  std::vector<std::string> hosts;
  std::uint32_t core_count = 1;  // The first host's applies.
};

/// What the host with the external services tells the others.
struct SharedServices {
  std::vector<std::string> etcd_urls;
  std::string postgres_address;
  std::string password_file;  // Its content.
};

std::uint32_t count_hosts(const RunOptions& options) { return std::max<std::size_t>(options.hosts.size(), 1); }

SocketAddress get_coordination_address(const RunOptions& options) {
  if (options.host_index == 0) return get_shared_bind_address(options, options.coordination_port);
  return resolve_address(fmt::format("{}:{}", options.hosts.front(), options.coordination_port));
}

CoreAllocation allocate_host_cores(const RunOptions& options, const ClusterSettings& cluster) {
  std::vector<GatewayId> gateways;
  for (GatewayId gateway = 0; gateway < cluster.gateway_count; ++gateway) {
    if (get_gateway_host(gateway, count_hosts(options)) == options.host_index) gateways.push_back(gateway);
  }
  return allocate_cores(get_thread_affinity(), gateways, cluster.gateway_core_count);
}

/// One host's part of a run.
class Run {
 public:
  Run(const RunOptions& options, const Scenario& scenario, const ClusterKey& key, const CoreAllocation& cores)
      : options_(options),
        scenario_(scenario),
        cores_(cores),
        key_(key),
        directory_(fs::canonical(options.output_directory)),
        cleanup_(std::in_place, list_data_directories(directory_, scenario.cluster.gateway_count)),
        hosts_(options.host_index, get_host_count(), get_coordination_address(options), key),
        nodes_(directory_, fmt::format("runner-{}", options.host_index), cores) {
    fs::create_directories(directory_ / kNodesDirectoryName);
    fs::create_directories(directory_ / kLogsDirectoryName);
    write_key_file(get_key_path(directory_), {key});
  }

  void execute_phases() {
    create_plan();
    start_services();
    start_tap();
    start_nodes();
    configure_accounts(directory_, scenario_, plan_.run, hosts_);
    const MemoryReserve memory_reserve(options_.enable_prefault ? estimate_memory_growth() : 0);
    TableWriter<HostSettingsRow>(directory_, fmt::format("runner-{}", options_.host_index))
        .append_row({options_.host_index, plan_.run.relay.delivers_whole_bursts, memory_reserve.get_size()});
    hosts_.wait_for_hosts();
    if (!service_addresses_.etcd_urls.empty()) std::this_thread::sleep_for(kDirectorySettleDelay);
    const HostClockOffset start_offset = hosts_.measure_clock_offset();
    hosts_.wait_for_hosts();
    apply_events(hosts_.exchange_values(get_monotonic_time() + kStartDelay).front() + start_offset.offset);
    const HostClockOffset end_offset = stop_gateways();
    std::future<std::vector<LedgerEntry>> ledger_entries =
        std::async(std::launch::async, read_ledger_entries, directory_, scenario_.cluster.gateway_count,
                   get_host_count() == 1 || !services_.empty() ? service_addresses_.archive : "");
    stop_rig();
    collect_results(start_offset, end_offset, std::move(ledger_entries));
  }

 private:
  [[nodiscard]] std::uint32_t get_host_count() const { return count_hosts(options_); }

  /// The last host has the least other work, if it has no gateway.
  [[nodiscard]] bool is_service_host() const { return options_.host_index + 1 == get_host_count(); }

  void create_plan() {
    HostSettings local{.hosts = options_.hosts, .core_count = static_cast<std::uint32_t>(count_available_cores())};
    for (const auto& [path, checksum] : compute_manifest(directory_, kInputsDirectoryName)) {
      local.checksums.push_back(checksum);
    }
    const HostSettings first = hosts_.exchange_values(hosts_.is_first_host() ? local : HostSettings{}).front();
    const bool is_equal = first.checksums == local.checksums && first.hosts == local.hosts;
    const std::uint32_t host_index =
        std::ranges::max(hosts_.exchange_values<std::uint32_t>(is_equal ? 0 : options_.host_index));
    if (host_index > 0) {
      throw InputError(fmt::format(
          "host {}: the traces, the clips, the scenario and --hosts must be the same as on host 0", host_index));
    }
    plan_ = plan_addresses(
        scenario_, options_,
        compute_placement(scenario_, get_host_count(), first.core_count, choose_network_mode(scenario_, options_)),
        ports_, hosts_);
    if (plan_.run.relay.has_priority) nodes_.enable_priorities();
    write_run_plan(directory_, plan_.run);
    if (hosts_.is_first_host()) write_placement_tables(directory_, plan_.run);
  }

  void start_services() {
    if (scenario_.cluster.services != ServiceMode::external && get_host_count() == 1) {
      service_addresses_.archive = directory_ / kNodesDirectoryName / "archive.sqlite";
      return;
    }
    const fs::path password_file = directory_ / kNodesDirectoryName / "pgpass";
    SharedServices shared;
    if (is_service_host()) {
      fmt::print(stderr, "Starting etcd and PostgreSQL\n");
      const auto public_host = is_one_machine(options_) ? std::nullopt : std::optional(options_.hosts.back());
      for (const Service kind : kEnumValues<Service>)
        services_.try_emplace(kind, scenario_, kind, directory_, public_host, ports_);
      while (!check_processes()) std::this_thread::sleep_for(kPollInterval);
      const std::string_view url = services_.at(Service::archive).get_urls().front();
      const std::string_view address = url.substr(url.find('@') + 1);
      shared = {services_.at(Service::directory).get_urls(), std::string(address.substr(0, address.find('/'))),
                read_file(password_file)};
    }
    shared = hosts_.exchange_values(shared).back();
    if (!is_service_host()) write_file_atomically(password_file, shared.password_file);
    service_addresses_ = {format_postgres_url(shared.postgres_address, password_file), shared.etcd_urls};
  }

  void start_tap() {
    WireTap::Config config{directory_, options_.host_index, scenario_.sessions.size()};
    for (GatewayId gateway = 0; gateway < scenario_.cluster.gateway_count; ++gateway) {
      const GatewayRoute& route = plan_.run.relay.gateways[gateway];
      if (route.host_index == options_.host_index)
        config.gateways_by_port[route.ports[Role::client].gateway_address.port] = gateway;
    }
    if (plan_.run.is_tapped && !config.gateways_by_port.empty()) tap_.emplace(std::move(config));
  }

  [[nodiscard]] std::vector<NodeId> list_local_nodes() const {
    std::vector<NodeId> ids;
    if (plan_.run.has_relay()) ids.push_back({ProcessRole::relay, options_.host_index});
    for (GatewayId gateway = 0; gateway < scenario_.cluster.gateway_count; ++gateway) {
      if (plan_.run.relay.gateways[gateway].host_index != options_.host_index) continue;
      ids.push_back({ProcessRole::gateway, gateway});
    }
    for (std::uint32_t index = 0; index < plan_.run.endpoint_processes.size(); ++index) {
      if (plan_.run.endpoint_processes[index].host_index != options_.host_index) continue;
      ids.insert(ids.end(), {{ProcessRole::desktop, index}, {ProcessRole::client, index}});
    }
    return ids;
  }

  [[nodiscard]] std::size_t estimate_memory_growth() const {
    const RelayConfig& relay = plan_.run.relay;
    const std::size_t gateway_count = std::ranges::count(relay.gateways, relay.host_index, &GatewayRoute::host_index);
    const std::size_t served_count = relay.session_hosts.size() * gateway_count / relay.gateways.size();
    return kMemoryPerSession * (served_count + std::ranges::count(relay.session_hosts, relay.host_index));
  }

  void start_nodes() {
    const std::vector<NodeId> ids = list_local_nodes();
    fmt::print(stderr, "Starting {} processes; logs are in {}\n", ids.size(),
               (directory_ / kLogsDirectoryName).string());
    for (const NodeId id : ids) {
      if (id.role == ProcessRole::gateway) {
        const ScopedAffinity affinity(cores_.gateway_cores.at(id.index));  // It decides the default thread count.
        write_gateway_config(directory_, scenario_.cluster, plan_, service_addresses_, id.index);
      }
      nodes_.start_node(id);
    }
    for (const NodeId id : ids) nodes_.wait_until_ready(id, [&] { return is_node_ready(id); });
  }

  [[nodiscard]] bool is_node_ready(NodeId id) const {
    if (id.role != ProcessRole::gateway) return fs::exists(get_node_path(directory_, id, kReadyFileExtension));
    return is_gateway_ready(format_address(plan_.control_addresses[id.index].admin_bind_address));
  }

  /// Returns whether every service is running or has failed. A failure throws, until tolerate_failures.
  bool check_processes() {
    nodes_.reap_nodes();
    try {
      return std::ranges::all_of(services_, [](auto& entry) { return entry.second.check_service(); });
    } catch (const std::runtime_error& error) {
      if (!record_failure_) throw;
      record_failure_({ProcessRole::service, 0}, options_.host_index, error.what());
      services_.clear();
      return true;
    }
  }

  /// A run on several hosts takes too long to repeat for the records of the remaining processes.
  void tolerate_failures(Timestamp start_time) {
    record_failure_ = [this, start_time](NodeId id, std::uint32_t host_index, const std::string& description) {
      fmt::print(stderr, "The run continues after a failure: {}\n", description);
      TableWriter<ProcessFailureRow>(directory_, format_node_name(id))
          .append_row({id.role, id.index, host_index, get_monotonic_time() - start_time});
    };
    nodes_.set_failure_handler(
        [this](NodeId id, const std::string& description) { record_failure_(id, options_.host_index, description); });
    hosts_.tolerate_losses([this](std::uint32_t host_index, const std::string& description) {
      record_failure_({ProcessRole::runner, host_index}, host_index, description);
    });
  }

  void apply_events(Timestamp start_time) {
    publish_start_time(directory_, start_time);
    if (tap_) tap_->start_recording(start_time);
    if (get_host_count() > 1) tolerate_failures(start_time);
    ProcessFaultInjector injector(scenario_, plan_.run, nodes_, directory_, start_time);
    HostLoadMonitor load_monitor(directory_, options_.host_index, get_monotonic_time() - start_time);
    const bool is_terminal = ::isatty(STDERR_FILENO) == 1;
    Duration progress_time{};
    while (true) {
      check_processes();
      const Timestamp next_step_time = injector.apply_due_steps();
      const Timestamp now = get_monotonic_time();
      load_monitor.sample_load(now - start_time);
      if (next_step_time == kNever && now >= start_time + scenario_.duration) break;
      if (now >= start_time + progress_time) {
        fmt::print(stderr, "Running: {:g} of {:g} s{}", to_seconds(progress_time), to_seconds(scenario_.duration),
                   is_terminal ? '\r' : '\n');
        progress_time += is_terminal ? 1s : 5s;
      }
      std::this_thread::sleep_until(std::min(next_step_time, now + kPollInterval));
    }
  }

  /// The sessions end first, so that every ledger record closes. Returns this host's clock offset, which is measured
  /// while the gateways upload their ledgers.
  HostClockOffset stop_gateways() {
    fmt::print(stderr, "Stopping the nodes\n");
    for (const ProcessRole role : {ProcessRole::desktop, ProcessRole::client}) {
      wait_for_nodes(role, [this](NodeId id) { return fs::exists(get_node_path(directory_, id, kDoneFileExtension)); });
    }
    hosts_.wait_for_hosts();
    if (get_host_count() > 1) fmt::print(stderr, "Stopping the gateways\n");
    for (const NodeId id : nodes_.get_running_nodes(ProcessRole::gateway)) {
      for (const int signal_number : {SIGTERM, SIGINT}) nodes_.stop_node(id, signal_number);  // Two skip the drain.
    }
    const HostClockOffset offset = hosts_.measure_clock_offset();
    wait_for_exits(ProcessRole::gateway);
    cleanup_.reset();
    hosts_.wait_for_hosts();
    fmt::print(stderr, "Reading the ledger and the records\n");
    return offset;
  }

  /// Call after every host's gateways have stopped, so that the rig counts every datagram.
  void stop_rig() {
    for (const ProcessRole role : {ProcessRole::relay, ProcessRole::desktop, ProcessRole::client}) {
      for (const NodeId id : nodes_.get_running_nodes(role)) nodes_.stop_node(id, SIGTERM);
      wait_for_exits(role);
    }
    if (tap_) tap_->stop_recording();
    tap_.reset();
  }

  void wait_for_exits(ProcessRole role) {
    wait_for_nodes(role, [](NodeId /*id*/) { return false; });
  }

  /// Waits until each node of `role` has exited or is done.
  void wait_for_nodes(ProcessRole role, const std::function<bool(NodeId)>& is_done) {
    const Timestamp deadline = get_monotonic_time() + kExitTimeout;
    for (;; std::this_thread::sleep_for(kPollInterval)) {
      const bool are_services_running = check_processes();
      std::vector<NodeId> ids = nodes_.get_running_nodes(role);
      std::erase_if(ids, is_done);
      if (ids.empty() && are_services_running) return;
      if (get_monotonic_time() < deadline) continue;
      for (const NodeId id : ids) {
        fmt::print(stderr, "{} did not stop within {} s\n", format_node_name(id), to_seconds(kExitTimeout));
        nodes_.abort_node(id);
      }
    }
  }

  void collect_results(HostClockOffset start_offset, HostClockOffset end_offset,
                       std::future<std::vector<LedgerEntry>> ledger_entries) {
    const std::vector<HostClockOffset> start_offsets = hosts_.gather_values(start_offset);
    const std::vector<HostClockOffset> end_offsets = hosts_.gather_values(end_offset);
    const auto write_ledger = [&] {
      write_ledger_table(hosts_, directory_, ledger_entries.get());
      services_.clear();
    };
    const CheckMode mode = choose_check_mode(hosts_, options_, scenario_, directory_);
    if (mode == CheckMode::divided) {
      run_divided_check(hosts_, options_, scenario_, directory_, key_, ports_, plan_.run.is_tapped, write_ledger);
    } else {
      write_ledger();
      if (get_host_count() > 1) fmt::print(stderr, "Gathering the tables and logs on host 0\n");
      gather_run_files(hosts_, directory_, mode);
    }
    if (!hosts_.is_first_host()) return;
    if (get_host_count() > 1) report_clock_error(directory_, start_offsets, end_offsets);
    if (plan_.run.is_tapped && mode == CheckMode::gathered) record_host_network_losses(directory_);
  }

  const RunOptions& options_;
  const Scenario& scenario_;
  const CoreAllocation& cores_;
  const ClusterKey& key_;
  fs::path directory_;
  std::optional<CleanupProcess> cleanup_;
  HostGroup hosts_;
  PortAllocator ports_;
  AddressPlan plan_;
  std::map<Service, ServiceSupervisor> services_;
  ServiceAddresses service_addresses_;
  std::optional<WireTap> tap_;
  std::function<void(NodeId, std::uint32_t, const std::string&)> record_failure_;
  NodeSet nodes_;
};

void validate_hosts(const RunOptions& options) {
  if (options.host_index > 0 && options.host_index >= options.hosts.size()) {
    throw InputError(fmt::format("--host-index must be under the number of --hosts, {}, got {}", options.hosts.size(),
                                 options.host_index));
  }
  const Scenario scenario = load_scenario(options.scenario_path);
  std::ignore = choose_network_mode(scenario, options);
  if (options.check_mode == CheckMode::divided && !can_divide_check(scenario))
    throw InputError("--check divided needs a scenario without sessions_per_link and cross_traffic_flows");
}

}  // namespace

int run_scenario(const RunOptions& options) {
  validate_hosts(options);
  const CoreAllocation cores = allocate_host_cores(options, load_scenario(options.scenario_path).cluster);
  const ClusterKey key = options.key_file.empty() ? generate_cluster_key(1) : read_key_file(options.key_file).front();
  const FileDescriptor lock = lock_run_directory(options.output_directory);
  const Scenario scenario = create_run_directory(options.scenario_path, options.output_directory, RunKind::real);
  raise_descriptor_limit();
  {
    const ScopedAffinity affinity(cores.rig_cores);
    Run(options, scenario, key, cores).execute_phases();
  }
  if (options.host_index > 0) return 0;
  finish_run_directory(options.output_directory);
  return check_run(options.output_directory, std::cout).exit_code;
}

}  // namespace vuora
