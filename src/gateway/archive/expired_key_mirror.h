#pragma once

// A wiped or restored archive gets its entries back from the logs, which lack the keys in `ledger_expired`. Without
// them a late handover would be booked again, so each gateway keeps the keys that it deleted in an SQLite file.

#include <filesystem>

#include "gateway/archive/sql_archive.h"

namespace vuora {

class ExpiredKeyMirror {
 public:
  explicit ExpiredKeyMirror(const std::filesystem::path& data_directory)
      : path_(data_directory / "expired_keys.v1.sqlite") {}

  /// Both throw std::runtime_error on failure.
  void add_keys(std::span<const ConnectionKey> keys, Minute expiry_minute) const;
  /// Copies the keys to the archive if it has lost them. Makes no connection if there are none.
  void restore_keys(const SqlArchiveConnector& connect_archive, const std::function<bool()>& is_cancelled) const;
  /// Returns those of `keys` that the mirror has. An unreadable mirror has none, because it is only a second copy.
  [[nodiscard]] std::vector<ConnectionKey> find_keys(std::span<const ConnectionKey> keys) const;

 private:
  std::filesystem::path path_;
};

}  // namespace vuora
