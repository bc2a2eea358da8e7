#include "core/scheduler/service_clock.h"

namespace vuora {
namespace {

constexpr WireBytes kMaxQuantum{48'000};
/// A gateway that lacks CPU time loses capacity when a storm starts, so its shares fall further than estimated.
constexpr double kBatchedQuantumFraction = 0.5;
/// With no bulk flow to follow, virtual time advances at the share, and at this multiple of it while no flow is ready.
constexpr double kIdleShareRatio = 4;

}  // namespace

ServiceOrder ServiceClock::exchange_head(std::size_t shard_index, const ShardHead& head, bool is_batching,
                                         Timestamp now) {
  const WireRate share = std::min(shares_.get_contended_share(1), shares_.get_service_rate(1));
  const auto quantum = static_cast<VirtualTime>(std::clamp(share * kQuantumDuration, kMinQuantum, kMaxQuantum).count);
  const Duration interval = std::max(now - time_, 0ns);
  time_ += interval;
  const bool was_busy = has_ready_flow();
  ShardHead& stored = heads_[shard_index];
  if (stored.has_ready_flow) --ready_shard_count_;
  // An unchanged head must not invalidate its cache line, which every other shard reads.
  if (stored != head) stored = head;
  if (stored.has_ready_flow) ++ready_shard_count_;
  VirtualTime peer_tag = kNoTag;
  VirtualTime max_tag = kNoTag;
  for (const ShardHead& other : heads_) {
    max_tag = std::min(max_tag, other.max_tag);
    if (&other != &stored) peer_tag = std::min(peer_tag, other.head_tag);
  }
  max_tag = std::max(max_tag, virtual_time_);

  if (!has_bulk_flow_)
    virtual_time_ += share.bytes_per_second * to_seconds(interval) * (was_busy ? 1 : kIdleShareRatio);
  const VirtualTime head_tag = std::min(peer_tag, head.head_tag);
  has_bulk_flow_ = head_tag != kNoTag;
  if (has_bulk_flow_) virtual_time_ = std::max(virtual_time_, head_tag);
  virtual_time_ = std::min(virtual_time_, max_tag);
  return {.share = share,
          .virtual_time = virtual_time_,
          .quantum = quantum * (is_batching ? kBatchedQuantumFraction : 1),
          .light_quantum = quantum,
          .peer_tag = peer_tag,
          .max_tag = max_tag};
}

}  // namespace vuora
