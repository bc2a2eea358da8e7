#pragma once

// A log file is a sequence of frames, with little-endian integers:
//   "VLOG" | checksum (8 bytes) | format version (2) | payload size (2) | LedgerEntry, encoded by protocol/codec.h
// The checksum is XXH3 of the rest of the frame, seeded with the segment id.

#include "core/ledger/archive.h"
#include "core/ledger/log_storage.h"

namespace vuora {

/// `history` segments hold each minute's entries and the closed records, and are uploaded.
/// `open` segments hold snapshots of the open connections, and are compacted to the newest.
VUORA_ENUM(SegmentKind, history, open);

/// A segment takes no more entries once it has reached this size or age. A segment is processed in memory as a whole.
inline constexpr std::size_t kMaxSegmentSize = 4'000'000;
inline constexpr Duration kMaxSegmentAge = 1h;

struct SegmentFile {
  SegmentKind kind = SegmentKind::history;
  SegmentId id;
  std::size_t size = 0;

  [[nodiscard]] std::string get_name() const;
};

/// Returns the segments in id order within each kind, and ignores other files.
[[nodiscard]] std::vector<SegmentFile> list_segments(const LogStorage& storage);

void append_frame(const LedgerEntry& entry, SegmentId segment_id, ByteVector& output);

/// `torn`: the file ends within a frame. `corrupt`: any other invalid bytes.
VUORA_ENUM(SegmentDamage, none, torn, corrupt);

using FrameVisitor = std::function<void(LedgerEntry& entry, std::size_t end_offset)>;

/// Visits each intact frame from `offset` on, also after damaged ones. With `session_id`, it may skip other sessions.
/// Throws StorageError if the file is unreadable, or has an intact frame that only a later release can decode.
SegmentDamage scan_segment(const LogStorage& storage, const SegmentFile& segment, std::size_t offset,
                           const FrameVisitor& visit_frame, std::optional<SessionId> session_id = {});

}  // namespace vuora
