// PathSender's planning, writing and committing of bursts.

#include "core/transport/path_sender.h"

namespace vuora {
namespace {

/// A flow needs few reports while its path is nearly free of loss and it uses this little of its in-flight limit.
constexpr std::uint32_t kMaxLazyLossPerMillion = 500;
constexpr int kLazyWindowDivisor = 16;
/// More than a probe datagram takes at 4 Mbps, the least fair share that promise 5 covers.
constexpr Duration kMaxProbeGap = 3ms;
/// At a smoothing rate, bursts have this duration, and a wake-up that is late by up to the slack is made up for.
constexpr Duration kSmoothedBurstDuration = 2ms;
constexpr Duration kSmoothingSlack = 1ms;
/// The wait for the kernel's send buffer to drain.
constexpr Duration kSendRetryDelay = 1ms;

constexpr std::array<std::uint8_t, kMaxDatagramSize> kPadding{};

SentBurst plan_control_datagram(BurstKind kind, std::size_t payload_size) {
  return {.datagram_size = static_cast<std::uint16_t>(kControlOverhead + payload_size), .kind = kind};
}

}  // namespace

WireBytes PathSender::get_window_room() const { return in_flight_limit_ - history_.get_in_flight_size(); }

PathDemand PathSender::get_demand(WireBytes max_burst_size) const {
  const Timestamp urgent_time = std::max(pacer_.get_urgent_time(), retry_time_);
  PathDemand demand{.urgent_time = std::max(urgent_time, validator_.get_challenge_time()),
                    .bulk_size = frames_.get_pending_size()};
  if (!status_.is_validated) return demand;
  if (is_ping_pending_ || !messages_.is_empty()) demand.urgent_time = urgent_time;

  // Probes count only when no frame waits, so that they do not make a small frame look large to the scheduler.
  if (demand.bulk_size == WireBytes{}) {
    const std::optional<SentBurst> probe = plan_probe_burst();
    if (!probe) return demand;
    demand.bulk_size = probe->get_traffic().wire_bytes;
  }
  if (get_window_room() > WireBytes{}) {
    const WireBytes burst_size = std::min({demand.bulk_size, max_burst_size, WireBytes{kMaxBurstSize}});
    demand.bulk_time = std::max(pacer_.get_bulk_time(burst_size), retry_time_);
    if (frames_.get_smoothing_rate()) demand.bulk_time = std::max(demand.bulk_time, smoothing_time_);
  }
  return demand;
}

std::optional<SentBurst> PathSender::plan_urgent_burst(Timestamp now) const {
  if (now < pacer_.get_urgent_time()) return std::nullopt;
  if (now >= validator_.get_challenge_time()) return plan_control_datagram(BurstKind::challenge, sizeof(PathChallenge));
  if (!status_.is_validated) return std::nullopt;
  if (!messages_.is_empty()) return plan_control_datagram(BurstKind::messages, messages_.get_first_payload().size());
  if (is_ping_pending_) return plan_control_datagram(BurstKind::ping, 0);
  return std::nullopt;
}

std::optional<SentBurst> PathSender::plan_bulk_burst(WireBytes max_size, Timestamp now) const {
  if (const auto rate = frames_.get_smoothing_rate()) max_size = std::min(max_size, *rate * kSmoothedBurstDuration);
  const WireBytes path_limit = std::min(pacer_.get_bulk_balance(now), get_window_room());
  if (!status_.is_validated || path_limit <= WireBytes{}) return std::nullopt;
  std::optional<SentBurst> burst = frames_.get_pending_size() > WireBytes{} ? frames_.plan_burst() : plan_probe_burst();
  if (!burst) return std::nullopt;
  const WireBytes wire_size = compute_wire_size(burst->datagram_size, status_.route.address.ip_version);
  const std::size_t permitted_count = std::max<std::int64_t>(std::min(path_limit, max_size).count / wire_size.count, 1);
  burst->datagram_count = static_cast<std::uint16_t>(std::min<std::size_t>(
      {burst->datagram_count, permitted_count, kMaxBurstDatagramCount, kMaxBurstSize / burst->datagram_size}));
  return burst;
}

std::optional<SentBurst> PathSender::plan_probe_burst() const {
  const IpVersion ip_version = status_.route.address.ip_version;
  if (const std::uint16_t size = mtu_.get_pending_probe_size(); size > 0) {
    return SentBurst{.datagram_size = size, .kind = BurstKind::mtu_probe, .ip_version = ip_version};
  }
  if (pending_probe_count_ == 0) return std::nullopt;
  return SentBurst{.datagram_count = pending_probe_count_,
                   .datagram_size = kMinDatagramSize,
                   .kind = BurstKind::capacity_probe,
                   .ip_version = ip_version};
}

DatagramType PathSender::select_datagram_type(BurstKind kind) const {
  if (kind == BurstKind::messages) return DatagramType::messages;
  if (kind == BurstKind::challenge) return DatagramType::challenge;
  if (kind == BurstKind::repairs) return DatagramType::fragment;
  if (kind != BurstKind::fragments) return DatagramType::probe;
  if (is_link_limited_) return DatagramType::prompt_fragment;
  const bool is_lazy = status_.estimate.loss_per_million < kMaxLazyLossPerMillion &&
                       history_.get_in_flight_size() < in_flight_limit_ / kLazyWindowDivisor;
  return is_lazy ? lazy_type_ : DatagramType::fragment;
}

ByteView PathSender::get_control_payload(const SentBurst& burst) const {
  if (burst.kind == BurstKind::messages) return messages_.get_first_payload();
  if (burst.kind == BurstKind::challenge) return validator_.get_challenge();
  return ByteView(kPadding).first(burst.datagram_size - kControlOverhead);
}

Burst PathSender::write_burst(TrafficClass traffic_class, WireBytes max_size, MutableByteView output, Timestamp now) {
  expire_frames(now);
  if (is_active_ && now >= pacing_expiry_time_) {
    controller_->handle_expiry(now);
    update_status();
  }
  const std::optional<SentBurst> plan =
      traffic_class == TrafficClass::urgent ? plan_urgent_burst(now) : plan_bulk_burst(max_size, now);
  if (!plan || now < retry_time_) return {};

  const Route& route = plan->kind == BurstKind::challenge ? validator_.get_candidate_route() : status_.route;
  // During a route change, only challenges arrive. A train that included them would measure the outage, not the link.
  const bool is_route_changing =
      is_active_ && (plan->kind == BurstKind::challenge || written_burst_.kind == BurstKind::challenge);
  // An uplink under the pacing rate spreads a probe, which must still measure a link that is slower than the uplink.
  const bool continues_probe = plan->kind == BurstKind::capacity_probe &&
                               now < written_burst_.send_time + kMaxProbeGap &&
                               written_burst_.kind == BurstKind::capacity_probe;
  const bool starts_train = is_route_changing || (pacer_.is_full(now) && !continues_probe);
  const std::uint32_t train_id = written_burst_.train_id + (starts_train ? 1 : 0);
  written_burst_ = *plan;
  written_burst_.first_sequence = counters_.sent.datagram_count;
  written_burst_.send_time = now;
  written_burst_.train_id = train_id;
  written_burst_.type = select_datagram_type(plan->kind);
  written_burst_.ip_version = route.address.ip_version;
  if (plan->has_fragments()) {
    codec_.seal_fragments(written_burst_, counters_.sent, frames_.get_frame(plan->frame_serial), output);
  } else {
    codec_.seal_control_burst(written_burst_, counters_.sent, get_control_payload(*plan), output);
  }
  return {.bytes = output.first(std::size_t{plan->datagram_count} * plan->datagram_size),
          .segment_size = plan->datagram_size,
          .traffic = written_burst_.get_traffic(),
          .route = route};
}

void PathSender::commit_burst(std::size_t accepted_count, Timestamp return_time) {
  const Traffic written = written_burst_.get_traffic();
  written_burst_.datagram_count = static_cast<std::uint16_t>(accepted_count);
  written_burst_.return_time = return_time;
  const Traffic accepted = written_burst_.get_traffic();
  if (accepted != written) {
    counters_.discarded[DiscardCause::send_buffer_full] += written - accepted;
    retry_time_ = return_time + kSendRetryDelay;
  }
  if (accepted_count == 0) {
    // The kernel always refuses a datagram over its own interface's MTU, so MTU discovery takes a refusal as a loss.
    if (written_burst_.kind == BurstKind::mtu_probe) {
      mtu_.record_probe_sent();
      mtu_.record_probe_result(written_burst_.datagram_size, false);
    } else {
      mtu_.record_loss(written_burst_.datagram_size);
    }
    return;
  }
  pacer_.charge_bytes(accepted.wire_bytes, return_time);
  history_.record_burst(written_burst_);
  consume_content(written_burst_);
  if (!written_burst_.has_fragments()) frames_.record_control_burst(written_burst_);
  tail_timer_.record_burst(written_burst_);
}

void PathSender::consume_content(const SentBurst& burst) {
  switch (burst.kind) {
    case BurstKind::fragments:
    case BurstKind::repairs:
      if (const auto rate = frames_.get_smoothing_rate()) {
        smoothing_time_ =
            std::max(smoothing_time_, burst.send_time - kSmoothingSlack) + burst.get_traffic().wire_bytes / *rate;
      }
      frames_.record_sent(burst);
      break;
    case BurstKind::messages:
      messages_.pop_payload();
      break;
    case BurstKind::challenge:
      validator_.record_challenge_sent(burst.return_time);
      break;
    case BurstKind::ping:
      is_ping_pending_ = false;
      break;
    case BurstKind::capacity_probe:
      pending_probe_count_ -= burst.datagram_count;
      counters_.probes += burst.get_traffic();
      break;
    case BurstKind::mtu_probe:
      mtu_.record_probe_sent();
      counters_.probes += burst.get_traffic();
      break;
  }
}

}  // namespace vuora
