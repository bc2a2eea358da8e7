#pragma once

#include <functional>

#include "core/base/buffer_pool.h"
#include "core/protocol/messages.h"
#include "core/session/endpoint/common/endpoint.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// After capture stops, the desktop stays open for the frame deadline plus a long round trip.
inline constexpr Duration kDesktopCloseDelay = 2 * kFrameDeadline;
/// A client whose session the desktop has not ended by then closes by itself.
inline constexpr Duration kClientCloseDelay = kDesktopCloseDelay + kMaxCloseDuration;
/// Both endpoints of a session are closed this long after its stop time.
inline constexpr Duration kWorkloadCloseTimeout = kClientCloseDelay + kMaxCloseDuration;

struct WorkloadConfig {
  Role role = Role::desktop;
  std::uint32_t process_index = 0;
  std::uint32_t restart_count = 0;  // After a restart, numbering continues from the run's records.
  std::filesystem::path run_directory;
  Timestamp start_time;  // The scenario's time 0 on the driver's clock.
  WallTime start_wall_time;
  ClusterKey cluster_key;  // The workload acts as the broker: it issues and renews its own tokens.
  std::vector<GatewayAddresses> gateways;
  double clock_drift_ppm = 0;  // Of the clock used in the protocol. The records keep the driver's clock.
  /// Optional. Returns the memory that replaces a session's state file.
  std::function<std::shared_ptr<std::uint8_t>(SessionId)> get_record_region;

  /// Returns the name of this process's part of each table.
  [[nodiscard]] std::string get_part_name() const;
};

/// The scripted users of one desktop or client process. Real nodes and the simulator run the same ones.
/// An endpoint joins, captures or records, applies `set_trace`, `force_keyframe` and `clock_offset_s`, and closes, all
/// by its own timers.
class Workload {
 public:
  virtual ~Workload() = default;

  /// The workload and `io` must outlive the endpoint.
  [[nodiscard]] virtual std::unique_ptr<Endpoint> create_endpoint(const SessionPlan& session, EndpointIo& io,
                                                                  Timestamp now) = 0;
};

/// `scenario` and `pool` must outlive the workload.
[[nodiscard]] std::unique_ptr<Workload> create_workload(const Scenario& scenario, WorkloadConfig config,
                                                        BufferPool& pool);

}  // namespace vuora
