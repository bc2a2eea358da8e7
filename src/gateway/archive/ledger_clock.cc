#include "gateway/archive/ledger_clock.h"

#include <spdlog/spdlog.h>

#include "core/protocol/codec.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

/// Entries from a wall clock that is far behind would expire as soon as it is corrected. Beyond this lag, they get the
/// RetentionClock's time.
constexpr Duration kMaxWallClockLag = 12h;
constexpr Duration kMinClockSaveInterval = 1min;

}  // namespace

LedgerClock::LedgerClock(std::filesystem::path path) : path_(std::move(path)), advance_time_(get_monotonic_time()) {
  if (!exists(path_)) return;
  // The file holds the encoding twice, which detects damage.
  const std::string content = read_file(path_);
  const std::string first_copy = content.substr(0, content.size() / 2);
  if (content != first_copy + first_copy) return;
  const auto clock = Decoder(view_as_bytes(first_copy)).decode_value<RetentionClock>();
  // The upper limit, in the year 2116, keeps sums of times from overflowing.
  if (clock && clock->time_ns >= 0 && clock->time_ns < Duration::max().count() / 2) retention_clock_ = *clock;
}

LedgerTime LedgerClock::read_time() const {
  const std::scoped_lock lock(mutex_);
  LedgerTime now{get_monotonic_time(), get_wall_time(), retention_clock_.get_time()};
  if (now.wall + kMaxWallClockLag < now.retention_limit)
    now.wall = now.retention_limit + (now.monotonic - advance_time_);
  return now;
}

void LedgerClock::save_time() {
  std::unique_lock lock(mutex_);
  const Timestamp now = get_monotonic_time();
  if (now - advance_time_ < kMinClockSaveInterval) return;
  retention_clock_.advance_time(now - std::exchange(advance_time_, now), get_wall_time());
  const RetentionClock clock = retention_clock_;
  lock.unlock();
  if (get_wall_time() + kMaxWallClockLag < clock.get_time()) {
    spdlog::warn(
        "the ledger ignores the wall clock, which has stepped back; if it is right, stop the gateway and delete {}",
        path_.string());
  }
  try {
    const std::string copy(view_as_text(Encoder().encode_message(clock)));
    write_file_atomically(path_, copy + copy);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot save the retention clock: {}", error.what());
  }
}

}  // namespace vuora
