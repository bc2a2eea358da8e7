#pragma once

#include "core/base/token_bucket.h"
#include "core/congestion/congestion_controller.h"

namespace vuora {

/// Keeps all of a flow's traffic within `rate × (t + 5 ms)` plus one datagram. Bulk traffic leaves part of the bucket
/// to urgent datagrams, and its bursts shrink while a shallow buffer drops their tails.
class PathPacer {
 public:
  explicit PathPacer(Timestamp now) : bucket_(kInitialCapacity, kDepth, now) {}

  /// Pacing above the capacity also fills a shallow buffer, so that excess shrinks with the bursts.
  void set_rate(const RateDecision& decision) {
    const double burst_ratio = decision.is_saturated ? 1 : to_seconds(burst_duration_) / to_seconds(kMaxBurstDuration);
    bucket_.set_rate(decision.capacity + (decision.pacing_rate - decision.capacity) * (burst_ratio * burst_ratio));
  }

  /// Takes the number of bursts that lost their tail but not their head, and of bursts with any other loss. Random
  /// loss causes more of the second kind, so it leaves the bursts at full size.
  void adapt_burst_duration(int tail_loss_count, int other_loss_count) {
    burst_duration_ += kRecoveryPerReport;
    if (tail_loss_count > other_loss_count) burst_duration_ = burst_duration_ * 2 / 3;
    if (tail_loss_count < other_loss_count) burst_duration_ = burst_duration_ * 3 / 2;
    burst_duration_ = std::clamp(burst_duration_, kMinBurstDuration, kMaxBurstDuration);
  }

  /// TCP can hold one burst until the next, so a tunnel leaves part of the bucket unused.
  void set_tunnelled(bool is_tunnelled) { reserve_ = is_tunnelled ? kTunnelReserve : 0ms; }

  void charge_bytes(WireBytes size, Timestamp now) { bucket_.charge_bytes(size, now); }

  [[nodiscard]] WireRate get_rate() const { return bucket_.get_rate(); }
  [[nodiscard]] bool is_full(Timestamp now) const { return now >= bucket_.get_ready_time() + kDepth; }
  /// An urgent datagram may overdraw the bucket.
  [[nodiscard]] Timestamp get_urgent_time() const { return bucket_.get_ready_time() + reserve_; }

  /// Returns when `size` bulk bytes may leave, or three quarters of a full burst if that is less. The last quarter
  /// absorbs a late wake-up.
  [[nodiscard]] Timestamp get_bulk_time(WireBytes size) const {
    return get_bulk_empty_time() + std::min(size / get_rate() + 1us, get_burst_duration() * 3 / 4);
  }

  /// Returns the size limit of a bulk burst. While it is positive, one datagram may exceed it.
  [[nodiscard]] WireBytes get_bulk_balance(Timestamp now) const {
    return get_rate() * std::min(now - get_bulk_empty_time(), get_burst_duration());
  }

 private:
  static constexpr Duration kDepth = 5ms;
  static constexpr Duration kMaxBurstDuration = 4ms;
  static constexpr Duration kMinBurstDuration = 400us;
  static constexpr Duration kTunnelReserve = 2ms;
  /// About 0.1 ms per second, so that a shallow buffer overflows again only every several seconds.
  static constexpr Duration kRecoveryPerReport = 3us;

  [[nodiscard]] Duration get_burst_duration() const { return std::min(burst_duration_, kMaxBurstDuration - reserve_); }
  [[nodiscard]] Timestamp get_bulk_empty_time() const {
    return bucket_.get_ready_time() + kDepth - get_burst_duration();
  }

  TokenBucket bucket_;
  Duration burst_duration_ = kMaxBurstDuration;
  Duration reserve_{};
};

}  // namespace vuora
