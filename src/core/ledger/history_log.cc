#include "core/ledger/history_log.h"

namespace vuora {
namespace {

/// About 3 MB: the closed records and handovers of a full gateway whose connections all close before one upload.
constexpr std::size_t kMaxCachedEntryCount = 4'096;

}  // namespace

void append_to_segment(LogStorage& storage, SegmentFile& segment, ByteView bytes) {
  try {
    storage.append_file(segment.get_name(), bytes);
  } catch (const StorageError&) {
    if (segment.size == 0) storage.remove_file(segment.get_name());
    throw;
  }
  segment.size += bytes.size();
}

HistoryLog::HistoryLog(LogStorage& storage, std::uint64_t seed, const WatermarkSizes& pending_sizes)
    : storage_(storage), random_(seed) {
  for (const auto& [id, size] : pending_sizes) segments_[id] = {.id = id, .size = size};
}

void HistoryLog::load_segments(const std::vector<SegmentFile>& segments) {
  const std::scoped_lock lock(mutex_);
  for (const SegmentFile& segment : segments) {
    if (segment.kind == SegmentKind::history && segment.size >= segments_[segment.id].size)
      segments_[segment.id] = segment;
  }
  is_loaded_ = true;
}

void HistoryLog::append_batches(const std::vector<EntryBatch>& batches, WallTime now) {
  const std::scoped_lock lock(append_mutex_);
  // A failed append leaves no active segment, so nothing is written after a torn frame.
  std::optional<SegmentFile> segment = std::exchange(active_segment_, std::nullopt);
  if (!segment || segment->size >= kMaxSegmentSize || std::chrono::abs(now - segment->id) >= kMaxSegmentAge) {
    segment = SegmentFile{.id = create_segment_id(now)};
  }
  const bool is_new = segment->size == 0;
  ByteVector bytes;
  bool needs_upload = false;
  for (const EntryBatch& batch : batches) {
    needs_upload = needs_upload || batch.kind != BatchKind::minute;
    for (const LedgerEntry& entry : *batch.entries) append_frame(entry, segment->id, bytes);
  }
  append_bytes(*segment, bytes);
  active_segment_ = segment;
  cache_batches(segment->id, batches, is_new);
  if (needs_upload) has_upload_request_ = true;
}

void HistoryLog::cache_batches(SegmentId id, const std::vector<EntryBatch>& batches, bool is_new_segment) {
  const std::scoped_lock lock(mutex_);
  if (is_new_segment) fully_cached_ids_.insert(id);
  for (const EntryBatch& batch : batches) {
    // A later entry of the connection includes its counts.
    if (batch.kind == BatchKind::opened || batch.kind == BatchKind::minute) continue;
    cached_batches_.push_back({id, batch.entries});
    cached_entry_count_ += batch.entries->size();
  }
  for (; cached_entry_count_ > kMaxCachedEntryCount; cached_batches_.pop_front()) {
    cached_entry_count_ -= cached_batches_.front().entries->size();
    fully_cached_ids_.erase(cached_batches_.front().segment_id);
  }
}

std::vector<SharedEntries> HistoryLog::get_cached_batches(SegmentId id) const {
  std::vector<SharedEntries> batches;
  const std::scoped_lock lock(mutex_);
  for (const CachedBatch& batch : cached_batches_) {
    if (batch.segment_id == id) batches.push_back(batch.entries);
  }
  return batches;
}

bool HistoryLog::is_fully_cached(SegmentId id) const {
  const std::scoped_lock lock(mutex_);
  return fully_cached_ids_.contains(id);
}

SegmentFile HistoryLog::write_segment(const std::vector<LedgerEntry>& entries, WallTime time) {
  SegmentFile segment{.id = create_segment_id(time)};
  ByteVector bytes;
  for (const LedgerEntry& entry : entries) append_frame(entry, segment.id, bytes);
  if (!bytes.empty()) append_bytes(segment, bytes);
  return segment;
}

void HistoryLog::append_bytes(SegmentFile& segment, ByteView bytes) {
  append_to_segment(storage_, segment, bytes);
  const std::scoped_lock lock(mutex_);
  segments_[segment.id] = segment;
}

void HistoryLog::remove_segment(SegmentId id) {
  storage_.remove_file(SegmentFile{.id = id}.get_name());
  const std::scoped_lock lock(mutex_);
  segments_.erase(id);
  fully_cached_ids_.erase(id);
}

bool HistoryLog::seal_segment(const SegmentFile& segment) {
  const std::unique_lock append_lock(append_mutex_, std::try_to_lock);
  if (!append_lock) return false;
  if (active_segment_ && active_segment_->id == segment.id) active_segment_.reset();
  const std::scoped_lock lock(mutex_);
  return segments_.at(segment.id).size == segment.size;
}

std::map<SegmentId, SegmentFile> HistoryLog::get_segments() const {
  const std::scoped_lock lock(mutex_);
  return segments_;
}

SegmentId HistoryLog::create_segment_id(WallTime time) {
  const std::scoped_lock lock(mutex_);
  return time - Duration{random_() % Duration::period::den};
}

SegmentId HistoryLog::reserve_segment_id(WallTime time) {
  const SegmentId id = create_segment_id(time);
  const std::scoped_lock lock(mutex_);
  reserved_ids_.insert(id);
  return id;
}

bool HistoryLog::is_reserved_id(SegmentId id) const {
  const std::scoped_lock lock(mutex_);
  return reserved_ids_.contains(id);
}

void HistoryLog::count_damage(SegmentDamage damage) {
  const std::scoped_lock lock(mutex_);
  ++damage_counts_[damage];
}

void HistoryLog::collect_health(LedgerHealth& health) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, segment] : segments_) health.log_bytes += segment.size;
  health.torn_segment_count = damage_counts_[SegmentDamage::torn];
  health.corrupt_segment_count = damage_counts_[SegmentDamage::corrupt];
}

}  // namespace vuora
