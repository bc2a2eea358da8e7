#pragma once

#include <deque>
#include <functional>

#include "core/session/endpoint/desktop/desktop_session.h"
#include "lab/check/distribution.h"
#include "lab/workload/trace_encoder.h"

namespace vuora {

/// Replaces the first bytes of each frame.
struct FrameStamp {
  std::uint64_t frame_size = 0;
  Timestamp capture_time;
};

/// One session's frame schedule and statistics, the same for every system. One thread may act as its source while
/// another acts as its sink. Read the results after both have ended.
class MeasuredSession {
 public:
  /// `start_time` must be set before any other call.
  MeasuredSession(const Scenario& scenario, const SessionPlan& plan, const Timestamp& start_time)
      : scenario_(scenario), start_time_(start_time), payloads_(scenario.seed), encoder_(scenario, plan, payloads_) {}

  /// Source: the first grant starts the capture.
  void grant_keyframe(const KeyframeGrant& grant, Timestamp now);
  /// Source: passes the next frame to `submit_frame` if it is due. Returns when to call again.
  Timestamp capture_frame(Timestamp now, const std::function<void(const EncodedFrame&)>& submit_frame);
  /// Sink: records a complete frame.
  void record_arrival(const FrameStamp& stamp);

  /// Returns the milliseconds from each scheduled tick after the warm-up to its arrival; infinite for a missing frame.
  [[nodiscard]] Distribution compute_delays(const SessionPlan& plan) const;
  /// Returns the size of the frames that arrived between the warm-up and the end of the capture.
  [[nodiscard]] PayloadBytes get_received_size() const { return received_size_; }

 private:
  [[nodiscard]] bool is_measured(Duration time) const { return time >= scenario_.warmup && time < scenario_.duration; }

  const Scenario& scenario_;
  const Timestamp& start_time_;
  PayloadGenerator payloads_;
  TraceEncoder encoder_;
  FrameIndex next_frame_index_ = 0;
  ByteVector frame_;
  Distribution delays_;
  PayloadBytes received_size_;
};

/// Indexed by session id.
using MeasuredSessions = std::deque<MeasuredSession>;

}  // namespace vuora
