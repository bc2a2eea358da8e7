#pragma once

#include "gateway/archive/expired_key_mirror.h"
#include "gateway/archive/ledger_service.h"
#include "gateway/archive/sql_archive.h"

namespace vuora {

/// Applies `archive_retention` to an archive that other gateways may share, whose entries follow their own clocks.
///
/// A gateway's clock has reached at least the id of its newest segment, plus the running time for which this gateway
/// has seen that segment. Its oldest segment shows how far it has let its own history expire. The earliest of all
/// these times decides what is deleted.
class ArchiveRetention {
 public:
  /// `config.archive_retention` must be set.
  explicit ArchiveRetention(const LedgerServiceConfig& config);

  /// Deletes one batch, and returns the delay until the next call. Throws ArchiveError or std::system_error.
  [[nodiscard]] Duration delete_expired_connections(SqlArchive& archive, LedgerTime now);

  static constexpr Duration kMaxInterval = 10min;

 private:
  /// The encoding of both structures is a disk format.
  struct SegmentObservation {
    std::int64_t segment_id_ns = 0;
    Duration initial_age{};       // The segment's age by its uploader's clock when it was first seen.
    Duration running_duration{};  // Of this gateway at that time.

    [[nodiscard]] WallTime get_segment_time() const { return clamp_entry_time(WallTime{Duration{segment_id_ns}}); }
    bool operator==(const SegmentObservation&) const = default;
  };

  struct UploaderObservation {
    GatewayId uploader_id = 0;
    SegmentObservation oldest;
    SegmentObservation newest;

    bool operator==(const UploaderObservation&) const = default;
  };

  [[nodiscard]] UploaderObservation observe_uploader(GatewayId uploader_id, SegmentRange segments,
                                                     Duration running_duration) const;
  /// Returns a time that the clock of every other uploader has reached.
  WallTime observe_uploaders(SqlArchive& archive, Duration running_duration);

  GatewayId gateway_id_;
  Duration log_retention_;
  Duration retention_;
  ExpiredKeyMirror mirror_;
  std::filesystem::path path_;
  std::optional<std::vector<UploaderObservation>> observations_;
  std::optional<WallTime> expiry_time_;  // Set while expired connections remain.
  Duration interval_ = 1s;
};

}  // namespace vuora
