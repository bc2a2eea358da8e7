#include "gateway/archive/archive_retention.h"

#include <spdlog/spdlog.h>

#include "gateway/archive/value_file.h"

namespace vuora {
namespace {

constexpr Duration kExpiryBatchInterval = 1s;
/// Each restore of a segment lowers its id by up to a second.
constexpr Duration kMaxRestoredIdShift = 1min;

}  // namespace

ArchiveRetention::ArchiveRetention(const LedgerServiceConfig& config)
    : gateway_id_(config.gateway_id),
      log_retention_(config.log_retention),
      retention_(config.archive_retention.value()),
      mirror_(config.data_directory),
      path_(config.data_directory / "uploader_clocks.v1"),
      observations_(read_value_file<std::vector<UploaderObservation>>(path_)) {}

Duration ArchiveRetention::delete_expired_connections(SqlArchive& archive, LedgerTime now) {
  std::optional<WallTime> expiry_time = std::exchange(expiry_time_, std::nullopt);
  if (!expiry_time) {
    now.retention_limit = std::min(now.retention_limit, observe_uploaders(archive, now.running_duration));
    expiry_time = now.compute_expiry_time(retention_);
  }
  const auto mirror_keys = [&](std::span<const ConnectionKey> keys) {
    try {
      mirror_.add_keys(keys, floor_to_minute(*expiry_time));
    } catch (const std::runtime_error& error) {
      spdlog::warn("only the archive has the ids of {} expired connections: {}", keys.size(), error.what());
    }
  };
  if (expiry_time && archive.delete_connections(gateway_id_, floor_to_minute(*expiry_time), mirror_keys)) {
    expiry_time_ = expiry_time;
    return kExpiryBatchInterval;
  }
  // The first intervals are short, because gateways that start together have yet to expire their oldest segments.
  interval_ = std::min(2 * interval_, kMaxInterval);
  return interval_;
}

ArchiveRetention::UploaderObservation ArchiveRetention::observe_uploader(GatewayId uploader_id, SegmentRange segments,
                                                                         Duration running_duration) const {
  UploaderObservation current{uploader_id,
                              {segments.oldest_id.time_since_epoch().count(), log_retention_, running_duration},
                              {segments.newest_id.time_since_epoch().count(), {}, running_duration}};
  if (!observations_) return current;
  const auto earlier = std::ranges::find(*observations_, uploader_id, &UploaderObservation::uploader_id);
  if (earlier == observations_->end()) {
    current.oldest.initial_age = {};
    return current;
  }
  if (earlier->newest.segment_id_ns == current.newest.segment_id_ns) current.newest = earlier->newest;
  // Only the expiry of its predecessor shows that the oldest segment is as old as the log's retention.
  const Duration advance = current.oldest.get_segment_time() - earlier->oldest.get_segment_time();
  if (advance < -kMaxRestoredIdShift) {
    current.oldest.initial_age = {};
  } else if (advance <= 0s) {
    current.oldest = earlier->oldest;
  }
  return current;
}

WallTime ArchiveRetention::observe_uploaders(SqlArchive& archive, Duration running_duration) {
  WallTime fleet_time = WallTime::max();
  std::vector<UploaderObservation> observations;
  for (const auto& [uploader_id, segments] : archive.read_segment_ranges()) {
    if (uploader_id == gateway_id_) continue;
    UploaderObservation& uploader =
        observations.emplace_back(observe_uploader(uploader_id, segments, running_duration));
    for (SegmentObservation* segment : {&uploader.oldest, &uploader.newest}) {
      // A new calibration resets `running_duration`.
      segment->running_duration = std::min(segment->running_duration, running_duration);
      // A segment that has been seen for the whole retention has expired, whatever its id.
      const Duration observed_duration = running_duration - segment->running_duration;
      if (observed_duration >= retention_) continue;
      fleet_time = std::min(fleet_time, segment->get_segment_time() + segment->initial_age + observed_duration);
    }
  }
  if (std::exchange(observations_, observations) != observations) write_value_file(path_, observations);
  return fleet_time;
}

}  // namespace vuora
