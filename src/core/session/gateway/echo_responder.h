#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <random>

#include "core/protocol/messages.h"

namespace vuora {

/// The heartbeats and probes of a connection outside a comparison. 0 disables a field.
struct IdlePlan {
  Duration heartbeat_interval{};
  /// A probe follows whenever the connection has sent nothing for this long. The heartbeat interval then varies by as
  /// much, so that the requests cannot all fall between the cuts of a flapping link.
  Duration probe_interval{};
};

/// Times and counts the echoes and loss probes of one client connection.
class EchoResponder {
 public:
  /// Bounds the echoes, and the probes, that a client can cause.
  static constexpr Duration kMinEchoInterval = 2ms;

  explicit EchoResponder(std::uint64_t seed) : jitter_generator_(seed) {}

  void handle_status(const ClientStatus& status, Timestamp arrival_time, Timestamp now);
  /// Call when the connection has sent a datagram of any kind.
  void record_send(Timestamp now) {
    send_time_ = now;
    is_probe_queued_ = false;
  }
  /// Each echo carries `plan`. The first one is sent at once.
  void set_comparison_plan(const std::optional<ComparisonPlan>& plan, Timestamp now);
  void set_idle_plan(const IdlePlan& plan) { idle_plan_ = plan; }
  /// Returns the longer of the client's last two heartbeat intervals, because it may have missed an assignment.
  [[nodiscard]] Duration get_heartbeat_interval(bool is_primary) const {
    const auto get_interval = [&](ShortDuration assigned) {
      return is_primary ? get_primary_heartbeat_interval(round_trip_.to_duration(), assigned.to_duration())
                        : get_standby_heartbeat_interval(assigned.to_duration());
    };
    return std::max(get_interval(echo_.heartbeat_interval), get_interval(previous_interval_));
  }

  void schedule_echo(Timestamp time) { echo_time_ = std::min(echo_time_, time); }
  void cancel_echo() { echo_time_ = kNever; }
  [[nodiscard]] Timestamp get_echo_time() const { return echo_time_; }
  /// Returns the next echo, with its times and counts set.
  [[nodiscard]] ClientEcho create_echo(Timestamp now);

  [[nodiscard]] Timestamp get_probe_time() const {
    if (is_probe_queued_) return kNever;
    return idle_plan_.probe_interval > 0ns ? std::min(probe_time_, send_time_ + idle_plan_.probe_interval)
                                           : probe_time_;
  }
  [[nodiscard]] LossProbe create_probe(Timestamp now);

  [[nodiscard]] std::uint32_t get_request_count() const { return echo_.requests.sent_count; }
  [[nodiscard]] std::uint32_t get_sent_probe_count() const { return echo_.probe_count - (is_probe_queued_ ? 1 : 0); }
  /// Returns the counts of ClientStatus messages, up to the newest request.
  [[nodiscard]] DeliveryCounts get_status_counts() const { return statuses_; }
  [[nodiscard]] ShortDuration get_round_trip() const { return round_trip_; }
  [[nodiscard]] const LossComparison& get_comparison() const { return comparison_; }
  /// Returns when the client last reported after a pause of its process. Valid only on a primary.
  [[nodiscard]] Timestamp get_pause_end_time() const { return pause_end_time_; }

 private:
  /// Counts an echo or a probe, and schedules the next probe.
  void record_probe(Timestamp now);

  Timestamp echo_time_ = kNever;
  Timestamp probe_time_ = kNever;
  Timestamp send_time_;
  IdlePlan idle_plan_;
  bool is_probe_queued_ = false;  // Or an echo. Another one would share its datagram.
  ShortDuration previous_interval_;
  ShortDuration round_trip_;
  ShortDuration probe_interval_;
  std::uint32_t received_status_count_ = 0;
  DeliveryCounts statuses_;
  Timestamp last_echo_time_ = Timestamp::min();
  ClientEcho echo_;
  LossComparison comparison_;
  std::minstd_rand jitter_generator_;
  Timestamp pause_end_time_;
};

}  // namespace vuora
