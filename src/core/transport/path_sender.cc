#include "core/transport/path_sender.h"

#include <functional>
#include <utility>

#include "core/base/overhead.h"
#include "core/base/prefetch.h"
#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// A longer queue also drops the tails of bursts when it overflows, but shorter bursts would not prevent that.
constexpr Duration kMaxShallowQueueDelay = 10ms;
/// A burst of losses may take a ping too.
constexpr double kLossyTailPingCount = 8;
constexpr Duration kTailPingInterval = 5ms;
/// On a slower link, only a small datagram that waits behind no frame shows the base delay. One precedes every this
/// many frames.
constexpr WireRate kSlowLinkRate = WireRate::from_mbps(15);
constexpr FrameIndex kBaseDelayFrameCount = 64;
/// Only a cut or a fall of the peak rate lowers the budget by this factor at once.
constexpr double kCancellingBudgetRatio = 0.92;
constexpr Duration kOverheadWindow = 500ms;
/// Beyond the round trip. A radio link's usual pauses are shorter.
constexpr Duration kStalledFeedbackDelay = 500ms;
/// Longer than the pacer of the slowest link waits between two fragments.
constexpr Duration kStalledFragmentInterval = 150ms;

}  // namespace

PathSender::PathSender(const TransportConfig& config, SessionId session_id, const ChannelSecrets& secrets,
                       TransportCounters& counters, BufferPool& pool, Observer& observer, std::uint64_t seed,
                       Timestamp now)
    : counters_(counters),
      writer_({status_, frames_, queue_, validator_, codec_, counters}, now),
      overhead_rate_(kOverheadWindow),
      codec_(session_id, secrets),
      history_(counters, *this),
      frames_(config.repair, status_, counters, pool, observer, now),
      validator_(seed),
      controller_(create_congestion_controller(config.estimator)) {
  update_status();
}

void PathSender::activate_path(const PathEstimate& carried, Timestamp now) {
  is_active_ = true;
  queue_.push_probes(controller_->activate_path(carried, now), now);
  mtu_.start_search(carried.max_datagram_size, status_.route);
  frames_.get_repair_policy().get_loss_model().seed_loss_rate(carried.loss_per_million / 1e6);
  update_status();
  frames_.reset_peak_pacing_rate(now);
}

void PathSender::list_hot_memory(SessionMemory& memory) const {
  constexpr std::size_t kTypicalBurstCount = 6;
  constexpr std::size_t kControllerSize = 2'400;
  queue_.list_hot_memory(memory.send);
  codec_.list_hot_memory(memory.send, memory.feedback);
  frames_.list_hot_memory(memory.feedback);
  memory.visit.add_range(history_.get_unreported_bursts().data(), kTypicalBurstCount * sizeof(SentBurst));
  memory.feedback.add_range(controller_.get(), kControllerSize);
}

// Feedback.

std::optional<ByteView> PathSender::handle_datagram(const DatagramArrival& arrival, Timestamp now) {
  const std::optional<OpenedDatagram> datagram = codec_.open_datagram(arrival.bytes);
  if (!datagram) return std::nullopt;
  // The UDP report that follows a trial of the tunnel can overtake it. The stream's own seal rules out a replay.
  const bool is_tunnel_trial = arrival.route.is_tunnelled && status_.is_validated &&
                               datagram->type == DatagramType::client_messages && datagram->payload.empty();
  if ((datagram->is_newest || is_tunnel_trial) && (!status_.is_validated || arrival.route != status_.route)) {
    validator_.handle_candidate(arrival.route, arrival.bytes.size(), now);
  }
  if (arrival.route.quic_id != 0 && arrival.route == status_.route)
    quic_ack_time_ = std::min(quic_ack_time_, arrival.arrival_time + kMaxQuicAckDelay);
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
  const Traffic previously_covered = counters_.confirmed.covered;
  has_oversized_loss_ = false;
  const FeedbackDigest digest = history_.apply_feedback(feedback);
  // Datagrams to an address that the client has left, or over a lowered MTU, say nothing of the link.
  const LossSample losses =
      previously_covered.datagram_count < route_start_sequence_ || has_oversized_loss_ ? LossSample{} : digest.losses;
  const RateDecision& decision = controller_->get_decision();
  mtu_.finish_report();
  if (mtu_.get_datagram_size() < status_.estimate.max_datagram_size) controller_->forget_congestion();
  Duration hold_time{};
  if (!digest.samples.empty()) {
    const DeliverySample& newest = digest.samples.back();
    hold_time = feedback.report_time - newest.arrival_time;
    const Duration round_trip = arrival_time - newest.send_time - hold_time;
    if (round_trip > 0ns && !newest.is_probe) round_trip_.add_sample(round_trip, now);
    adapt_burst_duration(digest);
    const DeliveryReport report{.samples = {digest.samples.data(), digest.samples.size()},
                                .losses = losses,
                                .covered_size = digest.covered_size,
                                .in_flight_size = (counters_.sent - feedback.counters.covered).wire_bytes,
                                .return_delay = arrival_time - feedback.report_time,
                                .reordering = std::chrono::microseconds{feedback.reordering_us.value_or(0)},
                                .is_tunnelled = status_.route.is_tunnelled,
                                .ends_train = digest.ends_train,
                                .ends_probe = queue_.is_probe_complete()};
    queue_.push_probes(controller_->handle_report(report, now), now);
    if (decision.has_longer_route) round_trip_.reset_minimum(round_trip - decision.queue_delay, now);
  }
  LossModel& loss_model = frames_.get_repair_policy().get_loss_model();
  // A run of losses behind a long queue is an overflow.
  if (losses.consecutive_count == 0 || decision.has_standing_queue ||
      decision.queue_delay < 2 * kMaxShallowQueueDelay + decision.jitter) {
    loss_model.add_sample(losses);
  }
  loss_model.limit_loss_rate(decision.max_random_loss_rate);
  update_status();
  trim_bulk_queue();
  if (digest.losses.datagram_count > 0) tail_timer_.record_report(hold_time, arrival_time);
  frames_.finish_report(now);
  if (segmentation_.finish_report()) restart_measurements(now);
}

void PathSender::restart_measurements(Timestamp now) {
  route_start_sequence_ = counters_.sent.datagram_count;
  frames_.get_repair_policy().get_loss_model() = {};
  controller_->forget_congestion();
  activate_path({}, now);
}

void PathSender::adapt_burst_duration(const FeedbackDigest& digest) {
  const bool is_queue_short = status_.queue_delay < kMaxShallowQueueDelay;
  writer_.get_pacer().adapt_burst_duration(is_queue_short ? digest.tail_loss_count : 0, digest.other_loss_count);
}

void PathSender::handle_delivery(const SentBurst& datagrams) {
  frames_.record_delivery(datagrams);
  segmentation_.record_delivery(datagrams);
  mtu_.record_delivery(datagrams.datagram_size);
  if (datagrams.kind == BurstKind::mtu_probe) mtu_.record_probe_result(datagrams.datagram_size, true);
}

void PathSender::handle_loss(const SentBurst& datagram, DropCause cause) {
  if (datagram.first_sequence >= route_start_sequence_) frames_.record_loss(datagram, cause);
  if (datagram.kind == BurstKind::mtu_probe) {
    mtu_.record_probe_result(datagram.datagram_size, false);
  } else if (cause == DropCause::network_loss) {
    segmentation_.record_loss(datagram);
    has_oversized_loss_ = has_oversized_loss_ || datagram.datagram_size > mtu_.get_datagram_size();
    const bool has_queue = !status_.has_standing_queue && status_.queue_delay >= 1ms + status_.jitter;
    mtu_.record_loss(datagram.datagram_size, datagram.send_time, has_queue);
  }
}

bool PathSender::is_replaced(const SentBurst& datagram) const { return frames_.is_replaced(datagram); }

void PathSender::switch_route(const Route& route, Timestamp now) {
  if (status_.is_validated) status_.route_change_time = now;
  const bool is_port_change = route.address.ip == status_.route.address.ip &&
                              route.is_tunnelled == status_.route.is_tunnelled &&
                              route.get_framing_size() == status_.route.get_framing_size();
  if (is_active_ && !is_port_change) {
    mtu_.start_search(kMinDatagramSize, route);
    controller_->forget_congestion();
  }
  status_.route = route;
  status_.is_validated = true;
  writer_.get_pacer().set_tunnelled(route.is_tunnelled);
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
  const WireBytes wire_size = status_.route.compute_wire_size(datagram_size);
  status_.min_round_trip = round_trip_.get_minimum();
  status_.smoothed_round_trip = round_trip_.get_smoothed();
  status_.retransmission_timeout = round_trip_.get_upper_bound() + kMaxFeedbackDelay;
  writer_.apply_decision(decision);
  codec_.set_datagram_size(datagram_size);
  status_.is_measured = decision.is_measured;
  status_.has_standing_queue = decision.has_standing_queue;
  // The next gateway paces above `capacity`, so it excludes the unproven growth.
  const WireRate capacity =
      decision.shaper_rate > WireRate{} ? decision.shaper_rate : decision.peak_rate / decision.unproven_gain;
  // The rest of a train that has found the link's limit would only fill its queue.
  const bool has_found_limit = decision.is_measured || decision.shaper_rate > WireRate{};
  if (has_found_limit && decision.budget < status_.drain_rate * kCancellingBudgetRatio) queue_.cancel_train();
  status_.estimate = {.capacity = decision.is_measured ? capacity : WireRate{},
                      .max_datagram_size = datagram_size,
                      .loss_per_million = static_cast<std::uint32_t>(repair.get_loss_model().get_loss_rate() * 1e6),
                      .share_limit = decision.carried_share_limit,
                      .bucket_size = decision.bucket_size};
  status_.pacing_rate = writer_.get_pacer().get_rate();
  status_.drain_rate = decision.budget;
  status_.peak_rate = decision.peak_rate;
  status_.max_peak_rate = decision.max_peak_rate;
  status_.overhead_rate = overhead_rate_.get_rate();
  status_.sustainable_rate = subtract_overhead(decision.content_rate, status_.overhead_rate);
  status_.payload_fraction = static_cast<double>(datagram_size - kFragmentOverhead) /
                             (static_cast<double>(wire_size.count) * (1 + repair.get_repair_ratio()));
  status_.queue_delay = decision.queue_delay;
  status_.foreign_queue_delay = decision.foreign_queue_delay;
  status_.jitter = decision.jitter;
}

// Frames and bursts.

std::size_t PathSender::get_max_bulk_queue_size() const {
  // A retransmitted segment waits behind the whole queue, which therefore holds only what its reserve sends in 1.2 s.
  constexpr Duration kMaxBulkQueueDuration = 60ms;
  constexpr WireBytes kMinBulkQueueSize{4'000};
  return static_cast<std::size_t>(std::max(status_.drain_rate * kMaxBulkQueueDuration, kMinBulkQueueSize).count);
}

bool PathSender::queue_bulk_message(ByteView message) {
  return queue_.get_bulk_byte_count() < get_max_bulk_queue_size() && queue_.push_bulk_message(message);
}

void PathSender::trim_bulk_queue() {
  const std::size_t max_size = get_max_bulk_queue_size();
  if (queue_.get_bulk_byte_count() < max_size * 3 / 2) return;
  while (queue_.get_bulk_byte_count() >= max_size) {
    counters_.discarded[DiscardCause::message_rate_limit] += compute_message_traffic(queue_.drop_last_bulk_payload());
  }
}

Burst PathSender::write_burst(TrafficClass traffic_class, WireBytes max_size, MutableByteView output, Timestamp now) {
  expire_frames(now);
  Burst burst = writer_.write_burst(traffic_class, max_size, output, now);
  burst.permits_segmentation = segmentation_.permits_segmentation();
  return burst;
}

void PathSender::commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time) {
  const bool is_bulk_message_due = queue_.is_bulk_message_due();
  SentBurst burst = writer_.commit_burst(accepted_count, has_send_error, return_time);
  burst.is_segmented = accepted_count > 1 && segmentation_.permits_segmentation() && !status_.route.is_tunnelled;
  if (accepted_count > 0) {
    quic_ack_time_ = kNever;
    history_.record_burst(burst);
    tail_timer_.record_burst(burst);
    if (burst.has_fragments()) last_fragment_time_ = return_time;
    if (status_.is_measured && burst.has_fragments()) queue_.shorten_train(burst.get_traffic().wire_bytes);
    if (burst.message_size > 0) overhead_rate_.add_bytes({burst.message_size}, return_time);
    if (burst.kind == BurstKind::messages || (burst.kind == BurstKind::bulk_messages && is_bulk_message_due)) {
      overhead_rate_.add_bytes(burst.get_traffic().wire_bytes, return_time);
    }
  } else if (burst.kind == BurstKind::mtu_probe) {
    // The kernel always refuses a datagram over its own interface's MTU, so MTU discovery takes a refusal as a loss.
    mtu_.record_probe_sent();
    mtu_.record_probe_result(burst.datagram_size, false);
  } else {
    mtu_.record_loss(burst.datagram_size, return_time, false);
  }
}

void PathSender::start_frame(Frame frame, WireRate uplink_share, Timestamp now) {
  // `payload_fraction` covers the headers of full datagrams, but not those of a frame's remainder, nor its descriptor.
  constexpr std::size_t kFrameOverhead = 20 + kSealOverhead;
  const std::size_t fragment_size = mtu_.get_datagram_size() - kFragmentOverhead;
  const std::size_t unused_size = fragment_size - 1 - ((frame.body.size() - 1) % fragment_size);
  const auto header_size = static_cast<std::size_t>(status_.route.compute_wire_size(kFragmentOverhead).count);
  overhead_rate_.add_bytes({static_cast<std::int64_t>(kFrameOverhead + (header_size * unused_size / fragment_size))},
                           now);
  if (frame.body.size() > fragment_size) mtu_.repeat_search(now);
  if (frame.descriptor.index % kBaseDelayFrameCount == 0 && status_.peak_rate < kSlowLinkRate)
    queue_.push_probes({.ping_count = 1}, now);
  const Duration send_budget = frame.send_deadline - frame.descriptor.capture_time;
  if (frame.recovery_attempt > 1 && estimate_frame_size(frame.body.size()) / status_.drain_rate > send_budget * 3 / 4) {
    controller_->handle_failed_recovery(uplink_share, now);
    update_status();
  }
  if (frame.recovery_attempt > 2 && status_.newest_incomplete_index && status_.min_round_trip > send_budget / 2) {
    controller_->spread_recovery_frame(estimate_frame_size(frame.body.size()), send_budget / 2, now);
    update_status();
  }
  writer_.record_frame_start(frame, now);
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
  return {count, status_.route.compute_wire_size(layout.get_fragment_size() + kFragmentOverhead) * count};
}

WireBytes PathSender::estimate_frame_size(std::size_t size) const {
  const Traffic data = compute_frame_traffic(size);
  const auto parity_count = static_cast<std::int64_t>(frames_.get_repair_policy().get_latest_parity_count());
  return std::max(WireBytes{data.wire_bytes.count / data.datagram_count * (data.datagram_count + parity_count)},
                  WireBytes{static_cast<std::int64_t>(static_cast<double>(size) / status_.payload_fraction)});
}

Traffic PathSender::compute_message_traffic(std::size_t size) const {
  return {1, status_.route.compute_wire_size(size + kControlOverhead)};
}

// Timers.

bool PathSender::is_feedback_overdue(Duration margin, Timestamp now) const {
  const SentBurst* const oldest = history_.find_oldest_eliciting_burst();
  return oldest != nullptr && now - oldest->return_time > status_.smoothed_round_trip + margin;
}

bool PathSender::is_stalled(Timestamp now) const {
  if (!is_feedback_overdue(kStalledFeedbackDelay, now)) return false;
  const PathDemand demand = get_demand({kMinDatagramSize});
  const bool is_at_in_flight_limit = demand.bulk_time == kNever && demand.bulk_size.count > 0;
  // A tunnel's send buffer can fill before that limit.
  return is_at_in_flight_limit || last_fragment_time_ < now - kStalledFragmentInterval;
}

void PathSender::handle_timeout(Timestamp now) {
  expire_frames(now);
  if (now >= tail_timer_.get_expiry_time()) handle_tail_timeout(now);
  if (now >= quic_ack_time_) {
    quic_ack_time_ = kNever;
    queue_.push_message({});
  }
}

void PathSender::expire_frames(Timestamp now) {
  frames_.release_frames(now, LossReason::deadline_expired, DiscardCause::deadline_expired, now);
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
  queue_.push_probes(
      {.ping_count = is_lossy() ? static_cast<int>(kLossyTailPingCount) : 1, .ping_interval = kTailPingInterval}, now);
  tail_timer_.record_expiry(now);
}

}  // namespace vuora
