#include "core/transport/send_queue.h"

namespace vuora {
namespace {

/// More would be stale by the time that a slow link had carried them.
constexpr std::uint16_t kMaxUrgentPayloadCount = 16;
/// About 12 ms of a 100 Mbps link.
constexpr std::uint16_t kMaxBulkPayloadCount = 128;

constexpr std::array<std::uint8_t, kMaxDatagramSize> kPadding{};

}  // namespace

SendQueue::SendQueue(OutgoingFrames& frames, MtuDiscovery& mtu, TransportCounters& counters)
    : frames_(frames),
      mtu_(mtu),
      counters_(counters),
      messages_(BurstKind::messages, DatagramType::messages, kMaxUrgentPayloadCount),
      bulk_messages_(BurstKind::bulk_messages, DatagramType::bulk_messages, kMaxBulkPayloadCount) {}

void SendQueue::push_probes(const ProbeRequest& request, Timestamp now) {
  has_train_started_ = is_train_open();
  pending_probe_size_ = std::max(pending_probe_size_, request.train_size);
  if (request.ping_count <= pending_ping_count_) return;
  pending_ping_count_ = request.ping_count;
  ping_interval_ = request.ping_interval;
  ping_time_ = now;
}

SentBurst SendQueue::plan_urgent_burst() const {
  if (messages_.is_empty()) return {.datagram_size = kControlOverhead, .kind = BurstKind::ping};
  SentBurst burst = messages_.plan_burst();
  burst.datagram_count = 1;
  return burst;
}

std::optional<SentBurst> SendQueue::plan_bulk_burst() const {
  if (mtu_.has_pending_probe()) {
    return SentBurst{.datagram_size = mtu_.get_pending_probe_size(), .kind = BurstKind::mtu_probe};
  }
  if (is_bulk_message_due()) {
    SentBurst burst = bulk_messages_.plan_burst();
    const std::int64_t earned_count = bulk_credit_.count / kOtherBytesPerReservedByte / burst.datagram_size;
    burst.datagram_count = static_cast<std::uint16_t>(std::clamp<std::int64_t>(earned_count, 1, burst.datagram_count));
    return burst;
  }
  if (frames_.get_pending_size() > WireBytes{}) return frames_.plan_burst();
  if (pending_probe_size_ > WireBytes{}) {
    const std::uint16_t size = mtu_.get_datagram_size();
    const std::int64_t count = std::clamp<std::int64_t>(pending_probe_size_.count / size, 1, kMaxBurstDatagramCount);
    return SentBurst{
        .datagram_count = static_cast<std::uint16_t>(count), .datagram_size = size, .kind = BurstKind::capacity_probe};
  }
  if (!bulk_messages_.is_empty()) return bulk_messages_.plan_burst();
  return std::nullopt;
}

ByteView SendQueue::get_payloads(const SentBurst& burst) const {
  if (burst.has_fragments()) return messages_.get_payloads().first(burst.message_size);
  if (burst.kind == BurstKind::messages) return messages_.get_payloads();
  if (burst.kind == BurstKind::bulk_messages) return bulk_messages_.get_payloads();
  return ByteView(kPadding).first(burst.datagram_size - kControlOverhead);
}

void SendQueue::update_bulk_credit(const SentBurst& burst) {
  const WireBytes size = burst.get_traffic().wire_bytes;
  if (burst.kind != BurstKind::bulk_messages) {
    bulk_credit_ += size;
    return;
  }
  // The debt is at most this burst's, so a transfer that has used idle time does not wait long once the link is full.
  // No credit outlasts the queue.
  const WireBytes cost = size * kOtherBytesPerReservedByte;
  bulk_credit_ = std::max(bulk_credit_, WireBytes{}) - cost;
  if (burst.datagram_count == bulk_messages_.get_payload_count()) bulk_credit_ = std::min(bulk_credit_, WireBytes{});
}

void SendQueue::record_sent(const SentBurst& burst) {
  const Traffic traffic = burst.get_traffic();
  if (!bulk_messages_.is_empty()) update_bulk_credit(burst);
  switch (burst.kind) {
    case BurstKind::fragments:
    case BurstKind::repairs:
      frames_.record_sent(burst);
      if (burst.message_size > 0) messages_.pop_payloads(1);
      counters_.messages.value.wire_bytes += WireBytes{burst.message_size};
      return;
    case BurstKind::messages:
      messages_.pop_payloads(burst.datagram_count);
      [[fallthrough]];
    case BurstKind::challenge:
      counters_.messages.value += traffic;
      break;
    case BurstKind::bulk_messages:
      bulk_messages_.pop_payloads(burst.datagram_count);
      counters_.channels.value += traffic;
      break;
    case BurstKind::ping:
      ping_time_ = --pending_ping_count_ > 0 ? burst.send_time + ping_interval_ : kNever;
      counters_.probes += traffic;
      break;
    case BurstKind::capacity_probe:
      pending_probe_size_ -= traffic.wire_bytes;
      has_train_started_ = true;
      probe_end_sequence_ = burst.get_end_sequence();
      counters_.probes += traffic;
      break;
    case BurstKind::mtu_probe:
      mtu_.record_probe_sent();
      counters_.probes += traffic;
      break;
  }
  frames_.record_control_burst(burst);
}

}  // namespace vuora
