#include "core/ledger/disk_bypass.h"

namespace vuora {
namespace {

/// One segment id serves the uploads of a minute. It lies this far in the future, and the ArchiveSynchronizer restores
/// only segments of the past, so it cannot delete a watermark that an upload is still extending.
constexpr Duration kSegmentIdLead = 3min;
/// How often a gateway without a disk checks that the archive still has its entries.
constexpr Duration kVerificationInterval = 20s;

}  // namespace

bool DiskBypass::upload_backlog(Duration min_age, LedgerTime now) {
  return errors_.run_attempt([&] {
    std::vector<EntryBatch> batches = backlog_.get_unsaved_batches();
    const bool is_upload_due = !batches.empty() && now.monotonic - batches.front().enqueue_time >= min_age;
    if (!is_upload_due && now.monotonic < verification_time_ && min_age >= 0s) return;
    std::vector<EntryBatch> unlogged_batches = backlog_.get_unlogged_batches();
    if (unlogged_batches.empty()) {
      verification_time_ = kNever;
      return;
    }
    const std::shared_ptr<Archive> archive = connect_archive_();
    const std::size_t stored_size = archive->read_watermarks(gateway_id_)[segment_id_].size;
    if (stored_size < watermark_.size) batches = std::move(unlogged_batches);
    if (!batches.empty()) upload_batches(*archive, batches, {{segment_id_, stored_size}}, now.wall);
    verification_time_ = now.monotonic + kVerificationInterval;
  });
}

void DiskBypass::upload_batches(Archive& archive, const std::vector<EntryBatch>& batches,
                                const WatermarkSizes& required_sizes, WallTime now) {
  const bool is_new_segment = segment_minute_ != floor_to_minute(now);
  const SegmentId segment_id = is_new_segment ? history_.reserve_segment_id(now + kSegmentIdLead) : segment_id_;
  Watermark watermark = is_new_segment ? Watermark{} : watermark_;
  ++watermark.size;
  std::vector<LedgerEntry> entries;
  for (const EntryBatch& batch : batches) entries.insert(entries.end(), batch.entries->begin(), batch.entries->end());
  for (const LedgerEntry& entry : entries) watermark.minutes.extend_to(entry.get_minute());
  archive.write_dependent_batch(gateway_id_, entries, {{segment_id, watermark}}, required_sizes);
  segment_minute_ = floor_to_minute(now);
  segment_id_ = segment_id;
  watermark_ = watermark;
  backlog_.mark_archived(batches.back().sequence);
}

}  // namespace vuora
