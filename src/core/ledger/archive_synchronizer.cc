#include "core/ledger/archive_synchronizer.h"

#include <fmt/core.h>

#include "core/ledger/memory_storage.h"

namespace vuora {
namespace {

/// Each delay is drawn between a tenth of its maximum and the maximum, so that gateways do not connect together.
constexpr Duration kMaxCloseDelay = 1s;
constexpr Duration kMaxRetryDelay = 4s;
/// Between the rounds of a long upload or download.
constexpr Duration kMaxPartialDelay = 50ms;
/// After the end of each minute. 1,000 gateways then open about 50 connections a second.
constexpr Duration kMaxMinuteDelay = 20s;

/// These bound the duration of a connection and of a transaction.
constexpr std::size_t kMaxSegmentsPerRound = 8;
constexpr std::size_t kMaxEntriesPerBatch = 4'096;
/// Several gateways upload a closed record, and a transaction locks its rows until it ends. Long ones that share rows
/// make the whole fleet's uploads wait for each other; see journal/ledger-uploads.md.
constexpr std::size_t kMaxSharedEntriesPerBatch = 128;

/// Linux fails a read by whole pages.
constexpr std::size_t kReadBlockSize = 4'096;

struct SegmentCopy {
  MemoryStorage storage;  // Its file has zeros in place of the unreadable blocks.
  bool has_unreadable_block = false;
};

SegmentCopy copy_readable_blocks(const LogStorage& storage, const SegmentFile& segment) {
  SegmentCopy copy;
  ByteVector& bytes = copy.storage.get_files()[segment.get_name()] = ByteVector(segment.size);
  for (std::size_t offset = 0; offset < segment.size; offset += kReadBlockSize) {
    try {
      std::ranges::copy(storage.read_file(segment.get_name(), offset, std::min(kReadBlockSize, segment.size - offset)),
                        &bytes[offset]);
    } catch (const StorageError&) {
      copy.has_unreadable_block = true;
    }
  }
  return copy;
}

}  // namespace

ArchiveSynchronizer::ArchiveSynchronizer(const LedgerConfig& config, const LogStorage& storage, HistoryLog& history,
                                         ArchiveConnector connect_archive, Timestamp now)
    : config_(config),
      storage_(storage),
      history_(history),
      connect_archive_(std::move(connect_archive)),
      random_(~config.seed),
      duplicate_detector_(history, now),
      next_round_time_(now + draw_delay(kMaxCloseDelay)),
      minute_offset_(draw_delay(kMaxMinuteDelay)),
      complete_time_(config.backlog_start_time.value_or(now)) {}

Timestamp ArchiveSynchronizer::run_due_round(LedgerTime now) {
  if (!history_.is_loaded()) return kNever;
  if (compute_backlog_bytes() == 0) complete_time_ = now.monotonic;
  if (history_.take_upload_request()) {
    next_round_time_ = std::min(next_round_time_, now.monotonic + draw_delay(kMaxCloseDelay));
  }
  if (now.monotonic >= next_round_time_) {
    const Duration idle_delay = floor_to_minute(now.wall - minute_offset_) + 1min + minute_offset_ - now.wall;
    const RoundResult result = run_round(now, true);
    const Duration busy_delay = draw_delay(result == RoundResult::failed ? kMaxRetryDelay : kMaxPartialDelay);
    next_round_time_ = now.monotonic + (result == RoundResult::complete ? idle_delay : busy_delay);
  }
  return next_round_time_;
}

void ArchiveSynchronizer::flush_uploads(LedgerTime now) {
  while (history_.is_loaded() && run_round(now, false) == RoundResult::partial) {
  }
}

void ArchiveSynchronizer::upload_log(LedgerTime now) {
  const auto segments = history_.get_segments();
  flush_uploads(now);
  LedgerHealth health;
  collect_health(health, now.monotonic);
  if (!health.archive.current_error.empty()) throw ArchiveError(health.archive.current_error);
  for (const auto& [id, segment] : segments) {
    if (get_watermark(id).size < segment.size) throw StorageError(health.disk.current_error);
  }
}

ArchiveSynchronizer::RoundResult ArchiveSynchronizer::run_round(LedgerTime now, bool includes_maintenance) {
  Round round{.time = now, .remaining_segment_count = kMaxSegmentsPerRound};
  const bool has_succeeded = archive_errors_.run_attempt([&] {
    round.archive = connect_archive_();
    Watermarks watermarks = round.archive->read_watermarks(config_.gateway_id);
    duplicate_detector_.check_stored_watermarks(watermarks, now);
    {
      const std::scoped_lock lock(watermark_mutex_);
      watermarks_.swap(watermarks);
    }
    upload_segments(round);
    if (round.remaining_segment_count > 0 && round.disk_error.empty()) complete_time_ = now.monotonic;
    if (!includes_maintenance) return;
    verify_next_segment(round);
    rewrite_damaged_segments(round);
    expire_segments(round);
    restore_segments(round);
  });
  disk_errors_.record_outcome(round.disk_error);
  if (!has_succeeded) return RoundResult::failed;
  return round.remaining_segment_count == 0 ? RoundResult::partial : RoundResult::complete;
}

bool ArchiveSynchronizer::process_segment(Round& round, const std::function<void()>& operation) {
  if (round.remaining_segment_count == 0) return false;
  try {
    operation();
    --round.remaining_segment_count;
    return true;
  } catch (const StorageError& error) {
    round.disk_error = error.what();
    return false;
  }
}

void ArchiveSynchronizer::upload_segments(Round& round) {
  // Newest first, so that rebuilding an empty archive does not delay current records.
  const auto segments = history_.get_segments();
  for (auto position = segments.rbegin(); position != segments.rend(); ++position) {
    const SegmentFile& segment = position->second;
    if (segment.size > get_watermark(segment.id).size) process_segment(round, [&] { upload_segment(round, segment); });
  }
}

void ArchiveSynchronizer::upload_segment(Round& round, const SegmentFile& segment) {
  Watermark watermark = get_watermark(segment.id);
  std::vector<LedgerEntry> entries;
  const bool is_recent = segment.id + (2 * kMaxSegmentAge) > round.time.wall;
  std::size_t shared_entry_count = 0;
  const auto commit_entries = [&](std::size_t end_offset) {
    watermark.size = end_offset;
    commit_batch(round, entries, {{segment.id, watermark}});
    entries.clear();
    shared_entry_count = 0;
  };
  const auto add_entry = [&](LedgerEntry& entry, std::size_t end_offset) {
    watermark.minutes.extend_to(entry.get_minute());
    const bool is_own_live_record = entry.gateway && entry.gateway->origin == RecordOrigin::live &&
                                    entry.get_identity().gateway_id == config_.gateway_id;
    if (is_recent && !is_own_live_record) ++shared_entry_count;
    entries.push_back(std::move(entry));
    if (entries.size() == kMaxEntriesPerBatch || shared_entry_count == kMaxSharedEntriesPerBatch)
      commit_entries(end_offset);
  };
  // An entry that the disk lost before its first upload has no other copy than the cache's.
  const auto add_cached_entries = [&] {
    for (const SharedEntries& batch : history_.get_cached_batches(segment.id)) {
      for (LedgerEntry entry : *batch) add_entry(entry, watermark.size);
    }
  };
  // The watermark must not pass any damage before its loss is recorded.
  std::vector<std::pair<LedgerEntry, std::size_t>> frames;
  MinuteRange intact_minutes = watermark.minutes;
  SegmentDamage damage = SegmentDamage::none;
  try {
    damage = scan_segment(storage_, segment, watermark.size, [&](LedgerEntry& entry, std::size_t end_offset) {
      intact_minutes.extend_to(entry.get_minute());
      frames.emplace_back(std::move(entry), end_offset);
    });
  } catch (const StorageError&) {
    add_cached_entries();
    // The watermark stays, because the unreadable entries may become readable again.
    ErrorTracker<StorageError>().run_attempt([&] {
      scan_segment(copy_readable_blocks(storage_, segment).storage, segment, watermark.size,
                   [&](LedgerEntry& entry, std::size_t) { add_entry(entry, watermark.size); });
    });
    if (!entries.empty()) commit_entries(watermark.size);
    throw;
  }
  record_damage(segment.id, damage);
  if (damage != SegmentDamage::none) {
    report_loss(round, segment, damage, intact_minutes);
    add_cached_entries();
  }
  for (auto& [entry, end_offset] : frames) add_entry(entry, end_offset);
  commit_entries(segment.size);
}

void ArchiveSynchronizer::report_loss(Round& round, const SegmentFile& segment, SegmentDamage damage,
                                      MinuteRange intact_minutes) {
  if (history_.is_fully_cached(segment.id)) return;
  // The entries of an interrupted write were still in the slots or the backlog, and have been written again.
  if (damage == SegmentDamage::torn && storage_.list_files()[segment.get_name()] >= segment.size) return;
  // After a restart, a segment begins with entries from the time of the previous one.
  const auto segments = history_.get_segments();
  const auto position = segments.lower_bound(segment.id);
  const SegmentId previous_id = position == segments.begin() ? segment.id : std::prev(position)->first;
  MinuteRange minutes = intact_minutes;
  minutes.extend_to(floor_to_minute(previous_id));
  minutes.extend_to(floor_to_minute(std::clamp(round.time.wall, segment.id, segment.id + kMaxSegmentAge)));
  // A minute's entry is written in the next minute, and without it the next entry counts its traffic.
  round.archive->write_loss({config_.gateway_id, segment.id, {minutes.start - 1min, minutes.end + 1min}});
}

// One segment a minute, newest first. A full gateway's 30 days are verified every 3 days.
void ArchiveSynchronizer::verify_next_segment(Round& round) {
  const auto segments = history_.get_segments();
  if (segments.empty() || verification_minute_ == floor_to_minute(round.time.wall)) return;
  const auto verified = segments.lower_bound(verified_id_);
  const SegmentFile& segment = std::prev(verified == segments.begin() ? segments.end() : verified)->second;
  const bool is_verified = process_segment(round, [&] {
    verification_minute_ = floor_to_minute(round.time.wall);
    verified_id_ = segment.id;
    std::map<std::string, std::size_t> file_sizes = storage_.list_files();
    for (const auto& [id, file] : segments) {
      if (file_sizes[file.get_name()] < file.size && file.size <= get_watermark(id).size)
        record_damage(id, SegmentDamage::torn);
    }
    record_damage(segment.id, scan_segment(storage_, segment, 0, [](LedgerEntry&, std::size_t) {}));
  });
  if (is_verified || rewritten_ids_.contains(segment.id) || get_watermark(segment.id).size < segment.size) return;
  process_segment(round, [&] {
    if (!copy_readable_blocks(storage_, segment).has_unreadable_block || !history_.seal_segment(segment)) return;
    download_segment(round, segment.id, segment.size);
    record_damage(segment.id, SegmentDamage::corrupt);
    rewritten_ids_.insert(segment.id);
  });
}

// The intact entries move to a new segment. The damaged one is then missing, so restore_segments downloads it.
void ArchiveSynchronizer::rewrite_damaged_segments(Round& round) {
  for (const SegmentId id : std::set(damaged_ids_)) {
    const SegmentFile segment = history_.get_segments().at(id);
    // The damaged file is the evidence of its loss for a wiped archive, and for a query of the data directory.
    if (!history_.seal_segment(segment) || get_watermark(id).size < segment.size ||
        round.archive->has_pending_loss(config_.gateway_id, id)) {
      continue;
    }
    process_segment(round, [&] {
      std::vector<LedgerEntry> entries;
      if (!rewritten_ids_.contains(id)) {
        scan_segment(storage_, segment, 0,
                     [&](LedgerEntry& entry, std::size_t) { entries.push_back(std::move(entry)); });
      }
      const SegmentFile replacement = history_.write_segment(entries, id);
      rewritten_ids_.insert(id);
      history_.remove_segment(id);
      rewritten_ids_.erase(id);
      damaged_ids_.erase(id);
      if (replacement.size > 0) upload_segment(round, replacement);
    });
  }
}

void ArchiveSynchronizer::expire_segments(Round& round) {
  for (const auto& item : history_.get_segments()) {
    const SegmentFile& segment = item.second;
    if (!is_expired(segment.id, round.time)) break;
    if (segment.size > get_watermark(segment.id).size || !history_.seal_segment(segment)) continue;
    process_segment(round, [&] {
      history_.remove_segment(segment.id);
      damaged_ids_.erase(segment.id);
    });
  }
}

void ArchiveSynchronizer::restore_segments(Round& round) {
  const auto segments = history_.get_segments();
  Watermarks expired_watermarks;
  for (const auto& item : Watermarks(watermarks_)) {
    const SegmentId id = item.first;
    const MinuteRange minutes = item.second.minutes;
    const std::size_t local_size = segments.contains(id) ? segments.at(id).size : 0;
    if (local_size >= item.second.size || id > round.time.wall) continue;
    if (is_expired(id, round.time)) {
      // Until then, the watermark keeps other gateways from deleting entries whose time may be wrong.
      if (round.time.compute_expiry_time(config_.archive_retention)) expired_watermarks[id] = {local_size, minutes};
      continue;
    }
    // Two gateways with one id would download each other's segments without end.
    if (duplicate_detector_.has_duplicate() || downloaded_sizes_[id] >= item.second.size) continue;
    if (!process_segment(round, [&] { download_segment(round, id, local_size); })) break;
  }
  if (!expired_watermarks.empty()) commit_batch(round, {}, expired_watermarks);
}

void ArchiveSynchronizer::download_segment(Round& round, SegmentId id, std::size_t local_size) {
  const auto [archived_size, minutes] = get_watermark(id);
  const std::vector<LedgerEntry> entries = round.archive->read_uploaded_entries(config_.gateway_id, minutes);
  const SegmentFile restored = history_.write_segment(entries, id);
  commit_batch(round, {}, {{id, {local_size, minutes}}, {restored.id, {restored.size, minutes}}});
  downloaded_sizes_[id] = archived_size;
  restored_entry_count_ += entries.size();
}

void ArchiveSynchronizer::record_damage(SegmentId id, SegmentDamage damage) {
  if (damage != SegmentDamage::none && damaged_ids_.insert(id).second) history_.count_damage(damage);
}

void ArchiveSynchronizer::commit_batch(Round& round, const std::vector<LedgerEntry>& entries,
                                       const Watermarks& watermarks) {
  WatermarkSizes required_sizes;
  for (const auto& [id, watermark] : watermarks) required_sizes[id] = get_watermark(id).size;
  duplicate_detector_.add_known_watermarks(watermarks);
  round.archive->write_dependent_batch(config_.gateway_id, entries, watermarks, required_sizes);
  const std::scoped_lock lock(watermark_mutex_);
  for (const auto& [id, watermark] : watermarks) watermarks_[id] = watermark;
}

Watermark ArchiveSynchronizer::get_watermark(SegmentId id) const {
  const std::scoped_lock lock(watermark_mutex_);
  const auto position = watermarks_.find(id);
  return position != watermarks_.end() ? position->second : Watermark{};
}

WatermarkSizes ArchiveSynchronizer::get_pending_sizes() const {
  WatermarkSizes sizes;
  for (const auto& [id, segment] : history_.get_segments()) {
    if (segment.size > get_watermark(id).size) sizes[id] = segment.size;
  }
  return sizes;
}

std::size_t ArchiveSynchronizer::compute_backlog_bytes() const {
  std::size_t backlog_bytes = 0;
  for (const auto& [id, segment] : history_.get_segments()) {
    backlog_bytes += segment.size - std::min(segment.size, get_watermark(id).size);
  }
  return backlog_bytes;
}

bool ArchiveSynchronizer::is_expired(SegmentId id, LedgerTime now) const {
  const std::optional<WallTime> expiry_time = now.compute_expiry_time(config_.log_retention);
  return expiry_time && id < *expiry_time - kMaxSegmentAge;
}

Duration ArchiveSynchronizer::draw_delay(Duration maximum) {
  return maximum - Duration{random_() % (maximum.count() * 9 / 10)};
}

void ArchiveSynchronizer::collect_health(LedgerHealth& health, Timestamp now) const {
  disk_errors_.add_to_status(health.disk);
  archive_errors_.add_to_status(health.archive);
  if (duplicate_detector_.has_duplicate() && health.archive.current_error.empty()) {
    health.archive.current_error =
        fmt::format("another gateway writes to this archive as gateway_id {}; give each a unique id, and restart both",
                    config_.gateway_id);
  }
  health.restored_entry_count = restored_entry_count_;
  health.archive_backlog_bytes = compute_backlog_bytes();
  if (health.archive_backlog_bytes > 0) health.archive_backlog_age = std::max(now - complete_time_.load(), Duration{});
}

}  // namespace vuora
