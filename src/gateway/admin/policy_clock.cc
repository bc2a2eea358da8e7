#include "gateway/admin/policy_clock.h"

#include <xxhash.h>

#include <ranges>

#include "core/protocol/codec.h"
#include "gateway/admin/policy_table.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

struct MergeHour {
  Duration run_time{};
  std::int64_t min_entry_time_ns = 0;
};

struct RotationMerge {
  std::uint64_t key_id = 0;
  std::int64_t monotonic_time_ns = 0;
  Duration age{};
};

/// The file has a checksum, then this, and then any vector of RotationMerge.
struct PolicyClockState {
  std::string boot_id;
  std::int64_t wall_offset_ns = 0;
  Duration run_time{};
  std::vector<MergeHour> merge_hours;
};

}  // namespace

PolicyClock::PolicyClock(std::filesystem::path path, WallTime wall_time, Timestamp now,
                         const std::filesystem::path& boot_id_path)
    : path_(std::move(path)),
      boot_id_(read_file(boot_id_path)),
      start_time_(now),
      origin_time_(now),
      wall_offset_(wall_time.time_since_epoch() - now.time_since_epoch()) {
  if (!exists(path_)) return;
  saved_content_ = read_file(path_);
  Decoder decoder(view_as_bytes(saved_content_));
  const auto checksum = decoder.decode_value<std::uint64_t>();
  const ByteView bytes = decoder.get_remaining_bytes();
  const auto state = decoder.decode_value<PolicyClockState>();
  if (!state || checksum != XXH3_64bits(bytes.data(), bytes.size())) return;
  if (state->boot_id == boot_id_) wall_offset_ = std::min(wall_offset_, Duration{state->wall_offset_ns});
  origin_time_ -= state->run_time;
  for (const MergeHour& hour : state->merge_hours) {
    min_entry_times_[std::chrono::ceil<std::chrono::hours>(hour.run_time)] = WallTime{Duration{hour.min_entry_time_ns}};
  }
  for (const RotationMerge& rotation :
       decoder.decode_value<std::vector<RotationMerge>>().value_or(std::vector<RotationMerge>{})) {
    rotation_times_[rotation.key_id] = state->boot_id == boot_id_
                                           ? std::min(Timestamp{Duration{rotation.monotonic_time_ns}}, now)
                                           : now - rotation.age;
  }
}

WallTime PolicyClock::limit_wall_time(WallTime wall_time, Timestamp now) const {
  return std::min(wall_time, get_unstepped_time(now));
}

void PolicyClock::record_merge(WallTime entry_time, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  const auto hour = std::chrono::ceil<std::chrono::hours>(now - origin_time_);
  WallTime& min_time = min_entry_times_.try_emplace(hour, entry_time).first->second;
  min_time = std::min(min_time, entry_time);
  if (std::ssize(min_entry_times_) <= (PolicyTable::kSessionRetention / 1h) + 2) return;
  const WallTime oldest_time = min_entry_times_.extract(min_entry_times_.begin()).mapped();
  min_entry_times_.begin()->second = std::min(min_entry_times_.begin()->second, oldest_time);
}

std::optional<Timestamp> PolicyClock::find_merge_time(WallTime entry_time) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [hour, min_time] : std::views::reverse(min_entry_times_)) {
    if (min_time <= entry_time) return std::min(origin_time_ + hour, start_time_);
  }
  return std::nullopt;
}

void PolicyClock::record_rotation(std::uint64_t key_id, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  rotation_times_[key_id] = now;
}

std::optional<Timestamp> PolicyClock::find_rotation_time(std::uint64_t key_id) const {
  const std::scoped_lock lock(mutex_);
  const auto item = rotation_times_.find(key_id);
  return item != rotation_times_.end() ? std::optional(item->second) : std::nullopt;
}

void PolicyClock::save_state(Timestamp now) {
  PolicyClockState state{.boot_id = boot_id_, .wall_offset_ns = wall_offset_.count()};
  std::vector<RotationMerge> rotations;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [hour, min_time] : min_entry_times_)
      state.merge_hours.push_back({hour, min_time.time_since_epoch().count()});
    // No overlap lasts that long.
    std::erase_if(rotation_times_,
                  [&](const auto& item) { return now - item.second > PolicyTable::kSessionRetention; });
    for (const auto& [key_id, time] : rotation_times_) {
      const Duration age = std::chrono::floor<std::chrono::minutes>(std::max(now - time, Duration{}));
      rotations.push_back({key_id, time.time_since_epoch().count(), age});
    }
  }
  if (!state.merge_hours.empty()) state.run_time = std::chrono::floor<std::chrono::minutes>(now - origin_time_);
  ByteVector bytes;
  encode_value(state, bytes);
  encode_value(rotations, bytes);
  std::string content(view_as_text(Encoder().encode_message(std::uint64_t{XXH3_64bits(bytes.data(), bytes.size())})));
  content += view_as_text(bytes);
  if (content == saved_content_) return;
  write_file_atomically(path_, content);
  saved_content_ = std::move(content);
}

}  // namespace vuora
