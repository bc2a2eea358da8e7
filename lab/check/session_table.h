#pragma once

#include <fmt/core.h>

#include <algorithm>

#include "core/base/error.h"
#include "lab/records/table_writer.h"

namespace vuora {

/// Throws InputError unless `value`, from a column of Row's table, is less than `limit`.
template <typename Row>
void validate_index(std::string_view column_name, std::size_t value, std::size_t limit) {
  if (value < limit) return;
  throw InputError(
      fmt::format("table {} is damaged: {} must be less than {}, got {}", Row::kTableName, column_name, limit, value));
}

/// Throws InputError if `row` names a session, gateway or enumerator that does not exist.
template <typename Row>
void validate_row(const Row& row, const Scenario& scenario) {
  if constexpr (requires { row.session_id; })
    validate_index<Row>("session_id", row.session_id, scenario.sessions.size());
  if constexpr (requires { row.gateway; }) validate_index<Row>("gateway", row.gateway, scenario.cluster.gateway_count);
  if constexpr (requires { row.event_index; }) validate_index<Row>("event", row.event_index, scenario.events.size());
  boost::pfr::for_each_field(row, []<typename Field>(const Field& field) {
    if constexpr (std::is_enum_v<Field>) {
      validate_index<Row>("an enumerator", static_cast<std::size_t>(field), kEnumSize<Field>);
    }
  });
}

template <typename Row>
[[nodiscard]] std::vector<Row> read_valid_table(const std::filesystem::path& run_directory, const Scenario& scenario) {
  std::vector<Row> rows = read_table<Row>(run_directory);
  for (const Row& row : rows) validate_row(row, scenario);
  return rows;
}

/// A table's rows by session id, each session's in the order written.
template <typename Row>
using SessionTable = std::vector<std::vector<Row>>;

template <typename Row>
[[nodiscard]] SessionTable<Row> read_session_table(const std::filesystem::path& run_directory,
                                                   const Scenario& scenario) {
  // A first pass counts the rows, because growing vectors would take up to twice the memory of a large run.
  std::vector<std::size_t> row_counts(scenario.sessions.size());
  visit_table<Row>(run_directory, [&](const Row& row) {
    validate_row(row, scenario);
    ++row_counts[row.session_id];
  });
  SessionTable<Row> table(row_counts.size());
  for (std::size_t index = 0; index < table.size(); ++index) table[index].reserve(row_counts[index]);
  visit_table<Row>(run_directory, [&](const Row& row) { table.at(row.session_id).push_back(row); });
  return table;
}

}  // namespace vuora
