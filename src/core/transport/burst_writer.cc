#include "core/transport/burst_writer.h"

namespace vuora {
namespace {

constexpr WireBytes kMinInFlightLimit{12'000};
/// A flow needs few reports while its path is nearly free of loss and it uses this little of its in-flight limit.
constexpr std::uint32_t kMaxLazyLossPerMillion = 500;
constexpr int kLazyWindowDivisor = 16;
/// The client would report the pause after each frame of a longer interval, given some jitter.
constexpr Duration kMinSpacedFrameInterval = kMaxFeedbackDelay - 3ms;
/// The wait for the kernel's send buffer to drain.
constexpr Duration kSendRetryDelay = 1ms;
/// The longest that a frame waits in the link's queue behind bulk messages.
constexpr Duration kBackgroundBurstDuration = 2ms;
/// An encoder that obeys the smallest budget stays within this size.
constexpr PayloadBytes kMaxOverdraftFrameSize = kMinKeyframeBudget * 2;
/// The longest that the link may take for a datagram with a frame and messages, which delays the messages.
constexpr Duration kMaxCombinedDuration = 150us;

}  // namespace

void BurstWriter::apply_decision(const RateDecision& decision) {
  pacer_.set_rates(decision);
  const WireBytes default_limit = decision.budget * (sources_.status.min_round_trip + decision.in_flight_allowance);
  in_flight_limit_ = std::max(decision.max_in_flight_size.value_or(default_limit), kMinInFlightLimit);
  is_link_limited_ = decision.is_link_limited;
}

void BurstWriter::record_frame_start(const Frame& frame, Timestamp now) {
  // On a slow path, the debt of one failed recovery frame would make the next one late too.
  may_overdraw_budget_ = frame.recovery_attempt > 1 && std::ssize(frame.body) <= kMaxOverdraftFrameSize.count &&
                         now >= overdraft_time_ + kFrameDeadline;
  if (may_overdraw_budget_) overdraft_time_ = now;
  const bool is_spaced =
      now > frame_start_time_ + kMinSpacedFrameInterval && now < frame_start_time_ + kMaxLazyFeedbackDelay;
  lazy_type_ = is_spaced ? DatagramType::spaced_fragment : DatagramType::lazy_fragment;
  frame_start_time_ = now;
}

Timestamp BurstWriter::get_budget_time(const SentBurst& burst) const {
  if (burst.kind == BurstKind::bulk_messages) {
    return sources_.queue.is_bulk_message_due() ? Timestamp::min() : pacer_.get_background_time();
  }
  const bool starts_frame = burst.kind == BurstKind::fragments && burst.first_fragment_index == 0;
  return starts_frame && !may_overdraw_budget_ ? pacer_.get_frame_time() : Timestamp::min();
}

PathDemand BurstWriter::get_demand(WireBytes max_burst_size) const {
  PathDemand demand{.urgent_time = get_urgent_time(), .bulk_size = sources_.frames.get_pending_size()};
  std::optional<SentBurst> burst = sources_.queue.plan_bulk_burst();
  if (!sources_.status.is_validated || !burst) return demand;

  // Other bursts count only when no frame waits, so that they do not make a small frame look large to the scheduler.
  burst->set_route(sources_.status.route);
  if (demand.bulk_size == WireBytes{}) demand.bulk_size = burst->get_traffic().wire_bytes;
  demand.is_background = (burst->kind == BurstKind::bulk_messages && !sources_.queue.is_bulk_message_due()) ||
                         (burst->kind == BurstKind::capacity_probe && sources_.status.is_measured);
  if (get_in_flight_size() < in_flight_limit_) {
    const WireBytes burst_size = std::min({demand.bulk_size, max_burst_size, WireBytes{kMaxBurstSize}});
    demand.bulk_time = std::max({pacer_.get_bulk_time(burst_size), get_budget_time(*burst), retry_time_});
  }
  return demand;
}

std::optional<SentBurst> BurstWriter::plan_urgent_burst(Timestamp now) const {
  if (now < pacer_.get_urgent_time()) return std::nullopt;
  if (now >= sources_.validator.get_challenge_time()) {
    return SentBurst{.datagram_size = kControlOverhead + sizeof(PathChallenge),
                     .kind = BurstKind::challenge,
                     .type = DatagramType::challenge};
  }
  if (!sources_.status.is_validated || now < sources_.queue.get_urgent_time()) return std::nullopt;
  return sources_.queue.plan_urgent_burst();
}

std::optional<SentBurst> BurstWriter::plan_bulk_burst(WireBytes max_size, Timestamp now) const {
  const WireBytes path_limit = std::min(pacer_.get_bulk_balance(now), in_flight_limit_ - get_in_flight_size());
  if (!sources_.status.is_validated || path_limit <= WireBytes{}) return std::nullopt;
  std::optional<SentBurst> burst = sources_.queue.plan_bulk_burst();
  if (!burst || now < get_budget_time(*burst)) return std::nullopt;
  if (burst->kind == BurstKind::bulk_messages) {
    max_size = std::min(max_size, sources_.status.drain_rate * kBackgroundBurstDuration);
  }
  const WireBytes wire_size = sources_.status.route.compute_wire_size(burst->datagram_size);
  const std::size_t packet_size = burst->datagram_size + sources_.status.route.get_framing_size();
  const std::size_t permitted_count = std::max<std::int64_t>(std::min(path_limit, max_size).count / wire_size.count, 1);
  burst->datagram_count = static_cast<std::uint16_t>(std::min<std::size_t>(
      {burst->datagram_count, permitted_count, kMaxBurstDatagramCount, kMaxBurstSize / packet_size}));
  if (burst->kind == BurstKind::fragments) burst->type = select_fragment_type();
  return burst;
}

std::optional<SentBurst> BurstWriter::plan_combined_burst(const SentBurst& messages, Timestamp now) const {
  const PathStatus& status = sources_.status;
  const std::size_t message_size = messages.datagram_size - kControlOverhead;
  if (messages.type != DatagramType::messages || message_size > UINT8_MAX || !status.is_measured) return std::nullopt;
  std::optional<SentBurst> burst = plan_bulk_burst({}, now);
  // Only a path without loss has lazy fragments. On another, one loss must not take both the frame and the messages.
  if (!burst || !is_lazy_type(burst->type) || burst->first_fragment_index > 0 ||
      sources_.frames.get_pending_size() != status.route.compute_wire_size(burst->datagram_size)) {
    return std::nullopt;
  }
  burst->message_size = static_cast<std::uint8_t>(message_size);
  burst->datagram_size += burst->message_size;
  const bool fits = burst->datagram_size <= status.estimate.max_datagram_size &&
                    status.route.compute_wire_size(burst->datagram_size) <= status.peak_rate * kMaxCombinedDuration;
  return fits ? burst : std::nullopt;
}

DatagramType BurstWriter::select_fragment_type() const {
  if (is_link_limited_) return DatagramType::prompt_fragment;
  const bool is_lazy = sources_.status.estimate.loss_per_million < kMaxLazyLossPerMillion &&
                       get_in_flight_size() < in_flight_limit_ / kLazyWindowDivisor;
  return is_lazy ? lazy_type_ : DatagramType::fragment;
}

bool BurstWriter::starts_train(const SentBurst& burst, Timestamp now) const {
  // During a route change, only challenges arrive. A train that included them would measure the outage, not the link.
  if (burst.kind == BurstKind::challenge || written_burst_.kind == BurstKind::challenge) return true;
  // A busy uplink must not divide a probe, because a report omits the arrival times of some trains.
  return pacer_.is_full(now) && !sources_.queue.is_train_open();
}

Burst BurstWriter::write_burst(TrafficClass traffic_class, WireBytes max_size, MutableByteView output, Timestamp now) {
  std::optional<SentBurst> plan =
      traffic_class == TrafficClass::bulk ? plan_bulk_burst(max_size, now) : plan_urgent_burst(now);
  if (!plan || now < retry_time_) return {};
  if (traffic_class == TrafficClass::combined) plan = plan_combined_burst(*plan, now).value_or(*plan);

  const bool is_challenge = plan->kind == BurstKind::challenge;
  const Route& route = is_challenge ? sources_.validator.get_candidate_route() : sources_.status.route;
  const Traffic sent_before = sources_.counters.sent;
  plan->train_id = written_burst_.train_id + (starts_train(*plan, now) ? 1 : 0);
  plan->first_sequence = sent_before.datagram_count;
  plan->send_time = now;
  plan->set_route(route);
  written_burst_ = *plan;
  if (plan->has_fragments()) {
    sources_.codec.seal_fragments(*plan, sent_before, sources_.frames.get_frame(plan->frame_serial),
                                  sources_.queue.get_payloads(*plan), output);
  } else {
    const ByteView payloads = is_challenge ? sources_.validator.get_challenge() : sources_.queue.get_payloads(*plan);
    sources_.codec.seal_control_burst(*plan, sent_before, payloads, output);
  }
  return {.bytes = output.first(std::size_t{plan->datagram_count} * plan->datagram_size),
          .segment_size = plan->datagram_size,
          .traffic = plan->get_traffic(),
          .route = route,
          .has_fragments = plan->has_fragments()};
}

const SentBurst& BurstWriter::commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time) {
  const Traffic written = written_burst_.get_traffic();
  written_burst_.datagram_count = static_cast<std::uint16_t>(accepted_count);
  written_burst_.return_time = return_time;
  const Traffic accepted = written_burst_.get_traffic();
  if (accepted != written) {
    if (!has_send_error) sources_.counters.discarded[DiscardCause::send_buffer_full] += written - accepted;
    retry_time_ = return_time + kSendRetryDelay;
  }
  if (accepted_count > 0) {
    const bool is_padding = written_burst_.kind == BurstKind::capacity_probe && sources_.status.is_measured;
    pacer_.charge_bytes(accepted.wire_bytes, return_time, is_padding);
    sources_.queue.record_sent(written_burst_);
    if (written_burst_.kind == BurstKind::challenge) sources_.validator.record_challenge_sent(return_time);
  }
  return written_burst_;
}

}  // namespace vuora
