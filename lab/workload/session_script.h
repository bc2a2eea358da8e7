#pragma once

#include "core/session/endpoint/common/endpoint_observer.h"
#include "lab/records/connection_rows.h"
#include "lab/records/table_writer.h"
#include "lab/workload/protocol_clock.h"
#include "lab/workload/workload.h"

namespace vuora {

/// Where the numbering of one end of a session continues after a restart.
struct ResumePoint {
  FrameIndex next_frame_index = 0;
  EnumArray<MessageChannel, std::int64_t> next_message_indexes;
};

/// What the scenario prescribes for one end of one session.
struct SessionScript {
  const Scenario& scenario;
  const WorkloadConfig& config;
  SessionPlan plan;
  ResumePoint resume_point;
  TableWriter<ChannelRow>* channel_writer = nullptr;
  TableWriter<ConnectionRow>* connection_writer = nullptr;
  TableWriter<StateRow>* state_writer = nullptr;

  [[nodiscard]] const Group& get_group() const { return scenario.groups[plan.group_index]; }
  /// Both times are on the driver's clock.
  [[nodiscard]] Timestamp get_join_time() const;
  [[nodiscard]] Timestamp get_close_time() const;
  [[nodiscard]] ProtocolClock create_clock() const;
  [[nodiscard]] Token create_token(Timestamp now) const;
  [[nodiscard]] EndpointConfig create_endpoint_config(Timestamp now) const;
  /// `time` is the scenario's.
  void record_dial(const DialRecord& dial, Duration time) const;
  void record_state(const SessionEvent& event, Duration time) const;
};

/// Returns a ResumePoint for each session of the scenario. After a restart, they come from the run's records.
[[nodiscard]] std::vector<ResumePoint> load_resume_points(const Scenario& scenario, const WorkloadConfig& config);

}  // namespace vuora
