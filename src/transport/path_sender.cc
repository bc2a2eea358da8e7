#include "transport/path_sender.h"

#include <functional>

#include "base/prefetch.h"
#include "protocol/codec.h"

namespace vuora {
namespace {

/// The in-flight limit is the capacity over the minimum round trip plus this: two feedback intervals, so that one lost
/// report stops nothing, and the link's queue.
constexpr Duration kInFlightAllowance = 110ms;
/// A saturated flow cannot make up for a pause, so while its frames can be on time it sends through lost reports.
constexpr Duration kSaturatedAllowance = 400ms;
constexpr WireBytes kMinInFlightLimit{12'000};
/// A flow needs few reports while its path is nearly free of loss and it uses this little of its in-flight limit.
constexpr std::uint32_t kMaxLazyLossPerMillion = 500;
constexpr int kLazyWindowDivisor = 16;
/// On such a path, an overdue report more likely means a late host than a loss.
constexpr Duration kLateHostAllowance = 15ms;
/// The client would report the pause after each frame of a longer interval, given some jitter.
constexpr Duration kMinSpacedFrameInterval = kMaxFeedbackDelay - 3ms;
/// A longer queue also drops the tails of bursts when it overflows, but shorter bursts would not prevent that.
constexpr Duration kMaxShallowQueueDelay = 10ms;
/// More than a probe datagram takes at 4 Mbps, the least fair share that promise 5 covers.
constexpr Duration kMaxProbeGap = 3ms;
/// At a smoothing rate, bursts have this duration, and a wake-up that is late by up to the slack is made up for.
constexpr Duration kSmoothedBurstDuration = 2ms;
constexpr Duration kSmoothingSlack = 1ms;
/// The wait for the kernel's send buffer to drain.
constexpr Duration kSendRetryDelay = 1ms;
/// The tail-loss timeout doubles after this many expiries, and then again up to the limit.
constexpr int kPromptTailTimeoutCount = 2;
constexpr int kMaxTailBackoffShift = 3;

constexpr std::array<std::uint8_t, kMaxDatagramSize> kPadding{};

Duration compute_in_flight_allowance(const RateDecision& decision, Duration min_round_trip) {
  const bool is_timely = (min_round_trip / 2) + decision.queue_delay < kFrameDeadline;
  return decision.is_saturated && is_timely ? kSaturatedAllowance : kInFlightAllowance;
}

SentBurst plan_control_datagram(BurstKind kind, std::size_t payload_size) {
  return {.datagram_size = static_cast<std::uint16_t>(kControlOverhead + payload_size), .kind = kind};
}

}  // namespace

PathSender::PathSender(const TransportConfig& config, SessionId session_id, const ChannelSecrets& secrets,
                       TransportCounters& counters, BufferPool& pool, Observer& observer, std::uint64_t seed,
                       Timestamp now)
    : counters_(counters),
      pacer_(now),
      codec_(session_id, secrets),
      history_(counters, *this),
      frames_(config.repair, status_, counters, pool, observer, now),
      validator_(seed),
      controller_(create_congestion_controller(config.estimator, now)) {
  update_status();
}

void PathSender::activate_path(const PathEstimate& carried, Timestamp now) {
  is_active_ = true;
  controller_->activate_path(carried, now);
  mtu_.start_search(carried.max_datagram_size, status_.route.address.ip_version);
  frames_.get_repair_policy().get_loss_model().seed_loss_rate(carried.loss_per_million / 1e6);
  update_status();
  frames_.reset_peak_pacing_rate();
}

void PathSender::list_hot_memory(PrefetchList& list, PrefetchList& feedback_list) const {
  constexpr std::size_t kTypicalBurstCount = 8;
  constexpr std::size_t kControllerSize = 512;
  codec_.list_hot_memory(list, feedback_list);
  frames_.list_hot_memory(feedback_list);
  const SentBurst* const bursts = history_.get_unreported_bursts().data();
  if (bursts != nullptr) list.add_range(bursts, kTypicalBurstCount * sizeof(SentBurst));
  feedback_list.add_range(controller_.get(), kControllerSize);
}

// Feedback.

std::optional<ByteView> PathSender::handle_datagram(const DatagramArrival& arrival, Timestamp now) {
  const std::optional<ClientDatagram> datagram = codec_.open_datagram(arrival.bytes);
  if (!datagram) return std::nullopt;
  if (datagram->is_newest && (!status_.is_validated || arrival.route != status_.route)) {
    validator_.handle_candidate(arrival.route, arrival.bytes.size(), now);
  }
  if (datagram->type == DatagramType::client_messages) return datagram->payload;

  Decoder decoder(datagram->payload);
  const std::optional<Feedback> feedback = decoder.decode_value<Feedback>();
  if (!feedback) return std::nullopt;
  if (datagram->is_newest) {
    if (!history_.is_plausible(*feedback)) return std::nullopt;
    handle_feedback(*feedback, arrival.arrival_time, now);
    if (feedback->challenge_response && validator_.accept_response(arrival.route, *feedback->challenge_response)) {
      switch_route(arrival.route, now);
    }
  }
  return decoder.get_remaining_bytes();
}

void PathSender::handle_feedback(const Feedback& feedback, Timestamp arrival_time, Timestamp now) {
  const FeedbackDigest digest = history_.apply_feedback(feedback);
  frames_.get_repair_policy().get_loss_model().add_sample(digest.losses);
  mtu_.finish_report(now);
  Duration hold_time{};
  if (!digest.samples.empty()) {
    const DeliverySample& newest = digest.samples.back();
    hold_time = feedback.report_time - newest.arrival_time;
    const Duration round_trip = arrival_time - newest.send_time - hold_time;
    if (round_trip > 0ns) round_trip_.add_sample(round_trip, now);
    const bool is_queue_shallow = status_.queue_delay < kMaxShallowQueueDelay;
    pacer_.adapt_burst_duration(is_queue_shallow ? digest.tail_loss_count : 0, digest.other_loss_count);
    controller_->handle_report(
        {.samples = {digest.samples.data(), digest.samples.size()},
         .ends_train = digest.ends_train,
         .datagram_count = digest.losses.datagram_count,
         .lost_count = digest.losses.lost_count,
         .covered_size = feedback.counters.covered.wire_bytes,
         .received_size = feedback.counters.received.wire_bytes,
         .round_trip = round_trip_.get_smoothed(),
         .return_delay = arrival_time - feedback.report_time,
         .covers_old_route =
             feedback.counters.covered.datagram_count - digest.losses.datagram_count < route_start_sequence_,
         .is_tunnelled = status_.route.is_tunnelled,
         .is_unresponsive = is_unresponsive_},
        now);
    const RateDecision& decision = controller_->get_decision();
    // In a queue that other flows keep full, the estimate follows the flow's own rate, so it refutes no earlier one.
    const WireRate floor = decision.has_standing_queue ? peak_capacity_.get_value() : WireRate{};
    if (decision.is_measured) peak_capacity_.add_sample(std::max(decision.capacity, floor), now);
    if (decision.has_longer_route) round_trip_.reset_minimum(round_trip - decision.queue_delay, now);
  }
  update_status();
  if (digest.losses.datagram_count > 0) {
    tail_timeout_count_ = 0;
    arm_tail_timer(hold_time, arrival_time);
  }
  frames_.finish_report(now);
}

void PathSender::handle_delivery(const SentBurst& datagrams) {
  frames_.record_delivery(datagrams);
  mtu_.record_delivery(datagrams.datagram_size);
  if (datagrams.kind == BurstKind::mtu_probe) mtu_.record_probe_result(datagrams.datagram_size, true);
}

void PathSender::handle_loss(const SentBurst& datagram, DropCause cause) {
  if (datagram.first_sequence >= route_start_sequence_) frames_.record_loss(datagram, cause);
  if (datagram.kind == BurstKind::mtu_probe) {
    mtu_.record_probe_result(datagram.datagram_size, false);
  } else if (cause == DropCause::network_loss) {
    mtu_.record_loss(datagram.datagram_size);
  }
}

bool PathSender::is_replaced(const SentBurst& datagram) const { return frames_.is_replaced(datagram); }

void PathSender::switch_route(const Route& route, Timestamp now) {
  const bool is_port_change =
      route.address.ip == status_.route.address.ip && route.is_tunnelled == status_.route.is_tunnelled;
  if (is_active_ && !is_port_change) mtu_.start_search(kMinDatagramSize, route.address.ip_version);
  status_.route = route;
  status_.is_validated = true;
  update_status();
  // What went to the old route is repaired at once, without the round trip that would confirm its loss.
  for (const SentBurst& burst : history_.get_unreported_bursts()) frames_.record_loss(burst, DropCause::network_loss);
  route_start_sequence_ = counters_.sent.datagram_count;
  frames_.finish_report(now);
}

void PathSender::update_status() {
  const RateDecision& decision = controller_->get_decision();
  RepairPolicy& repair = frames_.get_repair_policy();
  const std::uint16_t datagram_size = mtu_.get_datagram_size();
  const WireBytes wire_size = compute_wire_size(datagram_size, status_.route.address.ip_version);
  pacer_.set_rate(decision);
  status_.is_measured = decision.is_measured;
  status_.estimate = {.capacity = decision.is_measured ? decision.capacity : WireRate{},
                      .max_datagram_size = datagram_size,
                      .loss_per_million = static_cast<std::uint32_t>(repair.get_loss_model().get_loss_rate() * 1e6),
                      .pacing_limit = decision.carried_limit};
  status_.pacing_rate = pacer_.get_rate();
  status_.drain_rate = decision.capacity;
  const bool is_link_saturated = decision.queue_delay > kMaxShallowQueueDelay && !decision.has_standing_queue;
  status_.max_drain_rate = std::max(decision.capacity, is_link_saturated ? WireRate{} : peak_capacity_.get_value());
  if (decision.is_ramping) status_.max_drain_rate = kMaxCapacity;
  status_.sustainable_rate = decision.sustainable_rate;
  status_.payload_fraction = static_cast<double>(datagram_size - kFragmentOverhead) /
                             (static_cast<double>(wire_size.count) * (1 + repair.get_repair_ratio()));
  status_.min_round_trip = round_trip_.get_minimum();
  status_.smoothed_round_trip = round_trip_.get_smoothed();
  status_.retransmission_timeout = round_trip_.get_upper_bound() + kMaxFeedbackDelay;
  status_.queue_delay = decision.queue_delay;
  status_.has_standing_queue = decision.has_standing_queue;
  in_flight_limit_ = std::max(
      decision.capacity * (status_.min_round_trip + compute_in_flight_allowance(decision, status_.min_round_trip)),
      kMinInFlightLimit);
  probe_time_ = decision.probe_time;
  pacing_expiry_time_ = decision.expiry_time;
  frames_.record_pacing_rate();
}

// Frames and messages.

bool PathSender::queue_message(ByteView message) { return messages_.push_message(message); }

bool PathSender::can_start_frame() const { return !frames_.has_unsent_fragments(); }

void PathSender::start_frame(Frame frame, WireRate uplink_share, Timestamp now) {
  const bool is_spaced =
      now > frame_start_time_ + kMinSpacedFrameInterval && now < frame_start_time_ + kMaxLazyFeedbackDelay;
  lazy_type_ = is_spaced ? DatagramType::spaced_fragment : DatagramType::lazy_fragment;
  frame_start_time_ = now;
  frames_.start_frame(std::move(frame), uplink_share, now);
}

void PathSender::abandon_frame(FrameIndex index, LossReason reason, DiscardCause cause, Timestamp now) {
  frames_.abandon_frame(index, reason, cause, now);
}

void PathSender::release_frames(LossReason reason, Timestamp now) {
  frames_.release_frames(kNever, reason, DiscardCause::connection_closed, now);
}

Traffic PathSender::compute_frame_traffic(std::size_t size) const {
  if (size == 0) return {};
  const FragmentLayout layout(size, mtu_.get_datagram_size() - kFragmentOverhead);
  const auto count = static_cast<std::int64_t>(layout.get_data_count());
  return {count,
          compute_wire_size(layout.get_fragment_size() + kFragmentOverhead, status_.route.address.ip_version) * count};
}

WireBytes PathSender::estimate_frame_size(std::size_t size) const {
  const Traffic data = compute_frame_traffic(size);
  const auto parity_count = static_cast<std::int64_t>(frames_.get_repair_policy().get_latest_parity_count());
  return std::max(WireBytes{data.wire_bytes.count / data.datagram_count * (data.datagram_count + parity_count)},
                  WireBytes{static_cast<std::int64_t>(static_cast<double>(size) / status_.payload_fraction)});
}

Traffic PathSender::compute_message_traffic(std::size_t size) const {
  return {1, compute_wire_size(size + kControlOverhead, status_.route.address.ip_version)};
}

// Sending.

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
  seal_burst(written_burst_, output);
  return {.bytes = output.first(std::size_t{plan->datagram_count} * plan->datagram_size),
          .segment_size = plan->datagram_size,
          .traffic = written_burst_.get_traffic(),
          .route = route};
}

void PathSender::seal_burst(const SentBurst& burst, MutableByteView output) {
  const Traffic datagram_traffic{1, compute_wire_size(burst.datagram_size, burst.ip_version)};
  const OutgoingFrame* frame = burst.has_fragments() ? &frames_.get_frame(burst.frame_serial) : nullptr;
  Traffic sent_before = counters_.sent;
  for (std::size_t offset = 0; offset < burst.datagram_count; ++offset, sent_before += datagram_traffic) {
    const MutableByteView datagram = output.subspan(offset * burst.datagram_size);
    if (frame == nullptr) {
      codec_.seal_datagram(burst.type, burst.ip_version, sent_before, nullptr, get_control_payload(burst), datagram);
      continue;
    }
    const std::size_t index = burst.first_fragment_index + offset;
    const FragmentHeader header = frame->get_header(index);
    const ByteView payload = frame->get_payload(index);
    if (offset + 2 < burst.datagram_count) prefetch_bytes(payload.data() + payload.size(), payload.size());
    codec_.seal_datagram(burst.type, burst.ip_version, sent_before, &header, payload, datagram);
  }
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
  if (tail_timeout_ == kNever && written_burst_.elicits_feedback()) arm_tail_timer(0ms, return_time);
  if (written_burst_.has_fragments()) pause_timeout_ = kNever;
  if (written_burst_.type == DatagramType::lazy_fragment) {
    pause_timeout_ = return_time + round_trip_.get_smoothed() + compute_report_slack(accepted.wire_bytes) +
                     kMaxFeedbackDelay + kLateHostAllowance;
  }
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

// Timers.

Timestamp PathSender::get_next_timeout() const {
  return std::min({frames_.get_earliest_deadline(), tail_timeout_, pause_timeout_, probe_time_});
}

void PathSender::handle_timeout(Timestamp now) {
  expire_frames(now);
  if (now >= std::min(tail_timeout_, pause_timeout_)) handle_tail_timeout(now);
  if (now >= probe_time_) start_probe(now);
}

void PathSender::expire_frames(Timestamp now) {
  frames_.release_frames(now, LossReason::deadline_expired, DiscardCause::deadline_expired, now);
}

void PathSender::start_probe(Timestamp now) {
  const WireBytes size = compute_probe_size(controller_->get_decision());
  pending_probe_count_ = static_cast<std::uint16_t>(size.count / kMinDatagramSize);
  controller_->handle_probe_started(now);
  update_status();
}

Duration PathSender::compute_report_slack(WireBytes size) const {
  return round_trip_.get_upper_bound() - round_trip_.get_smoothed() + size / status_.drain_rate;
}

void PathSender::arm_tail_timer(Duration client_idle_time, Timestamp now) {
  const std::span<const SentBurst> bursts = history_.get_unreported_bursts();
  const auto oldest = std::ranges::find_if(bursts, &SentBurst::elicits_feedback);
  if (oldest == bursts.end()) {
    tail_timeout_ = pause_timeout_ = kNever;
    return;
  }
  const Duration slack = compute_report_slack(compute_wire_size(oldest->datagram_size, oldest->ip_version));
  // The datagram arrives after its own trip, or after the last one reported if it is queued behind that one. A report
  // from after that time which lacks it shows its loss.
  const Timestamp due_time = std::max(oldest->return_time + round_trip_.get_smoothed(), now - client_idle_time) + slack;
  tail_timeout_ = due_time <= now ? now
                                  : due_time + (is_lazy_type(oldest->type) ? kMaxLazyFeedbackDelay + kLateHostAllowance
                                                                           : kMaxFeedbackDelay);
}

void PathSender::handle_tail_timeout(Timestamp now) {
  const std::span<const SentBurst> bursts = history_.get_unreported_bursts();
  const auto oldest = std::ranges::find_if(bursts, &SentBurst::elicits_feedback);
  if (oldest != bursts.end()) {
    controller_->handle_feedback_timeout(now - oldest->return_time - status_.min_round_trip - kMaxFeedbackDelay);
    update_status();
  }
  // The repeated fragment repairs a single tail loss. The ping passes the in-flight limit and an MTU black hole, and
  // reveals any other loss.
  const auto newest = std::find_if(bursts.rbegin(), bursts.rend(), std::mem_fn(&SentBurst::has_fragments));
  if (newest != bursts.rend()) frames_.repeat_last_fragment(*newest);
  is_ping_pending_ = true;
  pause_timeout_ = kNever;
  const int backoff_shift = std::clamp(++tail_timeout_count_ - kPromptTailTimeoutCount, 0, kMaxTailBackoffShift);
  tail_timeout_ = now + status_.retransmission_timeout * (1 << backoff_shift);
}

}  // namespace vuora
