#pragma once

// PolicyNodes on a virtual clock, with a simulated network, database and disks.

#include <memory>
#include <random>

#include "core/policy/policy_node.h"

namespace vuora {

/// The contract of PolicyDatabase.
struct SimulatedDatabase {
  DatabaseState state;
  std::vector<LogUpdate> rows;
  bool is_original = false;

  [[nodiscard]] DatabaseReply handle_request(const DatabaseRequest& request, std::uint64_t next_id);
};

struct SimulatedDisk {
  std::vector<LogUpdate> records;
  DiskState state;
};

class SimulatedPolicyFleet;

struct SimulatedHost {
  class Process;

  [[nodiscard]] bool is_running() const { return process != nullptr; }
  [[nodiscard]] PolicyNode& get_node() const;
  [[nodiscard]] const PolicyTable& get_table() const;

  std::shared_ptr<Process> process;
  SimulatedDisk disk;
  std::optional<DiskState> mark;  // See HostMark.
  Duration wall_offset{};
  Duration disk_delay = 2ms;
  Timestamp pause_end_time;
  bool reaches_database = true;
  std::set<GatewayId> unreachable_ids;  // What it sends to these is lost.
  std::size_t peer_call_count = 0;      // Sent and received.
  std::size_t database_call_count = 0;
  bool keeps_connection = false;
};

/// Faults of the environment that break an assumption of the log, to show that the checks can fail.
enum class PlantedBug : std::uint8_t { none, disk_is_not_synced, restored_disk_is_trusted, restore_keeps_database_id };

class SimulatedPolicyFleet {
 public:
  SimulatedPolicyFleet(std::size_t host_count, std::uint64_t seed, PlantedBug bug = PlantedBug::none);

  void start_process(GatewayId gateway_id);
  void kill_process(GatewayId gateway_id) { hosts[gateway_id].process.reset(); }
  void restore_database(const SimulatedDatabase& backup);

  /// Runs `action` after `delay`.
  void schedule_event(Duration delay, std::function<void()> action);
  void run_for(Duration duration);

  [[nodiscard]] bool is_serving(GatewayId gateway_id) const;
  [[nodiscard]] Timestamp get_time() const { return now_; }
  [[nodiscard]] WallTime get_wall_time(GatewayId gateway_id) const;
  [[nodiscard]] std::uint64_t draw_number(std::uint64_t count) { return generator_() % count; }
  [[nodiscard]] Duration draw_duration(Duration maximum) { return Duration{draw_number(maximum.count())}; }

  std::vector<SimulatedHost> hosts;
  SimulatedDatabase database;
  bool is_database_running = true;
  /// One message in this many takes seconds. 0 disables that.
  std::uint64_t delayed_message_period = 0;
  /// Runs after each event of a process.
  std::function<void(GatewayId)> check_host = [](GatewayId) {};

 private:
  friend class SimulatedHost::Process;

  [[nodiscard]] Duration draw_network_delay();

  PlantedBug bug_;
  std::mt19937_64 generator_;
  Timestamp now_{1h};
  std::multimap<Timestamp, std::function<void()>> events_;
};

}  // namespace vuora
