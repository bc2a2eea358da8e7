#pragma once

#include "lab/check/distribution.h"
#include "lab/check/rig_health.h"

namespace vuora {

struct PictureStatistics {
  std::int64_t whole_second_count = 0;
  std::int64_t smooth_second_count = 0;
  std::int64_t freeze_count = 0;
  Distribution session_max_ages;
  Duration worst_freeze{};
};

/// What one group's users experienced after the warm-up. Delays are in milliseconds, beyond the link's one-way delay.
struct GroupStatistics {
  bool is_light = false;  // It offers under a quarter of its links' capacity, and of its fair share.
  double session_seconds = 0;
  double left_out_seconds = 0;   // The part in which the session's own rig was late.
  Distribution left_out_delays;  // Of the frames in `frame_delays` that were in transit then.
  PictureStatistics pictures_without_late_rig;

  Distribution frame_delays;
  std::map<GatewayId, Distribution> frame_delays_by_gateway;  // By the session's gateway at the capture.
  Distribution session_p99_delays;
  Distribution session_fps;
  std::int64_t shown_frame_count = 0;
  EnumArray<LossReason, std::int64_t> lost_frame_counts;
  EnumArray<MessageChannel, Distribution> message_delays;
  PictureStatistics pictures;

  std::int64_t offered_bytes = 0;
  std::int64_t sent_payload_bytes = 0;  // Of the frames of which a gateway sent anything.
  std::int64_t shown_bytes = 0;
  std::int64_t wire_bytes = 0;
  std::int64_t datagram_count = 0;
  std::int64_t queue_drop_count = 0;  // By a queue or a policer.
  std::int64_t host_network_drop_count = 0;
  double link_capacity_bytes = 0;  // Of all of its links together.
  double wire_rate_sum = 0;        // This and the next are over sessions, for Jain's index.
  double squared_wire_rate_sum = 0;
  Distribution session_estimates;  // Each session's median capacity estimate, in Mbps.
};

[[nodiscard]] std::vector<GroupStatistics> compute_group_statistics(const RunRecords& run, const RigHealth& rig);

/// Sets `is_light`, from the statistics of the whole run.
void mark_light_groups(const RunRecords& run, std::vector<GroupStatistics>& groups);

}  // namespace vuora
