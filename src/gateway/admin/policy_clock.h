#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Carries the monotonic clock's evidence across restarts: for how long this gateway's processes have held each
/// session entry and rotation, and whether the wall clock has stepped forward since the host booted. Thread-safe.
class PolicyClock {
 public:
  /// A missing or damaged file gives no evidence, which only delays deletions.
  PolicyClock(std::filesystem::path path, WallTime wall_time, Timestamp now,
              const std::filesystem::path& boot_id_path = "/proc/sys/kernel/random/boot_id");

  /// Returns `wall_time` without the forward steps since a gateway process first started in this boot.
  [[nodiscard]] WallTime limit_wall_time(WallTime wall_time, Timestamp now) const;
  /// Returns the wall time without the steps since this process started, and without earlier forward steps.
  [[nodiscard]] WallTime get_unstepped_time(Timestamp now) const {
    return WallTime{now.time_since_epoch() + wall_offset_};
  }
  void record_merge(WallTime entry_time, Timestamp now);
  /// Returns the latest time at which a saved entry with `entry_time` can have been merged, without the downtime since.
  [[nodiscard]] std::optional<Timestamp> find_merge_time(WallTime entry_time) const;
  void record_rotation(std::uint64_t key_id, Timestamp now);
  /// Returns when the rotation was merged. After a reboot, that is without the downtime since.
  [[nodiscard]] std::optional<Timestamp> find_rotation_time(std::uint64_t key_id) const;
  /// Writes the file if it is outdated. Call it before saving entries, on one thread at a time. Throws on failure.
  void save_state(Timestamp now);

 private:
  std::filesystem::path path_;
  std::string boot_id_;
  Timestamp start_time_;
  Timestamp origin_time_;  // When the total run time would have been 0 without downtime.
  Duration wall_offset_;   // The wall time minus the monotonic time.
  std::string saved_content_;
  mutable std::mutex mutex_;
  std::map<std::chrono::hours, WallTime> min_entry_times_;  // Of the merges, by the run time, rounded up.
  std::map<std::uint64_t, Timestamp> rotation_times_;       // Of the merges, by key id.
};

}  // namespace vuora
