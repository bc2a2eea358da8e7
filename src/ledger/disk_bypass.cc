#include "ledger/disk_bypass.h"

namespace vuora {
namespace {

/// One segment id serves the uploads of a minute. It lies this far in the future, and the Replicator restores only
/// segments of the past, so it cannot delete a watermark that an upload is still extending.
constexpr Duration kSegmentIdLead = 3min;

}  // namespace

bool DiskBypass::upload_backlog(Duration min_age, LedgerTime now) {
  return errors_.run_attempt([&] {
    const std::vector<EntryBatch> batches = backlog_.get_unsaved_batches();
    if (batches.empty() || now.monotonic - batches.front().enqueue_time < min_age) return;
    const std::shared_ptr<Archive> archive = connect_archive_();
    if (segment_minute_ != floor_to_minute(now.wall)) {
      segment_minute_ = floor_to_minute(now.wall);
      segment_id_ = history_.create_segment_id(now.wall + kSegmentIdLead);
      watermark_ = {.size = 1};
    }
    std::vector<LedgerEntry> entries;
    for (const EntryBatch& batch : batches) entries.insert(entries.end(), batch.entries->begin(), batch.entries->end());
    for (const LedgerEntry& entry : entries) watermark_.minutes.extend_to(entry.get_minute());
    archive->write_batch(gateway_id_, entries, {{segment_id_, watermark_}});
    backlog_.mark_archived(batches.back().sequence);
  });
}

}  // namespace vuora
