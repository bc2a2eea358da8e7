#pragma once

#include <mutex>
#include <span>

#include "core/protocol/gateway_load.h"

namespace vuora {

/// The session counts of the gateways that are not draining, as far as they are known.
struct FleetCounts {
  double mean_count = 0;                   // A lower bound, because each count is rounded down.
  double max_mean_count = 0;               // The upper bound.
  std::optional<std::uint32_t> min_count;  // Of those that are `available`.
  std::size_t gateway_count = 0;

  /// Returns whether a gateway with `session_count` sessions should get those that others give up.
  [[nodiscard]] bool is_among_emptiest(std::size_t session_count) const;
};

/// Returns `count` rounded down by at most 3%, for a GatewayLoad.
[[nodiscard]] std::uint32_t round_load_count(std::size_t count);
[[nodiscard]] FleetCounts summarize_counts(std::span<const std::optional<GatewayLoad>> loads);

/// Paces one gateway's moves of the cause `count`, which return sessions to a gateway that was down. Thread-safe.
class CountBalancer {
 public:
  /// Returns whether to ask one session to leave. Each session calls it once a second.
  [[nodiscard]] bool acquire_departure(std::size_t session_count, const FleetCounts& fleet, Timestamp now);
  /// Returns whether to accept one session.
  [[nodiscard]] bool acquire_arrival(std::size_t session_count, const FleetCounts& fleet, Timestamp now);

 private:
  std::mutex mutex_;
  Timestamp step_time_ = Timestamp::min();  // Of the next step.
  int excess_step_count_ = 0;               // Rises at each step with too many sessions, and otherwise falls.
  std::int64_t departure_count_ = 0;        // That remain of the current step.
  Duration departure_interval_{};
  Timestamp departure_time_;
  Timestamp arrival_time_ = Timestamp::min();
};

}  // namespace vuora
