#include "core/ledger/urgent_uploader.h"

#include <algorithm>

#include "core/ledger/error_tracker.h"

namespace vuora {
namespace {

/// The mean rate of connections is at most that of the uploads after closes.
constexpr Duration kUrgentUploadInterval = 1s;
constexpr int kUrgentUploadBurstCount = 4;

}  // namespace

Timestamp UrgentUploader::upload_entries(Timestamp now) {
  if (now < next_upload_time_) return next_upload_time_;
  const std::vector<LedgerEntry> entries = collector_.take_urgent_entries();
  if (!entries.empty()) {
    copy_entries_(entries);
    next_upload_time_ = std::max(next_upload_time_, now - (kUrgentUploadBurstCount - 1) * kUrgentUploadInterval) +
                        kUrgentUploadInterval;
    ErrorTracker<ArchiveError>().run_attempt([&] { connect_archive_()->write_batch(gateway_id_, entries, {}); });
  }
  return now + kUrgentUploadInterval;
}

}  // namespace vuora
