#pragma once

#include <atomic>
#include <mutex>

#include "core/base/units.h"

namespace vuora {

struct GrantTicket {
  WireBytes position;  // The cumulative size of the earlier reservations.
};

/// Spaces the keyframe grants of all shards, so that recovery frames use a bounded part of the uplink. Thread-safe.
class GrantPacer {
 public:
  GrantPacer(WireRate pacing_rate, std::size_t shard_count, Timestamp now);

  /// Queues the grant of a keyframe of `size`. Reservations are served in order, so none starves.
  [[nodiscard]] GrantTicket reserve_grant(WireBytes size, Timestamp now);
  /// Returns when the grant is due at the current grant rate.
  [[nodiscard]] Timestamp get_grant_time(GrantTicket ticket, Timestamp now);
  [[nodiscard]] WireRate get_grant_rate() const { return grant_rate_; }

  /// Call it when `load_count` shards have published their demands. `is_congested` is whether the frames of many flows
  /// wait outside the gateway's queues.
  void adapt_grant_rate(WireRate pacing_rate, bool is_congested, std::size_t load_count);

 private:
  void release_grants(Timestamp now);

  std::size_t shard_count_;
  std::atomic<WireRate> grant_rate_;
  std::mutex mutex_;  // Guards the members below, and writes to `grant_rate_`.
  Timestamp update_time_;
  WireBytes reserved_size_;
  WireBytes released_size_;
};

}  // namespace vuora
