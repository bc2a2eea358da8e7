#include "core/ledger/ledger_totals.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <limits>

namespace vuora {
namespace {

/// Bounds a counter that an endpoint supplied. One connection at 25 Mbps needs over two years to send this many bytes.
constexpr std::int64_t kMaxCounter = std::int64_t{1} << 48;
constexpr Traffic kMaxTraffic{kMaxCounter, {kMaxCounter}};
/// Format 3 counted the seconds of Bottleneck::desktop_link in the bits of GatewayRecord::version from this one on.
constexpr int kFormat3DesktopLinkShift = 40;

template <typename Operation>
LedgerTotals combine_counters(const LedgerTotals& left, const LedgerTotals& right, Operation operation) {
  using Counters = std::array<std::int64_t, sizeof(LedgerTotals) / sizeof(std::int64_t)>;
  auto result = std::bit_cast<Counters>(left);
  std::ranges::transform(result, std::bit_cast<Counters>(right), result.begin(), operation);
  return std::bit_cast<LedgerTotals>(result);
}

bool is_subset(Traffic part, Traffic whole) {
  return part == Traffic{} || part == whole ||
         (part.datagram_count > 0 && part.datagram_count < whole.datagram_count && part.wire_bytes > WireBytes{} &&
          part.wire_bytes < whole.wire_bytes);
}

Traffic clamp_to_subset(Traffic part, Traffic whole) {
  if (part.datagram_count <= 0 || part.wire_bytes <= WireBytes{}) return {};
  return is_subset(part, whole) ? part : whole;
}

std::int64_t clamp_counter(std::uint64_t value) {
  return static_cast<std::int64_t>(std::min<std::uint64_t>(value, kMaxCounter));
}

/// Returns the most that the gateway can have sent, given that it recorded `sent`.
Traffic compute_sent_limit(const GatewayCopy& gateway, Traffic sent) {
  if (gateway.record.is_closed) return sent;
  const bool is_current = gateway.origin == RecordOrigin::live || gateway.origin == RecordOrigin::final;
  return is_current ? sent + clamp_to_subset(gateway.intent, kMaxTraffic) : kMaxTraffic;
}

/// Returns the client's `reported` counters if they extend its feedback and are possible, and otherwise the feedback.
ReceiveCounters choose_receive_counters(ReceiveCounters feedback, const ReceiveCounters& reported, Traffic sent,
                                        Traffic sent_limit) {
  feedback.covered = clamp_to_subset(feedback.covered, sent);
  feedback.received = clamp_to_subset(feedback.received, feedback.covered);
  const bool is_possible = is_subset(reported.covered, sent_limit) && is_subset(reported.received, reported.covered) &&
                           (is_subset(reported.covered, sent) || is_subset(sent, reported.covered));
  const bool is_newer =
      is_subset(feedback.covered, reported.covered) && is_subset(feedback.received, reported.received);
  return is_possible && is_newer ? reported : feedback;
}

/// Returns the traffic after the highest sequence number that the client has `covered`. It is the gateway's own count
/// if there is one. An endpoint's copy gets the difference, so that a forged count cannot unbalance an account.
Traffic count_uncovered(const GatewayCopy& gateway, Traffic sent, Traffic covered) {
  const TransportCounters& transport = gateway.record.transport;
  if (!transport.unreported.value || gateway.origin == RecordOrigin::handover) return sent - covered;
  const Traffic unreported = clamp_to_subset(*transport.unreported.value, kMaxTraffic);
  const Traffic covered_after_feedback = covered - clamp_to_subset(transport.confirmed.covered, covered);
  return unreported - clamp_to_subset(covered_after_feedback, unreported);
}

void derive_kinds(const TransportCounters& transport, LedgerTotals& totals) {
  Traffic& unclassified = totals.sent_by_kind[TrafficKind::unclassified] = totals.sent;
  const auto classify_traffic = [&](TrafficKind kind, Traffic traffic) {
    const Traffic part = clamp_to_subset(traffic, unclassified);
    totals.sent_by_kind[kind] += part;
    unclassified -= part;
  };
  classify_traffic(TrafficKind::video, transport.video.value);
  classify_traffic(TrafficKind::repair, transport.retransmitted);
  classify_traffic(TrafficKind::repair, transport.parity);
  classify_traffic(TrafficKind::probe, transport.probes);
  classify_traffic(TrafficKind::message, transport.messages.value);
  classify_traffic(TrafficKind::channel, transport.channels.value);
}

void derive_states(const GatewayCopy& gateway, const ClientRecord& client, LedgerTotals& totals) {
  const TransportCounters& transport = gateway.record.transport;
  const Traffic recorded_sent = clamp_to_subset(transport.sent, kMaxTraffic);
  const Traffic sent_limit = compute_sent_limit(gateway, recorded_sent);
  const ReceiveCounters counters =
      choose_receive_counters(transport.confirmed, client.counters, recorded_sent, sent_limit);
  // An intent, or a tail that the record lacks, counts only as far as the client covered it.
  totals.sent = is_subset(counters.covered, recorded_sent) ? recorded_sent : counters.covered;
  totals.delivered = counters.received;

  const bool is_open = gateway.origin == RecordOrigin::live && !gateway.record.is_closed;
  const Traffic reported_loss = counters.covered - counters.received;
  EnumArray<DropCause, Traffic> loss;
  loss[DropCause::client_socket_overflow] = clamp_to_subset(counters.overflowed, reported_loss);
  const Traffic missing = reported_loss - loss[DropCause::client_socket_overflow];
  const Traffic unsettled = clamp_to_subset(counters.unsettled.value, missing);
  loss[DropCause::network_loss] = missing - unsettled;
  (is_open && !client.is_closed ? totals.in_flight : loss[DropCause::unknown]) =
      count_uncovered(gateway, totals.sent, counters.covered) + unsettled;
  for (const DropCause cause : kEnumValues<DropCause>) {
    totals.recovered[cause] = clamp_to_subset(transport.recovered[cause], loss[cause]);
    totals.dropped[cause] = loss[cause] - totals.recovered[cause];
  }
  for (const DiscardCause cause : kEnumValues<DiscardCause>) {
    totals.discarded[cause] = clamp_to_subset(transport.discarded[cause], kMaxTraffic);
  }
  totals.open_record_count = is_open ? 1 : 0;
  totals.incomplete_record_count = !is_open && totals.sent != sent_limit ? 1 : 0;
}

void add_quic_control(const QuicControlCounters& counters, LedgerTotals& totals) {
  const Traffic sent = clamp_to_subset(counters.sent, kMaxTraffic);
  const Traffic delivered = clamp_to_subset(counters.delivered, sent);
  totals.sent += sent;
  totals.sent_by_kind[TrafficKind::message] += sent;
  totals.delivered += delivered;
  (totals.open_record_count > 0 ? totals.in_flight : totals.dropped[DropCause::unknown]) += sent - delivered;
}

AudioTotals derive_audio(const AudioCounters& audio) {
  return {clamp_counter(audio.received_count), clamp_counter(audio.repaired_count), clamp_counter(audio.lost_count)};
}

void derive_quality(const GatewayRecord& gateway, const ClientRecord& client, LedgerTotals& totals) {
  totals.shown_frame_count = clamp_counter(client.shown_frame_count);
  std::ranges::transform(client.lost_frame_counts.values, totals.lost_frame_counts.values.begin(), clamp_counter);
  totals.smooth_seconds = std::min(client.smooth_seconds, client.observed_seconds);
  totals.unsmooth_seconds = client.observed_seconds - totals.smooth_seconds;
  std::ranges::copy(gateway.bottleneck_seconds.values, totals.bottleneck_seconds.values.begin());
  totals.bottleneck_seconds[Bottleneck::desktop_link] += clamp_counter(gateway.version >> kFormat3DesktopLinkShift);
  totals.move_counts[gateway.activation_cause] =
      gateway.identity.epoch != 0 && !gateway.activations.value.is_reroute_only ? 1 : 0;
  totals.reroute_count = gateway.activations.value.reroute_count;
  totals.downstream_audio = derive_audio(client.downstream_audio.value);
  totals.upstream_audio = derive_audio(client.upstream_audio.value);
}

}  // namespace

std::int64_t add_saturating(std::int64_t left, std::int64_t right) {
  return left + std::min(right, std::numeric_limits<std::int64_t>::max() - left);
}

Traffic add_saturating(Traffic left, Traffic right) {
  return {add_saturating(left.datagram_count, right.datagram_count),
          {add_saturating(left.wire_bytes.count, right.wire_bytes.count)}};
}

LedgerTotals& LedgerTotals::operator+=(const LedgerTotals& other) {
  *this =
      combine_counters(*this, other, [](std::int64_t left, std::int64_t right) { return add_saturating(left, right); });
  return *this;
}

LedgerTotals LedgerTotals::operator-(const LedgerTotals& other) const {
  return combine_counters(*this, other, std::minus{});
}

Bottleneck LedgerTotals::get_main_bottleneck() const {
  const auto& seconds = bottleneck_seconds.values;
  // Skips Bottleneck::none, so that a short limitation is not hidden by the rest of its minute.
  const auto* longest = std::max_element(seconds.begin() + 1, seconds.end());
  return *longest > 0 ? static_cast<Bottleneck>(longest - seconds.begin()) : Bottleneck::none;
}

LedgerTotals derive_totals(const LedgerEntry& entry) {
  const GatewayCopy gateway = entry.gateway.value_or(GatewayCopy{.origin = RecordOrigin::interrupted});
  const ClientRecord client = entry.client.value_or(ClientRecord{});
  LedgerTotals totals;
  derive_states(gateway, client, totals);
  derive_kinds(gateway.record.transport, totals);
  if (const auto& quic_control = gateway.record.quic_control.value) add_quic_control(*quic_control, totals);
  totals.upstream_channels = clamp_to_subset(gateway.record.upstream_channels.value, kMaxTraffic);
  derive_quality(gateway.record, client, totals);
  const bool has_ended_epoch =
      totals.open_record_count == 0 && std::max(gateway.record.identity.epoch, client.identity.epoch) != 0;
  totals.incomplete_frame_record_count = has_ended_epoch && !client.is_closed ? 1 : 0;
  totals.incomplete_audio_record_count =
      has_ended_epoch && (!client.is_closed || client.may_lack_upstream_audio.value) ? 1 : 0;
  return totals;
}

LedgerTotals compute_settled_totals(const LedgerTotals& earlier, const LedgerTotals& later) {
  LedgerTotals settled = combine_counters(earlier, later, std::ranges::min);
  settled.in_flight = {};
  settled.sent = settled.delivered + sum_causes(settled.recovered) + sum_causes(settled.dropped);
  settled.open_record_count = 0;
  settled.incomplete_record_count = 0;
  settled.incomplete_frame_record_count = 0;
  settled.incomplete_audio_record_count = 0;
  return settled;
}

}  // namespace vuora
