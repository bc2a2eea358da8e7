#pragma once

#include <functional>
#include <map>

#include "core/protocol/gateway_load.h"

namespace vuora {

/// What one gateway has said about itself, with an even `version`, of which the higher is newer. A gateway that cannot
/// reach it withdraws the load, with the next version.
struct LoadReport {
  GatewayId gateway_id = 0;
  std::uint64_t version = 0;
  std::string zone;
  std::optional<GatewayLoad> load;

  bool operator==(const LoadReport&) const = default;
};

/// A position in the changes of one LoadTable.
struct LoadCursor {
  std::uint64_t table_id = 0;
  std::uint64_t sequence = 0;
};

struct LoadChanges {
  std::vector<LoadReport> reports;
  LoadCursor end_cursor;
};

/// The peer merges `reports`, and replies with its changes after `cursor`.
struct LoadExchange {
  std::vector<LoadReport> reports;
  LoadCursor cursor;
};

/// The newest report of each gateway, with the order in which they arrived, so that an exchange carries only changes.
/// Sans-I/O and not thread-safe.
class LoadTable {
 public:
  /// `table_id` is random, and not 0.
  LoadTable(std::uint64_t table_id, GatewayId local_id, std::string local_zone, GatewayLoad local_load);

  void set_local_load(GatewayLoad load);
  void withdraw_load(GatewayId gateway_id);
  /// A newer report about the local gateway, such as a withdrawal or one of its previous run, makes the local report
  /// newer still.
  void merge_reports(std::span<const LoadReport> reports);
  /// Returns every report if `cursor` is another table's.
  [[nodiscard]] LoadChanges list_changes(LoadCursor cursor) const;
  void erase_reports(const std::function<bool(GatewayId)>& is_obsolete);

  [[nodiscard]] const LoadReport* find_report(GatewayId gateway_id) const;
  /// Returns the next id after the local one, cyclically, that has a load and satisfies `is_member`.
  [[nodiscard]] std::optional<GatewayId> find_successor(const std::function<bool(GatewayId)>& is_member) const;
  [[nodiscard]] const LoadReport& get_local_report() const { return entries_.at(local_id_).report; }
  [[nodiscard]] std::size_t get_report_count() const { return entries_.size(); }
  [[nodiscard]] LoadCursor get_end_cursor() const { return end_cursor_; }

 private:
  struct Entry {
    LoadReport report;
    std::uint64_t sequence = 0;
  };

  void store_report(LoadReport report);

  GatewayId local_id_;
  LoadCursor end_cursor_;
  std::map<GatewayId, Entry> entries_;
  std::map<std::uint64_t, GatewayId> ids_by_sequence_;
};

}  // namespace vuora
