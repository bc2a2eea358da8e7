#pragma once

#include <filesystem>
#include <mutex>

#include "core/ledger/ledger_config.h"
#include "core/ledger/retention_clock.h"

namespace vuora {

/// The system's clocks, and a RetentionClock in a file. Thread-safe.
class LedgerClock {
 public:
  /// A missing or damaged file starts a new RetentionClock.
  explicit LedgerClock(std::filesystem::path path);

  [[nodiscard]] LedgerTime read_time() const;
  /// Advances the RetentionClock and writes its file, at most once a minute. It logs a failure.
  void save_time();

 private:
  std::filesystem::path path_;
  mutable std::mutex mutex_;
  RetentionClock retention_clock_;
  Timestamp advance_time_;
};

}  // namespace vuora
