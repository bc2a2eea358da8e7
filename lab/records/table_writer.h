#pragma once

#include <boost/pfr/core.hpp>
#include <filesystem>

#include "lab/records/rows.h"
#include "lab/records/table_part.h"

namespace vuora {

/// Appends rows to one part of a table in a run directory. A table is the concatenation of its parts.
/// An appended row survives SIGKILL. Appending makes system calls only a few times in the first 65,536 rows, and if the
/// disk is that many rows behind. It throws std::system_error if the disk is full.
/// Movable and not thread-safe. Each writer has a background thread, so use one per thread, not one per session.
template <typename Row>
class TableWriter {
  static_assert(std::is_trivially_copyable_v<Row>);

 public:
  /// `part_name` is unique among live writers, such as "client-3". A restarted process continues after its old rows.
  TableWriter(const std::filesystem::path& run_directory, std::string_view part_name)
      : part_(std::make_unique<PartWriter>(run_directory, TableLayout{Row::kTableName, sizeof(Row)}, part_name)) {}

  void append_row(const Row& row) {
    // A copy of each member leaves the padding zero, so that equal rows give equal files.
    boost::pfr::structure_tie(*static_cast<Row*>(part_->reserve_row())) = boost::pfr::structure_tie(row);
    part_->commit_row();
  }

 private:
  std::unique_ptr<PartWriter> part_;
};

/// Calls `handle_row` for every row, or for those of `part_name`, in the order of read_table, without holding the table
/// in memory.
template <typename Row>
void visit_table(const std::filesystem::path& run_directory, std::invocable<const Row&> auto handle_row,
                 std::optional<std::string_view> part_name = std::nullopt) {
  read_parts(run_directory, {Row::kTableName, sizeof(Row)}, part_name, [&](ByteView bytes) {
    for (const Row& row : std::span(reinterpret_cast<const Row*>(bytes.data()), bytes.size() / sizeof(Row))) {
      handle_row(row);
    }
  });
}

/// Returns every row, with each part's rows in the order written. Throws InputError for a damaged table.
template <typename Row>
[[nodiscard]] std::vector<Row> read_table(const std::filesystem::path& run_directory) {
  std::vector<Row> rows;
  visit_table<Row>(run_directory, [&](const Row& row) { rows.push_back(row); });
  return rows;
}

}  // namespace vuora
