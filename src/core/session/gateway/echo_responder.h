#pragma once

#include "core/protocol/messages.h"

namespace vuora {

/// Counts one client connection's echo requests, and times the echoes.
class EchoResponder {
 public:
  /// Bounds the echoes that a client can cause.
  static constexpr Duration kMinEchoInterval = 2ms;

  void handle_request(const EchoRequest& request, Timestamp client_time, Timestamp arrival_time, Timestamp now) {
    if (request.request_count <= echo_.request_count) return;
    echo_.lost_request_count += request.request_count - echo_.request_count - 1;
    echo_.request_count = request.request_count;
    echo_.echoed_client_time = client_time;
    echo_.receive_time = arrival_time;
    round_trip_ = request.round_trip;
    comparison_ = request.comparison.value_or(comparison_);
    schedule_echo(std::max(now, last_echo_time_ + kMinEchoInterval));
  }

  void schedule_echo(Timestamp time) { echo_time_ = std::min(echo_time_, time); }
  void cancel_echo() { echo_time_ = kNever; }
  [[nodiscard]] Timestamp get_echo_time() const { return echo_time_; }

  /// Returns the next echo, with its times and counts set. Echoes that are queued at the same `sent_datagram_count`
  /// share a datagram, and so count as one.
  [[nodiscard]] ClientEcho create_echo(std::int64_t sent_datagram_count, Timestamp now) {
    last_echo_time_ = now;
    echo_.hold_time = now - echo_.receive_time;
    if (std::exchange(sent_datagram_count_, sent_datagram_count) != sent_datagram_count) ++echo_.echo_count;
    return echo_;
  }

  [[nodiscard]] std::uint32_t get_request_count() const { return echo_.request_count; }
  [[nodiscard]] std::uint32_t get_lost_request_count() const { return echo_.lost_request_count; }
  [[nodiscard]] ShortDuration get_round_trip() const { return round_trip_; }
  [[nodiscard]] const LossComparison& get_comparison() const { return comparison_; }

 private:
  Timestamp echo_time_ = kNever;
  Timestamp last_echo_time_ = Timestamp::min();
  std::int64_t sent_datagram_count_ = 0;
  ClientEcho echo_;
  ShortDuration round_trip_;
  LossComparison comparison_;
};

}  // namespace vuora
