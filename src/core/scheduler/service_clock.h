#pragma once

#include <vector>

#include "core/scheduler/fair_shares.h"
#include "core/scheduler/virtual_time.h"

namespace vuora {

/// A larger quantum speeds up large frames, but breaks the one-second shares; see journal/scheduler.md.
inline constexpr Duration kQuantumDuration = 20ms;
inline constexpr WireBytes kMinQuantum{1'600};

/// What one shard has to send.
struct ShardHead {
  VirtualTime head_tag = kNoTag;  // The smallest tag in the shard's bulk class.
  VirtualTime max_tag = kNoTag;   // Service beyond it would pass the flows whose frames the shard has yet to read.
  bool has_ready_flow = false;

  bool operator==(const ShardHead&) const = default;
};

/// What a shard needs to serve its flows in order with those of the other shards.
struct ServiceOrder {
  WireRate share;  // Per unit of weight, in a storm.
  VirtualTime virtual_time = 0;
  VirtualTime quantum = 0;        // The unit in which service may lead or trail a flow's share.
  VirtualTime light_quantum = 0;  // The same for the bucket of a light flow.
  VirtualTime peer_tag = kNoTag;  // The smallest head tag of the other shards.
  VirtualTime max_tag = kNoTag;   // The smallest of all shards.
};

/// The virtual time of the flows that divide one rate, which is the uplink's or an account's. Not thread-safe.
class ServiceClock {
 public:
  ServiceClock(const FairShares& shares, std::size_t shard_count, Timestamp now)
      : shares_(shares), heads_(shard_count), time_(now) {}

  /// Replaces the head of a shard, and advances the virtual time. `is_batching` is whether the workers lack CPU time.
  [[nodiscard]] ServiceOrder exchange_head(std::size_t shard_index, const ShardHead& head, bool is_batching,
                                           Timestamp now);
  [[nodiscard]] bool has_ready_flow() const { return ready_shard_count_ > 0; }

 private:
  const FairShares& shares_;
  std::vector<ShardHead> heads_;  // By shard.
  std::size_t ready_shard_count_ = 0;
  VirtualTime virtual_time_ = 0;
  bool has_bulk_flow_ = false;
  Timestamp time_;
};

}  // namespace vuora
