#include "gateway/archive/backlog_time_file.h"

#include "gateway/archive/value_file.h"

namespace vuora {
namespace {

/// An upload that hangs has no error yet.
constexpr Duration kMaxHealthyBacklogAge = 90s;

}  // namespace

BacklogTimeFile::BacklogTimeFile(std::filesystem::path path, LedgerTime now) : path_(std::move(path)) {
  if (const auto time = read_value_file<WallTime>(path_)) {
    start_time_ = now.monotonic - std::max(now.wall - *time, Duration{});
  }
}

void BacklogTimeFile::save_health(const LedgerHealth& health, LedgerTime now) {
  const Duration age = health.archive_backlog_age;
  // A log without bytes may not have been loaded yet.
  if (health.log_bytes == 0 || start_time_ == now.monotonic - age) return;
  if (age > (health.archive.current_error.empty() ? kMaxHealthyBacklogAge : 0s)) {
    write_value_file(path_, now.wall - age);
    start_time_ = now.monotonic - age;
  } else if (start_time_) {
    remove(path_);
    start_time_.reset();
  }
}

}  // namespace vuora
