// PathSender's view of its path: feedback, routes, rates and timers. path_sender_bursts.cc does the sending.

#include "core/transport/path_sender.h"

#include <functional>

#include "core/base/prefetch.h"
#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// The in-flight limit is the capacity over the minimum round trip plus this: two feedback intervals, so that one lost
/// report stops nothing, and the link's queue.
constexpr Duration kInFlightAllowance = 110ms;
/// A saturated flow cannot make up for a pause, so while its frames can be on time it sends through lost reports.
constexpr Duration kSaturatedAllowance = 400ms;
constexpr WireBytes kMinInFlightLimit{12'000};
/// The part of a keyframe's deadline that its encoding and the client's margin take.
constexpr Duration kKeyframeTransitMargin = 15ms;
/// The client would report the pause after each frame of a longer interval, given some jitter.
constexpr Duration kMinSpacedFrameInterval = kMaxFeedbackDelay - 3ms;
/// A longer queue also drops the tails of bursts when it overflows, but shorter bursts would not prevent that.
constexpr Duration kMaxShallowQueueDelay = 10ms;
Duration compute_in_flight_allowance(const RateDecision& decision, Duration min_round_trip) {
  if (!decision.is_saturated) return kInFlightAllowance;
  const Duration max_queue_delay = kFrameDeadline - (min_round_trip / 2);
  if (decision.queue_delay < max_queue_delay) return kSaturatedAllowance;
  // The flow pauses until its frames can be on time again. A longer pause would cost it its share.
  return std::max(max_queue_delay - kMaxPromptFeedbackDelay, kInFlightAllowance);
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
  peak_capacity_.add_sample(std::min(carried.capacity, kMaxCapacity), now);
  mtu_.start_search(carried.max_datagram_size, status_.route.address.ip_version);
  frames_.get_repair_policy().get_loss_model().seed_loss_rate(carried.loss_per_million / 1e6);
  update_status();
  frames_.reset_peak_pacing_rate(now);
}

void PathSender::set_fixed_keyframe_size(PayloadBytes size) {
  const Duration max_duration =
      std::max<Duration>(kFrameDeadline - kKeyframeTransitMargin - (status_.min_round_trip / 2), kFrameDeadline / 2);
  controller_->set_keyframe_rate(compute_frame_traffic(size.count).wire_bytes / max_duration);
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
    adapt_burst_duration(digest);
    controller_->handle_report(
        {.samples = {digest.samples.data(), digest.samples.size()},
         .ends_train = digest.ends_train,
         .datagram_count = digest.losses.datagram_count,
         .lost_count = digest.losses.lost_count,
         .sent_size = counters_.sent.wire_bytes,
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
  if (digest.losses.datagram_count > 0) tail_timer_.record_report(hold_time, arrival_time);
  frames_.finish_report(now);
}

void PathSender::adapt_burst_duration(const FeedbackDigest& digest) {
  const bool is_outage = digest.losses.lost_count * 3 > digest.losses.datagram_count * 2;  // Or an MTU black hole.
  if (status_.queue_delay >= kMaxShallowQueueDelay) {
    pacer_.adapt_burst_duration(0, digest.other_loss_count);
  } else if (is_link_limited_ && !is_outage) {
    // A flow that fills its link has a longer queue unless the buffer overflows, perhaps at a second datagram.
    pacer_.adapt_burst_duration(digest.tail_loss_count + digest.other_loss_count, 0);
  } else {
    pacer_.adapt_burst_duration(digest.tail_loss_count, digest.other_loss_count);
  }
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
  pacer_.set_tunnelled(route.is_tunnelled);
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
  status_.jitter = decision.jitter;
  const bool is_link_saturated =
      decision.queue_delay > kMaxShallowQueueDelay && !decision.has_standing_queue && !status_.route.is_tunnelled;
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
  is_link_limited_ = decision.is_link_limited;
  probe_time_ = decision.probe_time;
  pacing_expiry_time_ = decision.expiry_time;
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

// Timers.

Timestamp PathSender::get_next_timeout() const {
  return std::min({frames_.get_earliest_deadline(), tail_timer_.get_expiry_time(), probe_time_});
}

void PathSender::handle_timeout(Timestamp now) {
  expire_frames(now);
  if (now >= tail_timer_.get_expiry_time()) handle_tail_timeout(now);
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

void PathSender::handle_tail_timeout(Timestamp now) {
  if (const SentBurst* oldest = history_.find_oldest_eliciting_burst()) {
    controller_->handle_feedback_timeout(now - oldest->return_time - status_.min_round_trip - kMaxFeedbackDelay);
    update_status();
  }
  // The repeated fragment repairs a single tail loss. The ping passes the in-flight limit and an MTU black hole, and
  // reveals any other loss.
  const std::span<const SentBurst> bursts = history_.get_unreported_bursts();
  const auto newest = std::find_if(bursts.rbegin(), bursts.rend(), std::mem_fn(&SentBurst::has_fragments));
  if (newest != bursts.rend()) frames_.repeat_last_fragment(*newest);
  is_ping_pending_ = true;
  tail_timer_.record_expiry(now);
}

}  // namespace vuora
