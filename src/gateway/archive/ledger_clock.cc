#include "gateway/archive/ledger_clock.h"

#include <spdlog/spdlog.h>

#include "core/ledger/ledger_entry.h"
#include "gateway/archive/value_file.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// Entries from a wall clock that is far behind would expire as soon as it is corrected. Beyond this lag, they get the
/// RetentionClock's time.
constexpr Duration kMaxWallClockLag = 12h;
/// The RetentionClock would need four times as long to make up for this lead.
constexpr Duration kMaxWallClockLead = std::chrono::days{365};
constexpr Duration kMinClockSaveInterval = 10min;

}  // namespace

LedgerClock::LedgerClock(std::filesystem::path path)
    : path_(std::move(path)), advance_time_(get_monotonic_time()), agreement_time_(advance_time_) {
  const auto clock = read_value_file<RetentionClock>(path_);
  // The upper limit, in the year 2116, keeps sums of times from overflowing.
  if (clock && clock->time_ns >= 0 && clock->time_ns < Duration::max().count() / 2) retention_clock_ = *clock;
}

LedgerTime LedgerClock::read_time() const {
  const std::scoped_lock lock(mutex_);
  LedgerTime now{get_monotonic_time(), get_wall_time(), retention_clock_.get_time(), retention_clock_.running_duration};
  if (now.wall == clamp_entry_time(now.wall)) {
    wall_offset_ = now.wall.time_since_epoch() - now.monotonic.time_since_epoch();
  } else if (wall_offset_) {
    now.wall = WallTime{now.monotonic.time_since_epoch() + *wall_offset_};
  }
  if (now.wall < now.retention_limit - kMaxWallClockLag)
    now.wall = now.retention_limit + (now.monotonic - advance_time_);
  now.wall = clamp_entry_time(now.wall);
  return now;
}

void LedgerClock::save_time() {
  std::unique_lock lock(mutex_);
  const Timestamp now = get_monotonic_time();
  if (now - advance_time_ < kMinClockSaveInterval) return;
  const WallTime wall_time = clamp_entry_time(get_wall_time());
  retention_clock_.advance_time(now - std::exchange(advance_time_, now), wall_time);
  const Duration lag = retention_clock_.is_calibrated() ? retention_clock_.get_time() - wall_time : 0s;
  if (lag <= kMaxWallClockLag && -lag <= kMaxWallClockLead) agreement_time_ = now;
  // The wall clock may have been wrong throughout the calibration. A new one only postpones deletions.
  if (now - agreement_time_ >= RetentionClock::kCalibrationDuration) retention_clock_ = {};
  const RetentionClock clock = retention_clock_;
  lock.unlock();
  if (lag > kMaxWallClockLag) {
    spdlog::warn(
        "the ledger ignores the wall clock for 24 hours, because it has stepped back; if it is right, stop the gateway "
        "and delete {}",
        path_.string());
  }
  try {
    write_value_file(path_, clock);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot save the retention clock: {}", error.what());
  }
}

}  // namespace vuora
