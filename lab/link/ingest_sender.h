#pragma once

#include "lab/link/impairment.h"
#include "lab/link/loss_schedule.h"
#include "lab/link/tcp_constants.h"

namespace vuora {

/// One direction of a TCP connection inside a data center that loses segments and acknowledgments at random.
/// It follows Linux one round trip at a time: a congestion window, RACK, a tail loss probe and timeouts with backoff.
class IngestSender {
 public:
  /// `schedule` must outlive the sender.
  IngestSender(const LossSchedule& schedule, Impairment impairment) : schedule_(&schedule), impairment_(impairment) {}

  /// Returns when a write of `segment_count` segments has arrived, or kNever if the connection times out.
  Timestamp send_segments(std::size_t segment_count, Timestamp write_time);
  /// Does the same for a SYN.
  Timestamp send_syn(Timestamp time);

 private:
  struct Flight {
    std::size_t segment_count = 0;
    std::size_t lost_count = 0;
    bool is_acknowledged = false;   // Whether any acknowledgment arrived.
    bool is_loss_reported = false;  // Whether a segment after a lost one was acknowledged.
  };

  Flight send_flight(std::size_t segment_count, Timestamp time);
  /// Returns how long further segments, one in each `segment_interval`, take to reveal the fate of `flight`.
  std::optional<Duration> probe_flight(const Flight& flight, Duration segment_interval, Timestamp time);
  bool draw_loss(Timestamp time) { return impairment_.draw_event(schedule_->get_loss_percent(time)); }

  const LossSchedule* schedule_;
  Impairment impairment_;
  double window_ = kTcpInitialSegmentCount;  // In segments.
  double slow_start_threshold_ = std::numeric_limits<double>::infinity();
  bool is_recovering_ = false;
  Timestamp finish_time_ = Timestamp::min();
  std::optional<Timestamp> last_write_time_;
  Duration write_interval_ = kMinRetransmissionTimeout;  // A moving average. It predicts the next write.
};

}  // namespace vuora
