#pragma once

#include "lab/check/shard.h"
#include "lab/records/table_part.h"

namespace vuora {

/// How many rows of the `sends` table one session has on one gateway.
struct SendCount {
  SessionId session_id = 0;
  GatewayId gateway = 0;
  std::uint64_t row_count = 0;
};

[[nodiscard]] std::vector<SendCount> count_sends(const std::filesystem::path& run_directory, const Scenario& scenario);

/// Returns whether only some shards get each row of a table. Such a table grows with the sessions and the time.
[[nodiscard]] bool is_divided_table(std::string_view table_name);

/// Which shard needs which records. Shard `i` has the gateways whose id modulo the shard count is `i`, and every
/// session that sent them a frame. The shard that got most of a session's frames judges it.
class ShardPlan {
 public:
  /// Takes consecutive rows of one part for a shard. `rows` are valid during the call.
  using RowHandler =
      std::function<void(std::size_t shard_index, TableLayout layout, const std::string& part_name, ByteView rows)>;

  /// `counts` are those of all hosts. `scenario` must outlive the plan.
  ShardPlan(const Scenario& scenario, std::size_t shard_count, std::span<const SendCount> counts);

  [[nodiscard]] std::vector<SessionScope> list_session_scopes(std::size_t shard_index) const;
  /// Passes each row of `run_directory` to the shards that need it, apart from those of the `ledger` table.
  void route_tables(const std::filesystem::path& run_directory, const RowHandler& handle_rows) const;
  /// The same for the `ledger` table, which may be written while route_tables runs.
  void route_ledger(const std::filesystem::path& run_directory, const RowHandler& handle_rows) const;

 private:
  template <typename Row>
  void route_table(const std::filesystem::path& run_directory, const RowHandler& handle_rows) const;

  const Scenario& scenario_;
  std::size_t shard_count_;
  std::vector<std::vector<std::size_t>> session_shards_;  // By session. The first judges it.
};

}  // namespace vuora
