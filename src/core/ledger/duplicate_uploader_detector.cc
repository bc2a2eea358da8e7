#include "core/ledger/duplicate_uploader_detector.h"

namespace vuora {
namespace {

/// A restore of the archive also brings unknown watermarks, but only once, and only of earlier processes.
constexpr int kDuplicateChangeCount = 3;
constexpr Duration kMaxDuplicateChangeInterval = 10min;

}  // namespace

void DuplicateUploaderDetector::add_known_watermarks(const Watermarks& watermarks) {
  WatermarkSizes& sizes = known_sizes_ ? *known_sizes_ : known_sizes_.emplace();
  for (const auto& [id, watermark] : watermarks) sizes[id] = std::max(sizes[id], watermark.size);
}

void DuplicateUploaderDetector::check_stored_watermarks(const Watermarks& watermarks, LedgerTime now) {
  bool has_change = false;
  for (const auto& [id, watermark] : watermarks) {
    if (!known_sizes_ || watermark.size <= (*known_sizes_)[id] || history_.is_reserved_id(id)) continue;
    has_change = true;
    if (id <= now.wall && now.wall - id < now.monotonic - start_time_) has_duplicate_ = true;
  }
  add_known_watermarks(watermarks);
  if (!has_change) return;
  if (now.monotonic - std::exchange(change_time_, now.monotonic) > kMaxDuplicateChangeInterval) change_count_ = 0;
  if (++change_count_ >= kDuplicateChangeCount) has_duplicate_ = true;
}

}  // namespace vuora
