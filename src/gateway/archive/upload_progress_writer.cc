#include "gateway/archive/upload_progress_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/ledger/log_format.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// Each delay is drawn from half to one and a half times these, so that gateways do not connect together.
constexpr Duration kProgressInterval = 1min;
constexpr Duration kProgressRetryInterval = 4s;

Duration draw_progress_delay(Duration mean) { return (mean / 2) + generate_random_delay(mean); }

bool is_log_archived(const std::vector<SegmentFile>& segments, Watermarks watermarks) {
  return std::ranges::all_of(segments, [&](const SegmentFile& segment) {
    return segment.kind != SegmentKind::history || segment.size <= watermarks[segment.id].size;
  });
}

}  // namespace

Duration UploadProgressWriter::write_progress(Minute current_minute, const LedgerHealth& health, bool is_stopping) {
  const bool is_upload_pending =
      has_written_ && (!health.archive.current_error.empty() || health.archive_backlog_bytes > 0);
  if (is_upload_pending && !is_stopping) return draw_progress_delay(kProgressRetryInterval);
  try {
    // Reading the log can block, and the previous process's stop must not outlast that.
    const bool may_be_complete =
        (has_written_ || is_stopping) && health.unsaved_entry_count == 0 && health.archive.current_error.empty();
    const std::vector<SegmentFile> segments = may_be_complete ? list_segments(storage_) : std::vector<SegmentFile>{};
    std::string identity;
    archive_.run_operation([&](SqlArchive& archive) {
      archive_list_.register_archive(archive, true);
      const bool is_complete = may_be_complete && is_log_archived(segments, archive.read_watermarks(gateway_id_));
      archive.write_progress(gateway_id_, is_complete ? UploadProgress{current_minute, is_stopping, run_number_}
                                                      : UploadProgress{.run_number = run_number_});
      if (!has_written_ && archive.is_restricted()) {
        spdlog::warn(
            "the archive's role lacks CREATE on its schema or INSERT on a ledger table, so ledger queries will fail "
            "while this gateway is stopped");
      }
      if (!is_stopping) identity = archive.read_identity();
    });
    has_written_ = true;
    const std::scoped_lock lock(identity_mutex_);
    archive_identity_ = std::move(identity);
    return draw_progress_delay(kProgressInterval);
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot record the upload progress: {}", error.what());  // The replicator reports the failure.
    return draw_progress_delay(kProgressRetryInterval);
  }
}

std::string UploadProgressWriter::get_archive_identity() const {
  const std::scoped_lock lock(identity_mutex_);
  return archive_identity_;
}

}  // namespace vuora
