#include "gateway/archive/upload_progress_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/ledger/log_format.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// The delay after each minute's end, which follows that of the ArchiveSynchronizer.
constexpr Duration kMinProgressDelay = 21s;
constexpr Duration kMaxProgressJitter = 8s;

Duration draw_retry_delay() { return 2s + generate_random_delay(4s); }

bool is_log_archived(const std::vector<SegmentFile>& segments, Watermarks watermarks) {
  return std::ranges::all_of(segments, [&](const SegmentFile& segment) {
    return segment.kind != SegmentKind::history || segment.size <= watermarks[segment.id].size;
  });
}

}  // namespace

Duration UploadProgressWriter::write_progress(Minute current_minute, const LedgerHealth& health, bool is_stopping) {
  const bool is_upload_pending =
      has_written_ && (!health.archive.current_error.empty() || health.archive_backlog_bytes > 0);
  if (is_upload_pending && !is_stopping) return draw_retry_delay();
  try {
    // Reading the log can block, and the previous process's stop must not outlast that.
    const bool may_be_complete =
        (has_written_ || is_stopping) && health.unsaved_entry_count == 0 && health.archive.current_error.empty();
    const std::vector<SegmentFile> segments = may_be_complete ? list_segments(storage_) : std::vector<SegmentFile>{};
    const std::set<GatewayId> gateway_ids = may_be_complete ? list_gateway_ids_() : std::set<GatewayId>{};
    bool is_complete = false;
    archive_.run_operation([&](SqlArchive& archive) {
      archive_list_.register_archive(archive, true);
      archive.add_unknown_gateways(gateway_ids);
      is_complete = may_be_complete && is_log_archived(segments, archive.read_watermarks(gateway_id_));
      archive.write_progress(gateway_id_, is_complete ? UploadProgress{current_minute, is_stopping, run_number_}
                                                      : UploadProgress{.run_number = run_number_});
      if (!has_written_ && archive.is_restricted()) {
        spdlog::warn(
            "the archive's role lacks CREATE on its schema or INSERT on a ledger table, so ledger queries will fail "
            "while this gateway is stopped");
      }
    });
    has_written_ = true;
    if (!is_complete) return draw_retry_delay();
    const WallTime now = get_wall_time();
    return floor_to_minute(now) + 1min + kMinProgressDelay + generate_random_delay(kMaxProgressJitter) - now;
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot record the upload progress: {}", error.what());  // The synchronizer reports the failure.
    return draw_retry_delay();
  }
}

}  // namespace vuora
