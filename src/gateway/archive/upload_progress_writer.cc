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

}  // namespace

Duration UploadProgressWriter::write_progress(Minute current_minute, const LedgerHealth& health, bool is_stopping) {
  const bool is_upload_pending =
      has_written_ && (!health.archive.current_error.empty() || health.archive_backlog_bytes > 0);
  if (is_upload_pending && !is_stopping) return draw_progress_delay(kProgressRetryInterval);
  try {
    const std::shared_ptr<SqlArchive> archive = connect_archive_();
    // Reading the log can block, and the previous process's stop must not outlast that.
    if (!has_written_ && !is_stopping) {
      archive->write_progress(gateway_id_, {.run_number = run_number_});
      if (archive->is_restricted()) {
        spdlog::warn(
            "the archive's role lacks CREATE on its schema or INSERT on a ledger table, so ledger queries will fail "
            "while this gateway is stopped");
      }
    } else {
      const bool is_complete =
          health.unsaved_entry_count == 0 && health.archive.current_error.empty() && is_log_archived(*archive);
      archive->write_progress(gateway_id_, is_complete ? UploadProgress{current_minute, is_stopping, run_number_}
                                                       : UploadProgress{.run_number = run_number_});
    }
    has_written_ = true;
    std::string identity = is_stopping ? "" : archive->read_identity();
    const std::scoped_lock lock(identity_mutex_);
    archive_identity_ = std::move(identity);
    return draw_progress_delay(kProgressInterval);
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot record the upload progress: {}", error.what());  // The replicator reports the failure.
    return draw_progress_delay(kProgressRetryInterval);
  }
}

bool UploadProgressWriter::is_log_archived(SqlArchive& archive) const {
  const std::vector<SegmentFile> segments = list_segments(storage_);
  Watermarks watermarks = archive.read_watermarks(gateway_id_);
  return std::ranges::all_of(segments, [&](const SegmentFile& segment) {
    return segment.kind != SegmentKind::history || segment.size <= watermarks[segment.id].size;
  });
}

std::string UploadProgressWriter::get_archive_identity() const {
  const std::scoped_lock lock(identity_mutex_);
  return archive_identity_;
}

}  // namespace vuora
