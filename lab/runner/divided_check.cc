#include "lab/runner/divided_check.h"

#include <fmt/core.h>

#include <boost/scope_exit.hpp>
#include <future>
#include <numeric>

#include "lab/check/parallel.h"
#include "lab/check/shard_plan.h"
#include "lab/check/stored_analysis.h"
#include "lab/direct/arrival_log.h"
#include "lab/runner/address_plan.h"
#include "lab/runner/file_transfer.h"
#include "lab/runner/host_connection.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

/// One host receives this much in 5 s at 1 Gbps, and checks it in as long.
constexpr std::uint64_t kMaxGatheredSize = 600'000'000;

constexpr std::size_t kParallelDialCount = 8;

/// Rows of one part. One with no rows ends a host's records.
struct RowBatch {
  std::string table_name;
  std::string part_name;
  std::size_t row_size = 0;
  ByteView rows;
};

/// One connection from every host to every shard, each used in that direction only.
class ShardMesh {
 public:
  /// The shards are the first `shard_count` of `live_hosts`.
  ShardMesh(HostGroup& hosts, const RunOptions& options, std::span<const std::size_t> live_hosts,
            std::size_t shard_count, const ClusterKey& key, PortAllocator& ports)
      : rank_(std::ranges::find(live_hosts, options.host_index) - live_hosts.begin()) {
    const SocketAddress address = get_shared_bind_address(options, ports.allocate_address().port);
    std::future<std::vector<TlsConnection>> accepted;
    if (rank_ < shard_count)
      accepted = std::async(std::launch::async, [&] { return accept_hosts(address, key, 0, live_hosts.size()); });
    const std::vector<std::uint16_t> shard_ports = hosts.exchange_values(address.port);
    std::vector<TlsConnection> connections(shard_count);
    std::atomic<std::size_t> dial_count = 0;
    const std::function<void()> dial_shards = [&] {
      for (std::size_t count = dial_count++; count < shard_count; count = dial_count++) {
        const std::size_t index = (rank_ + count) % shard_count;  // So that the hosts do not all dial the same one.
        const std::size_t host = live_hosts[index];
        connections[index] =
            connect_host(resolve_address(fmt::format("{}:{}", options.hosts[host], shard_ports[host])), key, rank_);
      }
    };
    run_in_parallel(std::vector(kParallelDialCount, dial_shards));
    for (TlsConnection& connection : connections)
      outputs_.emplace_back(std::move(connection), live_hosts[outputs_.size()]);
    if (!accepted.valid()) return;
    for (TlsConnection& connection : accepted.get())
      inputs_.emplace_back(std::move(connection), live_hosts[inputs_.size()]);
  }

  /// Returns this host's index among the live ones, which is that of its shard if it has one.
  [[nodiscard]] std::size_t get_rank() const { return rank_; }

  /// `write_ledger` runs meanwhile, and its table goes last.
  void transfer_tables(const ShardPlan& plan, const std::filesystem::path& run_directory,
                       const std::filesystem::path& shard_directory, const std::function<void()>& write_ledger) {
    const auto send_rows = [&](std::size_t index, TableLayout layout, const std::string& part_name, ByteView rows) {
      outputs_[index].send_message(RowBatch{std::string(layout.name), part_name, layout.row_size, rows});
    };
    std::vector<std::function<void()>> tasks{[&] {
      run_in_parallel({write_ledger, [&] { plan.route_tables(run_directory, send_rows); }});
      plan.route_ledger(run_directory, send_rows);
      for (HostChannel& output : outputs_) output.send_message(RowBatch{});
    }};
    for (HostChannel& input : inputs_) {
      tasks.emplace_back([&] {
        for (auto batch = input.receive_message<RowBatch>(); !batch.rows.empty();
             batch = input.receive_message<RowBatch>()) {
          append_part_rows(shard_directory, {batch.table_name, batch.row_size}, batch.part_name, batch.rows);
        }
      });
    }
    run_in_parallel(tasks);
  }

  /// See Shard::Exchange.
  std::vector<ByteVector> exchange_bytes(const ByteVector& bytes, Recipients recipients) {
    const std::size_t recipient_count = recipients == Recipients::all_shards ? outputs_.size() : 1;
    std::vector<ByteVector> parts(rank_ < recipient_count ? outputs_.size() : 0);
    std::vector<std::function<void()>> tasks{[&] {
      for (std::size_t count = 0; count < recipient_count; ++count)
        outputs_[(rank_ + count) % recipient_count].send_message(bytes);
    }};
    for (std::size_t index = 0; index < parts.size(); ++index) {
      tasks.emplace_back([&, index] { parts[index] = inputs_[index].receive_message<ByteVector>(); });
    }
    run_in_parallel(tasks);
    return parts;
  }

 private:
  std::size_t rank_;
  std::deque<HostChannel> outputs_;  // By shard.
  std::deque<HostChannel> inputs_;   // By host. Empty unless this host is a shard.
};

}  // namespace

CheckMode choose_check_mode(HostGroup& hosts, const RunOptions& options, const Scenario& scenario,
                            const std::filesystem::path& run_directory) {
  if (options.hosts.size() < 2 || !can_divide_check(scenario)) return CheckMode::gathered;
  std::uint64_t size = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(run_directory / kTablesDirectoryName)) {
    if (entry.path().extension() == ".rows") size += entry.file_size();
  }
  const std::vector<std::uint64_t> sizes = hosts.gather_values(size);
  const bool is_large = std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0}) > kMaxGatheredSize;
  return hosts.broadcast_value(options.check_mode.value_or(is_large ? CheckMode::divided : CheckMode::gathered));
}

void run_divided_check(HostGroup& hosts, const RunOptions& options, const Scenario& scenario,
                       const std::filesystem::path& run_directory, const ClusterKey& key, PortAllocator& ports,
                       bool is_tapped, const std::function<void()>& write_ledger) {
  const std::vector<std::size_t> live_hosts = hosts.list_live_hosts();
  const std::size_t shard_count = std::min<std::size_t>(live_hosts.size(), scenario.cluster.gateway_count);
  std::vector<SendCount> counts;
  for (const std::vector<SendCount>& host_counts : hosts.exchange_values(count_sends(run_directory, scenario))) {
    counts.insert(counts.end(), host_counts.begin(), host_counts.end());
  }
  const ShardPlan plan(scenario, shard_count, counts);
  const std::filesystem::path shard_directory = run_directory / kNodesDirectoryName / "shard";
  BOOST_SCOPE_EXIT_ALL(&) {
    std::error_code ignored_error;
    std::filesystem::remove_all(shard_directory, ignored_error);
  };
  ShardMesh mesh(hosts, options, live_hosts, shard_count, key, ports);
  fmt::print(stderr, "Sending the records to the hosts that check them\n");
  mesh.transfer_tables(plan, run_directory, shard_directory, write_ledger);
  const auto check_shard = [&] {
    if (mesh.get_rank() >= shard_count) return;
    fmt::print(stderr, "Checking this host's gateways and their sessions\n");
    if (is_tapped) record_host_network_losses(shard_directory);
    const RunAnalysis analysis = analyze_run(RunRecords(
        run_directory, {mesh.get_rank(), shard_count, shard_directory, plan.list_session_scopes(mesh.get_rank()),
                        std::bind_front(&ShardMesh::exchange_bytes, &mesh)}));
    if (hosts.is_first_host()) store_analysis(run_directory, analysis);
  };
  run_in_parallel({check_shard, [&] { gather_run_files(hosts, run_directory, CheckMode::divided); }});
  hosts.wait_for_hosts();  // Closing a connection could discard what its shard has not read.
}

}  // namespace vuora
