#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Judges one gateway by the echoes of the endpoint's own heartbeats, which covers both directions of the path.
/// Every duration counts from when an echo was due, so no verdict depends on the distance to the gateway.
class EchoMonitor {
 public:
  /// advance_time must be called at least this often. A longer interval is a pause of the endpoint's own process.
  static constexpr Duration kMaxTimeStep = 100ms;

  struct StallSummary {
    Duration total{};
    Duration longest{};
  };

  /// `max_echo_delay` includes the round trip.
  void record_heartbeat(Duration max_echo_delay, Timestamp now);
  /// Returns false, and changes nothing, unless `echoed_time` is newer than every earlier echo's.
  bool record_echo(Timestamp echoed_time, Timestamp now);
  void record_round_trip(Duration round_trip);
  /// Records an answer from another gateway, which shows that the endpoint's own link and process work.
  void record_other_echo(Timestamp now);
  void advance_time(Timestamp now);
  /// Records that the gateway and this end together took `lateness` too long for an echo, and that a client's path
  /// was `path_lateness` slower than any queue explains. That may be a new route, so it is not lasting lateness.
  void record_lateness(Duration lateness, Duration path_lateness, Timestamp now);
  [[nodiscard]] bool has_lateness_sample() const { return lateness_time_.has_value(); }
  /// Returns the peak of the recent samples. It decays only with new ones.
  [[nodiscard]] Duration get_lateness() const { return lateness_; }
  /// Returns the lower of the last two samples, which ignores a lone stall, or else the end's own lateness.
  [[nodiscard]] Duration get_lasting_lateness() const {
    return std::max(std::min(last_samples_[0], last_samples_[1]), own_lateness_);
  }
  void set_own_lateness(Duration lateness) { own_lateness_ = lateness; }
  /// Every echo is due this much later, also the ones that are already unanswered.
  void set_tolerance(Duration tolerance) { tolerance_ = tolerance; }
  [[nodiscard]] Duration get_tolerance() const { return tolerance_; }
  /// See ClientEcho::heartbeat_interval.
  void set_assigned_interval(Duration interval) { assigned_interval_ = interval; }
  [[nodiscard]] Duration get_assigned_interval() const { return assigned_interval_; }

  [[nodiscard]] bool has_echoed() const { return echoed_time_.has_value(); }
  /// Returns when the newest heartbeat that has an echo was sent.
  [[nodiscard]] std::optional<Timestamp> get_echoed_time() const { return echoed_time_; }
  /// Returns the minimum of the last few samples, which follows a change of route and ignores a stall.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  /// Returns for how long an echo has been due.
  [[nodiscard]] Duration get_unanswered_time() const { return std::max(unanswered_time_ - tolerance_, Duration{}); }
  /// The same, without the tolerance.
  [[nodiscard]] Duration get_silence() const { return unanswered_time_; }
  /// Returns when the oldest unanswered heartbeat's echo was or will be due, without the tolerance, or kNever.
  [[nodiscard]] Timestamp get_due_time() const { return due_time_; }
  /// Returns when is_overdue will become true unless an echo arrives; kNever if it is true or no echo is expected.
  [[nodiscard]] Timestamp get_overdue_time() const;
  [[nodiscard]] bool is_overdue() const;
  [[nodiscard]] bool is_silent() const;
  [[nodiscard]] bool is_silent_without_tolerance() const;
  /// Meaningful only for heartbeats that the gateway echoes at once.
  [[nodiscard]] bool is_last_echo_late() const { return is_last_echo_late_; }
  /// Returns whether another gateway has answered since this one's echo became due.
  [[nodiscard]] bool has_other_echo() const { return other_echo_time_.has_value(); }
  /// Returns whether the gateway is silent although another gateway has kept echoing.
  [[nodiscard]] bool has_failed() const;
  /// Summarizes the periods within the last `window` in which echoes were missing or far behind.
  [[nodiscard]] StallSummary summarize_stalls(Duration window, Timestamp now) const;

 private:
  struct Heartbeat {
    Timestamp send_time;
    Timestamp due_time;
  };
  struct Stall {
    Timestamp start_time;
    Timestamp end_time;
  };

  void record_stall(Timestamp start_time, Timestamp now);

  std::optional<Timestamp> echoed_time_;
  Timestamp due_time_ = kNever;  // The earliest of `unanswered_heartbeats_`.
  Timestamp time_ = Timestamp::min();
  Timestamp pause_end_time_ = Timestamp::min();  // Of the endpoint's own process.
  Duration unanswered_time_{};
  Duration round_trip_{};
  Duration assigned_interval_{};
  bool is_last_echo_late_ = false;
  Duration lateness_{};
  std::array<Duration, 2> last_samples_{};
  std::optional<Timestamp> lateness_time_;
  Duration own_lateness_{};
  Duration tolerance_{};
  // The latest uninterrupted run of answers from other gateways while this gateway's echo was due.
  std::optional<Timestamp> other_echo_time_;
  Duration other_echo_duration_{};
  boost::container::static_vector<Heartbeat, 16> unanswered_heartbeats_;
  boost::container::static_vector<Duration, 4> round_trips_;
  boost::container::static_vector<Stall, 8> stalls_;
};

}  // namespace vuora
