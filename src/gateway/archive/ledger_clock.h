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

  /// The wall time is always one that an entry can have.
  [[nodiscard]] LedgerTime read_time() const;
  /// Advances the RetentionClock and writes its file, at most once in 10 minutes. It logs a failure.
  void save_time();

 private:
  std::filesystem::path path_;
  mutable std::mutex mutex_;
  RetentionClock retention_clock_;
  Timestamp advance_time_;
  Timestamp agreement_time_;                     // When the wall clock last agreed with `retention_clock_`.
  mutable std::optional<Duration> wall_offset_;  // From the monotonic clock, at the last reading within range.
};

}  // namespace vuora
