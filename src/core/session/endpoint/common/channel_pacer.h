#pragma once

#include "core/session/endpoint/common/clock_offset.h"

namespace vuora {

/// The congestion control of the reliable channels in one direction. Like LEDBAT, it keeps a short queue on the forward
/// path, so it yields to all other traffic. It sets a rate, because a window would turn each delay of the
/// acknowledgments into a burst.
class ChannelPacer {
 public:
  /// The queue may hold `target_delay` or `target_segment_count`, whichever is more.
  struct Profile {
    Duration target_delay{};
    double target_segment_count = 0;
    double loss_gain = 0;       // A round trip lowers the rate by this multiple of its fraction of lost segments.
    double initial_window = 0;  // In segments.
    double slow_start_segment_count = 0;  // Slow start pauses behind this queue, or twice `target_delay`.
    int slow_start_sample_count = 0;      // It ends after this many such samples in a row. Fewer may be jitter.
  };

  /// Segments wait in the gateway, which sends them when video leaves capacity and handles the access link's loss.
  static constexpr Profile kDownstreamProfile{.target_delay = 0ms,
                                              .target_segment_count = 40,
                                              .loss_gain = 0.5,
                                              .initial_window = 16,
                                              .slow_start_segment_count = 80,
                                              .slow_start_sample_count = 2};
  /// Segments share the access link's queue with input, audio and feedback.
  static constexpr Profile kUpstreamProfile{.target_delay = 3ms,
                                            .target_segment_count = 1,
                                            .loss_gain = 2,
                                            .initial_window = 2,
                                            .slow_start_segment_count = 0.75,
                                            .slow_start_sample_count = 16};

  explicit ChannelPacer(const Profile& profile, Duration round_trip = {})
      : profile_(profile), slow_start_window_(profile.initial_window), round_trip_(round_trip) {}

  /// `in_flight_count` segments, including the sampled one, were unacknowledged when it was sent.
  void record_acknowledgment(const ClockOffset::Sample& sample, std::size_t in_flight_count,
                             std::size_t acknowledged_count, std::size_t lost_count);
  /// Returns whether a segment may join `in_flight_count` unacknowledged ones.
  [[nodiscard]] bool is_window_open(std::size_t in_flight_count) const;
  /// Records a segment that joins `in_flight_count` others, and returns the pacing interval until the next one.
  [[nodiscard]] Duration record_send(std::size_t in_flight_count, Timestamp now);
  /// A segment holds camera data. A camera runs for as long as the user types, so its queue must be shorter.
  void record_camera_segment() { round_.has_camera_data = true; }
  /// The sender has run out of data. For a camera, a rate over the capacity then shows only at each frame's end.
  void record_pause() { round_.has_pause = true; }
  /// Returns the newest round trip, including the receiver's delay, up to a bound.
  [[nodiscard]] Duration get_round_trip() const;
  /// Returns the segments per second that a backlog would leave at. It is positive.
  [[nodiscard]] double estimate_segment_rate() const;

 private:
  struct Round {
    Timestamp start_time = Timestamp::min();
    Timestamp send_time;     // Of the last segment before the round.
    Timestamp receive_time;  // Of the same, on the receiver's clock.
    Duration min_queue_delay = Duration::max();
    Duration max_queue_delay{};
    bool has_camera_data = false;
    bool has_pause = false;
    double acknowledged_count = 0;
    double lost_count = 0;

    [[nodiscard]] bool has_bursts() const { return has_camera_data && has_pause; }
    [[nodiscard]] Duration get_queue_delay() const { return has_bursts() ? max_queue_delay : min_queue_delay; }
  };

  void update_rate(const Round& next_round);
  [[nodiscard]] double compute_loss_decrease() const;
  [[nodiscard]] Duration compute_target_delay(double segment_rate) const;

  Profile profile_;
  std::optional<double> slow_start_window_;  // In segments. It replaces the rate until a queue forms.
  double segment_rate_ = 0;                  // Per second.
  double previous_rate_ = 0;                 // At which the segments that this round acknowledges were sent.
  double growth_fraction_ = 0;               // Of the rate, in the next round trip without a queue.
  int delayed_sample_count_ = 0;             // In a row, in slow start.
  double withheld_growth_ = 0;               // The segments that those samples acknowledged.
  double peak_delivery_rate_ = 0;            // In slow start.
  ClockOffset path_delay_;
  Timestamp path_measurement_time_ = Timestamp::min();  // When `path_delay_` was last measured with an empty queue.
  bool is_draining_ = false;
  Timestamp last_send_time_ = Timestamp::min();
  Timestamp last_receive_time_;  // On the receiver's clock.
  Duration queue_delay_{};
  Duration round_trip_{};
  Round round_;
};

}  // namespace vuora
