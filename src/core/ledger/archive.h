#pragma once

#include <functional>
#include <memory>
#include <stdexcept>

#include "core/ledger/connection_history.h"

namespace vuora {

class ArchiveError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Names a log segment. It is close to the segment's creation time, and is never reused for other content.
using SegmentId = WallTime;

/// The archive holds the entries in the first `size` bytes of a log segment. They lie within `minutes`.
struct Watermark {
  std::size_t size = 0;
  MinuteRange minutes{.start = Minute::max(), .end = Minute::min()};

  bool operator==(const Watermark&) const = default;
};

using Watermarks = std::map<SegmentId, Watermark>;

/// The least size of each of some watermarks.
using WatermarkSizes = std::map<SegmentId, std::size_t>;

/// A log segment was damaged before its upload. The entries that it lost belong to `minutes`.
struct LogLoss {
  GatewayId uploader_id = 0;
  SegmentId segment_id;
  MinuteRange minutes;
};

inline constexpr const char* kLostWatermarkMessage = "archive: it was restored or wiped during an upload";

/// One connection to the fleet's archive. Each method may block, and throws ArchiveError on failure.
class Archive {
 public:
  virtual ~Archive() = default;

  [[nodiscard]] virtual Watermarks read_watermarks(GatewayId uploader_id) = 0;
  /// Merges `entries` and replaces `watermarks` in one transaction. A watermark of size 0 is deleted.
  void write_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries, const Watermarks& watermarks) {
    write_dependent_batch(uploader_id, entries, watermarks, {});
  }
  /// The same, for `watermarks` that also cover entries of earlier batches. It fails unless the stored watermarks still
  /// have `required_sizes`, because a restore of the archive has then removed those entries.
  virtual void write_dependent_batch(GatewayId uploader_id, const std::vector<LedgerEntry>& entries,
                                     const Watermarks& watermarks, const WatermarkSizes& required_sizes) = 0;
  /// Returns at least the entries within `minutes` that `uploader_id` wrote, merged with other gateways' copies.
  [[nodiscard]] virtual std::vector<LedgerEntry> read_uploaded_entries(GatewayId uploader_id, MinuteRange minutes) = 0;
  /// Makes the queries of `loss.minutes` fail, until an operator discards the loss.
  virtual void write_loss(const LogLoss& loss) = 0;
  /// Returns whether the segment has a loss that is not discarded.
  [[nodiscard]] virtual bool has_pending_loss(GatewayId uploader_id, SegmentId segment_id) = 0;
};

/// Returns a connection for one batch. Throws ArchiveError on failure.
using ArchiveConnector = std::function<std::shared_ptr<Archive>()>;

}  // namespace vuora
