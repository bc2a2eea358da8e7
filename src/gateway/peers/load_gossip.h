#pragma once

#include "gateway/directory/load_table.h"
#include "gateway/peers/fleet.h"
#include "gateway/peers/peer_channel.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Spreads each gateway's zone and load through the fleet. A gateway exchanges the changes of its LoadTable with three
/// neighbors, so its cost at rest is the same in any fleet, and withdraws the load of one that fails. Two are random.
/// The first is its successor by id, so that every gateway is watched. See journal/load-gossip.md. Thread-safe.
class LoadGossip {
 public:
  /// Both callbacks run on another thread. `publish_entries` is called after loads have changed.
  LoadGossip(const Fleet& fleet, const PolicyStore& policy, std::function<GatewayLoad()> read_load,
             std::function<void(LoadGossip&)> publish_entries);

  [[nodiscard]] LoadChanges handle_exchange(const LoadExchange& exchange);
  /// Returns the fleet's members with their zones and loads.
  [[nodiscard]] std::vector<FleetEntry> list_entries();

 private:
  /// Each has a task, so that a silent one delays no other.
  struct Neighbor {
    std::optional<FleetMember> member;
    Timestamp replacement_time;
    LoadCursor sent_cursor;      // In the local table.
    LoadCursor received_cursor;  // In the neighbor's table.
    std::optional<PeriodicTask> task;
  };

  Duration run_round();
  void update_local_load(Timestamp now);
  [[nodiscard]] std::optional<FleetMember> select_member(Neighbor& neighbor);
  Duration exchange_changes(Neighbor& neighbor);

  const Fleet& fleet_;
  const PolicyStore& policy_;
  std::function<GatewayLoad()> read_load_;
  std::function<void(LoadGossip&)> publish_entries_;
  std::mutex table_mutex_;
  LoadTable table_;
  Timestamp next_report_time_;
  Timestamp next_publication_time_;
  std::uint64_t sent_sequence_ = 0;
  std::uint64_t published_sequence_ = 0;
  std::array<Neighbor, 3> neighbors_;
  std::optional<PeriodicTask> task_;
};

}  // namespace vuora
