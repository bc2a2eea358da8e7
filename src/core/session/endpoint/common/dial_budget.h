#pragma once

#include <algorithm>
#include <utility>

#include "core/protocol/rendezvous.h"

namespace vuora {

/// Bounds the dials of one end, so that no fault makes a fleet's sessions overload it. See journal/fleet-dialling.md.
class DialBudget {
 public:
  /// `needed`: the session lacks a primary, a destination or a standby. `optional`: it looks for a better standby.
  /// `total`: any dial of a session in trouble, also a repeated one. `served`: any dial that a gateway answers while
  /// the session's primary does too.
  enum class Kind : std::uint8_t { needed, optional, total, served };

  /// The jitter follows from `session_id`, so two ends that lose the fleet together dial each gateway together.
  explicit DialBudget(SessionId session_id)
      : needed_{kMinNeededInterval + Duration{mix_bits(~session_id) % kNeededIntervalSpread.count()}} {}

  [[nodiscard]] bool permits_dial(Kind kind, Timestamp now) const {
    return now >= (this->*get_bucket(kind)).ready_time;
  }

  void charge_dial(Kind kind, Timestamp now) {
    Bucket& bucket = this->*get_bucket(kind);
    bucket.ready_time =
        std::max(bucket.ready_time, now - ((bucket.burst_count - 1) * bucket.interval)) + bucket.interval;
  }
  void refund_total_dial() {
    if (total_.ready_time != Timestamp::min()) total_.ready_time -= total_.interval;
  }
  void refill_total() { total_.ready_time = Timestamp::min(); }

  /// Call after a needed dial that may have cost a gateway a handshake. A long search doubles its interval.
  void back_off(Timestamp now) {
    const int exponent = std::clamp(++costly_dial_count_ - kMaxPromptDialCount, 0, kMaxBackoffExponent);
    if (exponent > 0) needed_.ready_time = std::max(needed_.ready_time, now + (needed_.interval * (1 << exponent)));
  }
  /// The session has a primary and a standby again.
  void end_backoff() {
    if (std::exchange(costly_dial_count_, 0) > kMaxPromptDialCount) needed_.ready_time = Timestamp::min();
  }

  /// Permits one needed dial from `time`, and the next ones at the usual interval.
  void restart_at(Timestamp time) { needed_.ready_time = time; }
  /// Permits no needed dial until one interval after `time`.
  void defer_past(Timestamp time) { needed_.ready_time = std::max(needed_.ready_time, time + needed_.interval); }
  [[nodiscard]] Duration get_needed_interval() const { return needed_.interval; }

 private:
  /// If a fifth of the fleet has failed, one search in 100,000 finds no live gateway among this many.
  static constexpr int kBurstCount = 6;
  static constexpr int kMaxPromptDialCount = kBurstCount + 2;
  static constexpr int kMaxBackoffExponent = 3;
  /// A session still resumes within promise 5's 2 s of a fleet's return.
  static constexpr Duration kMinNeededInterval = 1200ms;
  static constexpr Duration kNeededIntervalSpread = 350ms;
  /// With the client's dial that follows, a session costs a fleet at rest at most one dial a minute.
  static constexpr Duration kOptionalInterval = 2min;
  static constexpr Duration kServedInterval = 15s;
  static constexpr int kTotalBurstCount = 16;
  static constexpr Duration kTotalInterval = 8s;

  struct Bucket {
    Duration interval{};
    int burst_count = kBurstCount;
    Timestamp ready_time = Timestamp::min();
  };

  [[nodiscard]] static Bucket DialBudget::* get_bucket(Kind kind) {
    if (kind == Kind::served) return &DialBudget::served_;
    if (kind == Kind::total) return &DialBudget::total_;
    return kind == Kind::needed ? &DialBudget::needed_ : &DialBudget::optional_;
  }

  Bucket needed_;
  Bucket total_{kTotalInterval, kTotalBurstCount};
  Bucket served_{kServedInterval};
  Bucket optional_{kOptionalInterval};
  int costly_dial_count_ = 0;
};

}  // namespace vuora
