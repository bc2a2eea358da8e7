#pragma once

#include <filesystem>

#include "lab/records/rows.h"

namespace vuora {

/// Appends rows to one part of a table in a run directory. A table is the concatenation of its parts.
/// An appended row survives SIGKILL, and appending never waits for the disk. Not thread-safe.
template <typename Row>
class TableWriter {
 public:
  /// `part_name` is unique among live writers, such as "client-3". A restarted process continues after its old rows.
  TableWriter(const std::filesystem::path& run_directory, std::string_view part_name);

  void append_row(const Row& row);
};

/// Returns every row, with each part's rows in the order written. Throws InputError for a damaged table.
template <typename Row>
[[nodiscard]] std::vector<Row> read_table(const std::filesystem::path& run_directory);

}  // namespace vuora
