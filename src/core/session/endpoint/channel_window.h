#pragma once

#include "core/session/endpoint/clock_offset.h"

namespace vuora {

/// The congestion window of the reliable channels in one direction, in segments. Like LEDBAT, it keeps a short queue
/// on the forward path, so it yields to all other traffic.
class ChannelWindow {
 public:
  /// The queue may hold `target_delay` or `target_segment_count`, whichever is more.
  struct Profile {
    Duration target_delay{};
    double target_segment_count = 0;
    double loss_gain = 0;  // A round trip shrinks the window by this multiple of its fraction of lost segments.
  };

  /// Segments wait in the gateway, which sends them when video leaves capacity and handles the access link's loss.
  static constexpr Profile kDownstreamProfile{.target_delay = 0ms, .target_segment_count = 48, .loss_gain = 0.5};
  /// Segments share the access link's queue with input, audio and feedback.
  static constexpr Profile kUpstreamProfile{.target_delay = 4ms, .target_segment_count = 1.5, .loss_gain = 3};

  explicit ChannelWindow(const Profile& profile, Duration round_trip = {})
      : profile_(profile), round_trip_(round_trip) {}

  /// `flight_count` segments, including the sampled one, were unacknowledged when it was sent.
  void record_acknowledgment(const ClockOffset::Sample& sample, std::size_t flight_count,
                             std::size_t acknowledged_count, std::size_t lost_count);
  /// Returns whether a segment may join `flight_count` unacknowledged ones.
  [[nodiscard]] bool is_open(std::size_t flight_count) const;
  /// Records a segment that joins `flight_count` others, and returns the pacing interval until the next one.
  [[nodiscard]] Duration record_send(std::size_t flight_count, Timestamp now);
  /// Returns the newest round trip, including the receiver's delay.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

 private:
  static constexpr double kInitialSize = 16;

  struct Round {
    Timestamp start_time = Timestamp::min();
    Duration min_queue_delay = Duration::max();
    std::size_t acknowledged_count = 0;
    std::size_t lost_count = 0;
    bool is_window_limited = false;
  };

  void finish_round(Timestamp now);
  [[nodiscard]] double compute_excess_count(Duration queue_delay) const;

  Profile profile_;
  double size_ = kInitialSize;
  bool is_slow_start_ = true;
  ClockOffset path_delay_;
  Timestamp path_measurement_time_ = Timestamp::min();  // When `path_delay_` was last measured with an empty queue.
  bool is_draining_ = false;
  Duration previous_queue_delay_{};
  Duration round_trip_{};
  Round round_;
};

}  // namespace vuora
