#include "lab/check/shard_plan.h"

#include <boost/mp11/algorithm.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/check/rig_health.h"
#include "lab/check/session_table.h"
#include "lab/records/connection_rows.h"

namespace vuora {
namespace {

/// Every shard gets all of the other tables.
using DividedRows = boost::mp11::mp_list<CapturedRow, OutcomeRow, SendRow, WireRow, ArrivalRow, RelayDropRow,
                                         MessageRow, ChannelRow, UplinkRow, ObserverGrantRow>;
using RoutedRows = boost::mp11::mp_push_back<DividedRows, RigDelayRow, TunnelUseRow, ConnectionRow, StateRow>;

constexpr std::size_t kRoutedBatchSize = 128'000;

template <typename Rows>
bool has_table(std::string_view table_name) {
  bool is_found = false;
  boost::mp11::mp_for_each<Rows>([&]<typename Row>(const Row& /*row*/) { is_found |= Row::kTableName == table_name; });
  return is_found;
}

}  // namespace

std::vector<SendCount> count_sends(const std::filesystem::path& run_directory, const Scenario& scenario) {
  boost::unordered_flat_map<std::pair<SessionId, GatewayId>, std::uint64_t> row_counts;
  visit_table<SendRow>(run_directory, [&](const SendRow& row) {
    validate_row(row, scenario);
    ++row_counts[{row.session_id, row.gateway}];
  });
  std::vector<SendCount> counts;
  counts.reserve(row_counts.size());
  for (const auto& [key, row_count] : row_counts) counts.push_back({key.first, key.second, row_count});
  return counts;
}

bool is_divided_table(std::string_view table_name) { return has_table<DividedRows>(table_name); }

ShardPlan::ShardPlan(const Scenario& scenario, std::size_t shard_count, std::span<const SendCount> counts)
    : scenario_(scenario), shard_count_(shard_count), session_shards_(scenario.sessions.size()) {
  std::vector<SendCount> sorted_counts(counts.begin(), counts.end());
  std::ranges::sort(sorted_counts, std::greater{},
                    [](const SendCount& count) { return std::pair(count.row_count, count.gateway); });
  for (const SendCount& count : sorted_counts) {
    std::vector<std::size_t>& shards = session_shards_.at(count.session_id);
    if (std::ranges::count(shards, count.gateway % shard_count) == 0) shards.push_back(count.gateway % shard_count);
  }
  for (std::size_t index = 0; index < session_shards_.size(); ++index) {
    if (session_shards_[index].empty()) session_shards_[index].push_back(index % shard_count);
  }
}

std::vector<SessionScope> ShardPlan::list_session_scopes(std::size_t shard_index) const {
  std::vector<SessionScope> scopes(session_shards_.size());
  std::ranges::transform(session_shards_, scopes.begin(), [&](const std::vector<std::size_t>& shards) {
    if (shards.front() == shard_index) return SessionScope::judged;
    return std::ranges::count(shards, shard_index) > 0 ? SessionScope::loaded : SessionScope::absent;
  });
  return scopes;
}

void ShardPlan::route_tables(const std::filesystem::path& run_directory, const RowHandler& handle_rows) const {
  boost::mp11::mp_for_each<RoutedRows>(
      [&]<typename Row>(const Row& /*row*/) { route_table<Row>(run_directory, handle_rows); });
  for (const auto& entry : std::filesystem::directory_iterator(run_directory / kTablesDirectoryName)) {
    const std::string name = entry.path().filename();
    if (has_table<RoutedRows>(name) || name == LedgerRow::kTableName) continue;
    for (const std::string& part_name : list_parts(run_directory, name)) {
      const TableLayout layout{name, read_row_size(run_directory, name, part_name)};
      read_parts(run_directory, layout, part_name, [&](ByteView rows) {
        for (std::size_t index = 0; index < shard_count_; ++index) handle_rows(index, layout, part_name, rows);
      });
    }
  }
}

void ShardPlan::route_ledger(const std::filesystem::path& run_directory, const RowHandler& handle_rows) const {
  route_table<LedgerRow>(run_directory, handle_rows);
}

template <typename Row>
void ShardPlan::route_table(const std::filesystem::path& run_directory, const RowHandler& handle_rows) const {
  std::vector<std::vector<Row>> batches(shard_count_);
  for (const std::string& part_name : list_parts(run_directory, Row::kTableName)) {
    const auto flush_batch = [&](std::size_t index) {
      std::vector<Row>& batch = batches[index];
      if (batch.empty()) return;
      handle_rows(index, {Row::kTableName, sizeof(Row)}, part_name,
                  {reinterpret_cast<const std::uint8_t*>(batch.data()), batch.size() * sizeof(Row)});
      batch.clear();
    };
    const auto route_row = [&](const Row& row) {
      validate_row(row, scenario_);
      const auto add_row = [&](std::size_t index) {
        batches[index].push_back(row);
        if (batches[index].size() * sizeof(Row) >= kRoutedBatchSize) flush_batch(index);
      };
      if constexpr (std::same_as<Row, UplinkRow>) {
        add_row(row.gateway % shard_count_);
      } else if constexpr (std::same_as<Row, RigDelayRow>) {
        const bool affects_checks = row.lateness > kNormalLateness || row.overflow_count > 0;
        for (std::size_t index = 0; index < (affects_checks ? shard_count_ : 1); ++index) add_row(index);
      } else {
        const std::vector<std::size_t>& shards = session_shards_[row.session_id];
        std::ranges::for_each(shards, add_row);
        // A gateway's traffic includes that of its standbys, and the first shard sums the small tables.
        const std::size_t other_index = [&]() -> std::size_t {
          if constexpr (std::same_as<Row, WireRow> || std::same_as<Row, TunnelUseRow>)
            return row.gateway % shard_count_;
          return boost::mp11::mp_contains<DividedRows, Row>::value ? shards.front() : 0;
        }();
        if (std::ranges::find(shards, other_index) == shards.end()) add_row(other_index);
      }
    };
    visit_table<Row>(run_directory, route_row, part_name);
    for (std::size_t index = 0; index < shard_count_; ++index) flush_batch(index);
  }
}

}  // namespace vuora
