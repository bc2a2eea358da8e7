#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/protocol/messages.h"

namespace vuora {

/// Connections with the same schedule request their echoes at the same instants.
struct ProbeSchedule {
  Timestamp start_time;
  Duration request_interval = Duration::max();
  Duration probe_interval = Duration::max();

  /// Returns the first request time after `time`.
  [[nodiscard]] Timestamp get_request_time(Timestamp time) const {
    return time < start_time ? start_time : time + request_interval - ((time - start_time) % request_interval);
  }
};

/// Counts the echo requests, echoes and loss probes of one client connection, and pairs the counts with another
/// connection's for the same periods. Both cross one access link, so only a difference says something about a gateway.
class EchoLossCounter {
 public:
  void record_probe(LossProbe probe);
  /// Unless `is_comparing`, the echo only updates the counts.
  void record_echo(const ClientEcho& echo, bool is_comparing);
  /// Extends the comparison up to the newest request time that both counters have an echo for.
  /// `reference_id` identifies the connection of `reference`.
  void compare_losses(const EchoLossCounter& reference, ConnectionId reference_id);
  [[nodiscard]] const LossComparison& get_comparison() const { return comparison_; }

 private:
  struct Sample {
    Timestamp request_time;
    EnumArray<PathDirection, DeliveryCounts> counts;
  };
  /// The counts of both connections at the end of the compared period.
  struct Position {
    ConnectionId reference_id = 0;
    Sample sample;
    Sample reference_sample;
  };

  std::uint32_t last_probe_count_ = 0;
  std::uint32_t received_probe_count_ = 0;
  std::vector<Sample> samples_;  // In order of `request_time`.
  std::optional<Position> position_;
  LossComparison comparison_;
};

}  // namespace vuora
