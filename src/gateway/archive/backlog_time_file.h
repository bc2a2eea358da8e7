#pragma once

#include <filesystem>

#include "core/ledger/ledger_config.h"
#include "core/ledger/ledger_health.h"

namespace vuora {

/// Keeps the start time of an archive backlog across restarts. The file exists only during an outage.
class BacklogTimeFile {
 public:
  BacklogTimeFile(std::filesystem::path path, LedgerTime now);

  /// Returns when the archive last held the whole log, if the file exists.
  [[nodiscard]] std::optional<Timestamp> get_start_time() const { return start_time_; }
  /// Writes or removes the file as `health` requires. Throws std::system_error on failure.
  void save_health(const LedgerHealth& health, LedgerTime now);

 private:
  std::filesystem::path path_;
  std::optional<Timestamp> start_time_;
};

}  // namespace vuora
