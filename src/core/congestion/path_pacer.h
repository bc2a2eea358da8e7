#pragma once

#include "core/base/token_bucket.h"
#include "core/congestion/congestion_controller.h"

namespace vuora {

/// Enforces a RateDecision. One bucket keeps all of a flow's traffic within `pacing_rate × (t + 5 ms)` plus one
/// datagram, and another keeps its mean within the budget. Traffic slows to the peak rate once it has built a queue of
/// `max_own_queue`. Bulk traffic leaves part of the first bucket to urgent datagrams, and its bursts shrink while a
/// shallow buffer drops their tails.
class PathPacer {
 public:
  explicit PathPacer(Timestamp now);

  void set_rates(const RateDecision& decision);
  /// TCP can hold one burst until the next, so a tunnel leaves part of the bucket unused.
  void set_tunnelled(bool is_tunnelled);
  /// Takes the number of a report's bursts that lost their tail but not their head, and of those with any other loss.
  /// Random loss causes more of the second kind, so it leaves the bursts at full size.
  void adapt_burst_duration(int tail_loss_count, int other_loss_count);
  /// Padding does not use the budget, because frames would wait for its debt; see journal/padding-and-frames.md.
  void charge_bytes(WireBytes size, Timestamp now, bool is_padding = false);

  [[nodiscard]] WireRate get_rate() const { return bucket_.get_rate(); }
  [[nodiscard]] bool is_full(Timestamp now) const { return now >= bucket_.get_ready_time() + kDepth; }
  /// An urgent datagram may overdraw both buckets.
  [[nodiscard]] Timestamp get_urgent_time() const { return bucket_.get_ready_time() + reserve_; }
  /// Returns when the budget permits the first burst of a frame. The rest of the frame may overdraw it.
  [[nodiscard]] Timestamp get_frame_time() const { return budget_.get_ready_time(); }
  /// Returns when the content rate has paid for everything sent, so that background traffic delays no frame.
  [[nodiscard]] Timestamp get_background_time() const { return content_.get_ready_time(); }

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

  [[nodiscard]] Duration get_burst_duration() const { return std::min(burst_duration_, kMaxBurstDuration - reserve_); }
  [[nodiscard]] Timestamp get_bulk_empty_time() const {
    return bucket_.get_ready_time() + kDepth - get_burst_duration();
  }

  TokenBucket bucket_;
  TokenBucket budget_;
  TokenBucket content_;
  WireRate peak_rate_ = kInitialCapacity;
  Timestamp link_idle_time_;  // When a link of `peak_rate_` has sent everything.
  Duration max_own_queue_{};
  Duration burst_duration_ = kMaxBurstDuration;
  Duration reserve_{};
};

}  // namespace vuora
