#pragma once

#include <set>

#include "core/ledger/archive.h"
#include "gateway/archive/ledger_sources.h"

namespace vuora {

/// Reads the slots and logs of data directories, for a query of gateways that are not running.
class LogStore {
 public:
  /// It skips the first `archived_sizes` bytes of each log file, so the caller must read that archive afterwards.
  LogStore(std::vector<std::filesystem::path> data_directories, WatermarkSizes archived_sizes, LedgerFilter filter);

  /// Returns into how many partitions the connections must be divided for each to fit in memory.
  [[nodiscard]] std::size_t count_partitions() const;
  /// Returns the entries of `partition` that the filter may need. Adds what they may lack to `gaps`.
  [[nodiscard]] LedgerContents read_partition(ConnectionPartition partition, std::size_t thread_count,
                                              std::set<std::string>& gaps) const;

 private:
  [[nodiscard]] bool needs_minutes() const { return filter_.needs_every_minute || filter_.minutes != MinuteRange{}; }
  /// Returns the names of the damaged files.
  std::vector<std::string> read_directory(const std::filesystem::path& directory, ConnectionPartition partition,
                                          std::size_t thread_count, LedgerContents& contents) const;

  std::vector<std::filesystem::path> data_directories_;
  WatermarkSizes archived_sizes_;
  LedgerFilter filter_;
};

}  // namespace vuora
