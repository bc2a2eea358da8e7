#pragma once

#include "gateway/admin/fleet.h"
#include "gateway/admin/peer_channel.h"
#include "gateway/directory/load_table.h"
#include "platform/io/periodic_task.h"

namespace vuora {

/// Spreads each gateway's zone and load through the fleet. A gateway exchanges the changes of its LoadTable with three
/// random peers, so its cost at rest is the same in any fleet. See journal/load-gossip.md. Thread-safe.
class LoadGossip {
 public:
  /// Both callbacks run on the thread of this class. `publish_entries` is called after loads have changed.
  LoadGossip(const Fleet& fleet, const PolicyStore& policy, std::function<GatewayLoad()> read_load,
             std::function<void()> publish_entries);

  [[nodiscard]] LoadChanges handle_exchange(const LoadExchange& exchange);
  /// Returns the fleet's members with their zones and loads.
  [[nodiscard]] std::vector<FleetEntry> list_entries();

 private:
  struct Neighbor {
    FleetMember member;
    LoadCursor sent_cursor;      // In the local table.
    LoadCursor received_cursor;  // In the neighbor's table.
    Timestamp exchange_time = Timestamp::min();
  };

  Duration run_round();
  void update_local_load(Timestamp now);
  void select_neighbors(Timestamp now);
  void exchange_changes(Neighbor& neighbor);
  [[nodiscard]] std::uint64_t get_sequence();

  const Fleet& fleet_;
  const PolicyStore& policy_;
  std::function<GatewayLoad()> read_load_;
  std::function<void()> publish_entries_;
  std::mutex table_mutex_;
  LoadTable table_;
  std::vector<Neighbor> neighbors_;
  std::map<GatewayId, Timestamp> retry_times_;  // Of the peers that have failed.
  Timestamp next_selection_time_;
  Timestamp next_exchange_time_;
  Timestamp next_report_time_;
  Timestamp next_publication_time_;
  std::uint64_t published_sequence_ = 0;
  PeriodicTask task_;
};

}  // namespace vuora
