#pragma once

#include <vector>

#include "core/protocol/messages.h"

namespace vuora {

/// Counts the lost echo requests and echoes of one client connection, and compares them with another connection's.
/// Both cross the same access link at the same instants, so only a difference says something about a gateway.
class EchoLossCounter {
 public:
  struct CountedLosses {
    bool has_requests = true;
    bool has_echoes = true;
  };

  /// Unless `is_comparing`, the echo only updates the counts.
  void record_echo(const ClientEcho& echo, bool is_comparing);
  /// Extends the comparison up to the newest request time that both counters have an echo for.
  /// `reference_id` identifies the connection of `reference`.
  void compare_losses(const EchoLossCounter& reference, ConnectionId reference_id, CountedLosses counted);
  [[nodiscard]] const LossComparison& get_comparison() const { return comparison_; }

 private:
  struct Sample {
    Timestamp request_time;
    std::uint32_t request_count = 0;
    std::uint32_t lost_request_count = 0;
    std::uint32_t lost_echo_count = 0;
  };
  /// The counts of both connections at the end of the compared requests.
  struct Position {
    ConnectionId reference_id = 0;
    Sample sample;
    Sample reference_sample;
  };

  std::uint32_t echo_count_ = 0;
  std::uint32_t lost_echo_count_ = 0;
  std::vector<Sample> samples_;
  std::optional<Position> position_;
  LossComparison comparison_;
};

}  // namespace vuora
