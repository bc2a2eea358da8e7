#pragma once

#include <cstdint>
#include <string>

#include "core/base/time.h"

namespace vuora {

struct ErrorStatus {
  std::uint64_t error_count = 0;  // Since the process started.
  std::string current_error;      // Empty if the last attempt succeeded.
};

struct LedgerHealth {
  std::size_t slot_count = 0;
  std::size_t used_slot_count = 0;
  std::size_t unsaved_entry_count = 0;       // In memory only: neither the disk nor the archive has them.
  std::uint64_t skipped_snapshot_count = 0;  // Per-minute entries omitted at a full backlog. Totals stay exact.
  std::uint64_t refused_handover_count = 0;

  ErrorStatus disk;
  Duration disk_backlog_age{};  // How long the oldest queued entry has waited for the disk.
  std::size_t log_bytes = 0;
  std::uint64_t torn_segment_count = 0;     // Log files found to end in an incomplete write.
  std::uint64_t corrupt_segment_count = 0;  // Log files found with a checksum mismatch.
  std::uint64_t restored_entry_count = 0;   // Downloaded from the archive to rebuild the log.

  ErrorStatus archive;
  std::size_t archive_backlog_bytes = 0;  // Log bytes that the archive is not known to hold.
  Duration archive_backlog_age{};         // Since the archive last held the whole log. Normally under 90 s.
};

}  // namespace vuora
