#pragma once

#include <optional>

#include "core/base/units.h"
#include "core/protocol/flow_control.h"
#include "core/scheduler/worker_meter.h"

namespace vuora {

inline constexpr std::uint16_t kFullFrameRate = 60;

/// The frames per second that the gateway asks of its desktops. 0 is no limit.
struct alignas(8) FrameRateLimits {
  std::uint16_t light = 0;
  std::uint16_t heavy = 0;
  bool is_limiting = false;  // These limits, or the pacing rate, are lowered for lack of CPU time.
};

/// A gateway's flows, by the classes of FlowLimiter.
struct FlowMix {
  std::size_t light_count = 0;
  std::size_t heavy_count = 0;
  std::size_t unresponsive_count = 0;  // Their encoder ignores its rate target.

  [[nodiscard]] std::size_t get_count() const { return light_count + heavy_count; }
  void operator+=(const FlowMix& other);
};

/// What the workers have measured since the previous update.
struct CpuObservation {
  double utilization = 0;  // See CpuMeter.
  WorkerLoad worst;        // The highest values of all workers, and the sum of their counts.
  WireRate sent_rate;
  FlowMix flows;
};

/// Holds the workers' utilization just under 1 with one variable, the heavy flows' share. It sets both the pacing rate
/// and their frame rate, because bytes and messages both cost CPU time. The light flows' frame rate falls only once
/// that share is at its minimum. See journal/cpu-shortage.md. Not thread-safe.
class CpuLimiter {
 public:
  explicit CpuLimiter(WireRate max_rate) : max_rate_(max_rate), rate_limit_(max_rate) {}

  /// Call it about every 50 ms.
  void update_limits(const CpuObservation& observation, Timestamp now);
  [[nodiscard]] WireRate get_rate_limit() const { return rate_limit_; }
  [[nodiscard]] FrameRateLimits get_frame_rate_limits() const { return frame_rate_limits_; }
  /// Returns until when new sessions should not start, because a burst of handshakes takes the workers' CPU time.
  [[nodiscard]] Timestamp get_session_start_time() const { return session_start_time_; }
  /// Returns whether the workers have no CPU time for a wave of keyframes.
  [[nodiscard]] bool is_congested(Timestamp now) const;

 private:
  void update_share(const FlowMix& flows, double pressure, WireRate sent_rate, Timestamp now);
  void update_session_start_time(const WorkerLoad& worst, Timestamp now);

  WireRate max_rate_;
  WireRate rate_limit_;
  FrameRateLimits frame_rate_limits_;
  std::optional<WireRate> share_;  // The mean of the heavy flows. Unset while the CPU time suffices.
  double mean_pressure_ = 0;
  WireRate mean_sent_rate_;
  double stall_fraction_ = 0;
  std::size_t burst_stream_count_ = 0;
  Timestamp session_start_time_ = Timestamp::min();
};

}  // namespace vuora
