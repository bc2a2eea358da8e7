#pragma once

#include <algorithm>
#include <ctime>
#include <limits>
#include <set>

#include "core/base/time.h"
#include "platform/io/handshake_eviction_order.h"

namespace vuora {

/// Orders the handshakes that have input. Their sources take turns, so that a flood delays only its own.
class HandshakeTurns {
 public:
  [[nodiscard]] bool is_empty() const { return ready_.empty(); }
  /// A lower `handshake_id` is older.
  void add_handshake(HandshakeSource source, std::uint64_t handshake_id) { ready_.emplace(source, handshake_id); }
  void erase_handshake(HandshakeSource source, std::uint64_t handshake_id) { ready_.erase({source, handshake_id}); }

  /// Removes the oldest handshake of the next source, and returns its id. There must be one.
  [[nodiscard]] std::uint64_t take_turn() {
    const auto next = ready_.upper_bound({served_source_, std::numeric_limits<std::uint64_t>::max()});
    const auto [source, handshake_id] = ready_.extract(next != ready_.end() ? next : ready_.begin()).value();
    served_source_ = source;
    return handshake_id;
  }

 private:
  std::set<std::pair<HandshakeSource, std::uint64_t>> ready_;
  HandshakeSource served_source_;
};

[[nodiscard]] inline Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

/// Limits a thread to a fraction of one core.
class CpuBudget {
 public:
  explicit CpuBudget(double max_fraction) : max_fraction_(max_fraction) {}

  /// Returns when the thread may continue.
  [[nodiscard]] Timestamp get_ready_time() const { return ready_time_; }
  void charge_time(Duration cpu_time, Timestamp now) {
    ready_time_ = std::max(ready_time_, now - kDepth) + from_seconds(to_seconds(cpu_time) / max_fraction_);
  }

 private:
  /// After an idle period, the thread may use a whole core until it has spent this period's budget.
  static constexpr Duration kDepth = 500ms;

  double max_fraction_;
  Timestamp ready_time_;
};

}  // namespace vuora
