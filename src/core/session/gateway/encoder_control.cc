#include "core/session/gateway/encoder_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/scheduler/rate_target.h"

namespace vuora {
namespace {

/// Spans several keyframes of a storm, and is short against the one-second fairness window.
constexpr Duration kRateTimeConstant = 250ms;
/// A light flow's mean over this time stays under this fraction of its share, even just after a full-screen change.
constexpr Duration kLongRunTimeConstant = 2s;
constexpr double kLightShareFraction = 0.65;
/// The longest that the first grant waits for the path's first capacity measurement.
constexpr Duration kMeasurementTimeout = 500ms;
/// The same after a move, where the wait counts towards promise 5's limit.
constexpr Duration kResumeMeasurementTimeout = 150ms;
/// Without a measurement, a byte budget must fit the slowest link that promise 5 covers.
constexpr WireRate kUnmeasuredBudgetRate = WireRate::from_mbps(4);
/// Other traffic shows as this much queue, or as a lower fraction of the peak rate than the flow's own queue explains.
constexpr Duration kBusyLinkQueueDelay = 4ms;
constexpr double kBusyLinkRateFraction = 0.125;
/// In a TCP tunnel, one lost segment makes a keyframe late, so the first after a move has few segments.
constexpr PayloadBytes kMaxTunnelResumeBudget{8'000};
/// An encoder above this fraction of its target may be limited by it.
constexpr double kTargetLimitedFraction = 0.8;
/// An encoder that only lags behind a falling target stays under this multiple of it.
constexpr double kUnresponsiveFactor = 2;
/// An encoder's smallest frames and their headers can reach this rate, whatever its target.
constexpr WireRate kMinUnresponsiveRate = WireRate::from_mbps(0.5);
/// A picture is frozen if the client confirms no newer one for this time and 1.5 round trips, which cover one recovery.
constexpr Duration kRecoveryTimeout = 450ms;
/// If frames are late, or several are lost, that recovery would fail too, so this time and one round trip suffice.
constexpr Duration kRepeatedFailureTimeout = 300ms;
constexpr FrameIndex kMaxSingleLossFrameCount = 4;
/// Recovery frames for a frozen picture do not wait for each other's outcome. The smallest take half of a 0.5 Mbps
/// link.
constexpr Duration kFrozenGrantInterval = 200ms;
/// Frames that are not shown only load the link, so the target then falls, whatever the rate controller permits.
constexpr Duration kFrozenTargetHalfLife = 75ms;
constexpr WireRate kMinFrozenTargetRate = WireRate::from_mbps(0.05);
/// A backlog counts as demand over this time. A shorter one would move a stall's debt to the overloaded flows.
constexpr Duration kBacklogDrainDuration = 4s;
constexpr double kUrgentTargetFraction = 0.85;
/// The mean offered rate reaches this fraction of the share within one update of an overload's start.
constexpr double kStarvingShareFraction = 0.25;
/// Leaves room for probes and the variation of frame sizes under a token's `max_rate`.
constexpr double kMaxRateTargetFraction = 0.9;
/// Fewer messages are about 1% of a usable share, and count as overhead, like the gateway's own.
constexpr WireRate kMinChargedMessageRate = WireRate::from_mbps(0.05);

WireBytes get_message_size(const ClientConnection& connection) {
  return connection.get_gateway_record().transport.messages.value.wire_bytes;
}

}  // namespace

EncoderControl::EncoderControl(ShardContext& context, ClientConnection& connection, const Activate& request,
                               Timestamp now)
    : context_(context),
      connection_(connection),
      capabilities_(request.encoder),
      has_moved_(request.epoch > 1 && !request.continuation),
      message_size_(get_message_size(connection)),
      measurement_deadline_(now + (request.epoch == 1 ? kMeasurementTimeout : kResumeMeasurementTimeout)),
      inherited_(request.continuation ? std::make_unique<InheritedPicture>(request) : nullptr),
      grant_time_(now),
      admission_(context.core.get_uplink().get_grant_pacer(), request.encoder.obeys_targets,
                 request.last_keyframe_size),
      freeze_monitor_(now) {
  // The connection may have carried an earlier epoch.
  probe_size_ = connection.get_gateway_record().transport.probes.wire_bytes;
  newest_recovery_index_ = request.first_frame_index;
}

bool EncoderControl::record_frame(Frame& frame, WireBytes wire_size, bool continues_answer) {
  const FrameDescriptor& descriptor = frame.descriptor;
  const PayloadBytes size{static_cast<std::int64_t>(frame.get_body_size())};
  const bool is_granted = (descriptor.is_keyframe() || descriptor.get_reference_index() == granted_reference_index_) &&
                          admission_.record_recovery_frame(size, descriptor.is_keyframe(), frame.enqueue_time);
  count_frame(frame, wire_size, is_granted, is_granted || continues_answer);
  return is_granted;
}

void EncoderControl::record_monitor_frame(Frame& frame, WireBytes wire_size, int granted_count) {
  const bool is_keyframe = frame.descriptor.is_keyframe();
  const PayloadBytes size = PayloadBytes{static_cast<std::int64_t>(frame.get_body_size())} * std::max(granted_count, 1);
  // The admission sees a grant's first answer in place of all, and must not take another monitor's keyframe for it.
  const bool is_recorded = admission_.is_awaiting_answer() ? granted_count > 0 : granted_count == 0 && is_keyframe;
  const bool is_granted = is_recorded && admission_.record_recovery_frame(size, is_keyframe, frame.enqueue_time);
  count_frame(frame, wire_size, is_granted, granted_count > 0);
}

inline void EncoderControl::count_frame(Frame& frame, WireBytes wire_size, bool is_granted, bool is_solicited) {
  const FrameDescriptor& descriptor = frame.descriptor;
  (is_solicited ? granted_size_ : unsolicited_size_) += wire_size;
  freeze_monitor_.record_frame(descriptor);
  if (inherited_) inherited_->record_frame(descriptor);
  if (is_granted || descriptor.is_keyframe()) newest_recovery_index_ = descriptor.index;
  if (is_granted) {
    frame.recovery_attempt = ++recovery_attempt_;
    if (!first_answer_index_) first_answer_index_ = descriptor.index;
  }
}

void EncoderControl::handle_client_status(Timestamp now) {
  // Until the client confirms this epoch, its status describes the previous one.
  ClientStatus status = connection_.is_epoch_confirmed() ? connection_.get_client_status() : ClientStatus{};
  // A lower target would not make the frames that another program's queue delays any earlier.
  if (connection_.get_path().get_status().has_standing_queue) status.newest_late_index.reset();
  freeze_monitor_.record_status(status, connection_.get_gateway_record().transport.confirmed.received.datagram_count,
                                now);
  const bool has_recovered =
      first_answer_index_ && status.last_decoded_index >= first_answer_index_ && !status.newest_late_index;
  const bool is_current = has_recovered || (first_answer_index_ && freeze_monitor_.get_unconfirmed_age() == 0ns);
  if (is_current && !lacks_continuation_keyframe()) {
    recovery_attempt_ = 0;
    max_budget_ = kMaxFrameSize;
    first_answer_index_.reset();
  }
}

Duration EncoderControl::compute_overdue_time() const {
  const PathStatus& path = connection_.get_path().get_status();
  const ClientStatus& client = connection_.get_client_status();
  const bool has_repeated_failures =
      (client.newest_late_index && !path.has_standing_queue) ||
      (client.last_decoded_index &&
       path.newest_incomplete_index > *client.last_decoded_index + kMaxSingleLossFrameCount);
  const Duration timeout = has_repeated_failures ? kRepeatedFailureTimeout : kRecoveryTimeout + path.min_round_trip / 2;
  const Duration overdue_time =
      freeze_monitor_.get_unconfirmed_age() - path.min_round_trip - path.get_standing_delay() - timeout;
  return overdue_time > 0ns && !is_unresponsive() ? overdue_time : 0ns;
}

bool EncoderControl::needs_grant(bool has_standing_queue) const {
  // The loss report precedes the client's verdict by up to the frame's deadline.
  return connection_.get_path().get_status().newest_incomplete_index >= newest_recovery_index_ ||
         needs_freeze_grant(has_standing_queue) || needs_continuation_grant(0);
}

bool EncoderControl::needs_continuation_grant(MonitorId monitor_id) const {
  return inherited_ && inherited_->needs_grant(monitor_id, find_epoch_status());
}

bool EncoderControl::lacks_continuation_keyframe() const {
  return inherited_ && inherited_->lacks_keyframe(0, find_epoch_status());
}

bool EncoderControl::permits_reference_recovery(MonitorId monitor_id) const {
  return capabilities_.supports_reference_recovery &&
         !(inherited_ && inherited_->lacks_keyframe(monitor_id, find_epoch_status()));
}

bool EncoderControl::needs_freeze_grant(bool has_standing_queue) const {
  // Frames that are only late keep the decoder's references, so the first one that is on time ends the freeze.
  // None is on time behind a standing queue, which an encoder at its lowest rate may not drain.
  const ClientStatus& client = connection_.get_client_status();
  const bool is_decoding =
      connection_.is_epoch_confirmed() && client.last_decoded_index > client.last_undecodable_index;
  return (!is_decoding || has_standing_queue) && is_picture_frozen() &&
         freeze_monitor_.get_reception_time() >= grant_time_ + kFrozenGrantInterval;
}

void EncoderControl::update_offered_rates(Duration interval) {
  // The means cover only the time since the first frame, so that a new flow's overload is known at once.
  const auto update_mean = [&](WireRate& mean, WireRate sample, Duration time_constant = kRateTimeConstant) {
    const Duration window = interval + std::min(measured_duration_, time_constant);
    mean = mean + (sample - mean) * (to_seconds(interval) / to_seconds(window));
  };
  const bool has_started = measured_duration_ > 0ns || unsolicited_size_.count > 0;
  latest_rate_ = (unsolicited_size_ + granted_size_) / interval;
  update_mean(long_run_rate_, latest_rate_, kLongRunTimeConstant);
  update_mean(unsolicited_rate_, std::exchange(unsolicited_size_, {}) / interval);
  update_mean(granted_rate_, std::exchange(granted_size_, {}) / interval);
  update_mean(mean_target_rate_, announced_target_rate_);
  const WireBytes probe_size = connection_.get_gateway_record().transport.probes.wire_bytes;
  update_mean(probe_rate_, (probe_size - std::exchange(probe_size_, probe_size)) / interval);
  const WireBytes message_size = get_message_size(connection_);
  const WireBytes new_message_size = message_size - std::exchange(message_size_, message_size);
  const WireBytes forwarded_size = std::min(connection_.take_forwarded_size(), new_message_size);
  forwarded_rate_ = (forwarded_rate_ * kRateTimeConstant + forwarded_size) / (kRateTimeConstant + interval);
  const bool is_charged = forwarded_rate_ >= kMinChargedMessageRate;
  message_rate_ = is_charged ? forwarded_rate_ : WireRate{};
  protocol_rate_ = (is_charged ? new_message_size - forwarded_size : new_message_size) / interval;
  if (has_started) measured_duration_ += interval;
}

bool EncoderControl::is_light(WireRate share) const {
  return measured_duration_ >= kRateTimeConstant && get_offered_rate() < share &&
         long_run_rate_ < share * kLightShareFraction;
}

bool EncoderControl::is_target_limited() const {
  return capabilities_.obeys_targets && unsolicited_rate_ > mean_target_rate_ * kTargetLimitedFraction;
}

bool EncoderControl::is_unresponsive() const {
  return !capabilities_.obeys_targets ||
         (measured_duration_ > 4 * kRateTimeConstant &&
          unsolicited_rate_ > std::max(mean_target_rate_ * kUnresponsiveFactor, kMinUnresponsiveRate));
}

FlowDemand EncoderControl::compute_demand(std::uint32_t weight, WireBytes backlog) const {
  const WireRate path_rate = connection_.get_path().get_status().drain_rate;
  const auto add_other_traffic = [&](WireRate rate) {
    return std::min(path_rate, rate + probe_rate_ + backlog / kBacklogDrainDuration);
  };
  // A stall cuts the adaptive encoders' targets at once, which raises the other flows' shares before any mean shows it.
  return {.rate = is_target_limited() ? path_rate : add_other_traffic(get_offered_rate()),
          .weight = weight,
          .offered_rate = add_other_traffic(capabilities_.obeys_targets ? latest_rate_ : get_offered_rate()),
          .message_rate = message_rate_,
          .protocol_rate = protocol_rate_};
}

void EncoderControl::update_rate_target(WireRate share, WireRate max_rate, Duration queue_delay) {
  const PathStatus& path = connection_.get_path().get_status();
  const WireRate token_rate = subtract_overhead(max_rate * kMaxRateTargetFraction, path.overhead_rate);
  target_rate_ =
      compute_rate_target(subtract_messages(share), std::min(path.sustainable_rate, token_rate), queue_delay);
  if (const Duration overdue_time = compute_overdue_time(); overdue_time > 0ns && target_rate_ > kMinFrozenTargetRate) {
    const double factor = std::exp2(-to_seconds(overdue_time) / to_seconds(kFrozenTargetHalfLife));
    target_rate_ = std::max(target_rate_ * factor, kMinFrozenTargetRate);
  }
}

bool EncoderControl::has_urgent_rate_target() const {
  return capabilities_.obeys_targets && target_rate_ < announced_target_rate_ * kUrgentTargetFraction &&
         target_rate_ < get_offered_rate() * 2;
}

PayloadRate EncoderControl::take_rate_target() {
  announced_target_rate_ = target_rate_;
  return get_rate_target();
}

Timestamp EncoderControl::get_grant_time() const {
  const PathStatus& path = connection_.get_path().get_status();
  // On a longer path no report arrives in time, so the wait would only delay the first picture.
  const bool awaits_measurement = !path.is_measured && path.min_round_trip < kMeasurementTimeout;
  return std::max(admission_.get_poll_time(), awaits_measurement ? measurement_deadline_ : Timestamp::min());
}

std::optional<KeyframeGrant> EncoderControl::poll_grant(const FrameQueue& queue, const ServiceForecast& forecast,
                                                        Duration send_budget) {
  // Until the client confirms this epoch, its status describes the previous one.
  const std::optional<FrameIndex> decoded_index =
      connection_.is_epoch_confirmed() ? connection_.get_client_status().last_decoded_index : std::nullopt;
  const bool is_keyframe_awaited = !decoded_index || lacks_continuation_keyframe();
  // A new flow has measured the whole link, and does not know its share of a busy one yet.
  const PathStatus& path = connection_.get_path().get_status();
  const bool is_link_busy = path.foreign_queue_delay > kBusyLinkQueueDelay + path.jitter ||
                            path.sustainable_rate < path.peak_rate * kBusyLinkRateFraction;
  const bool is_rate_assumed =
      capabilities_.obeys_targets && (!path.is_measured || (is_keyframe_awaited && is_link_busy));
  const WireRate rate = is_rate_assumed ? std::min(forecast.rate, kUnmeasuredBudgetRate) : forecast.rate;
  const RecoveryCapacity capacity{
      .rate = convert_to_payload_rate(rate),
      .send_budget = send_budget,
      .link_queue_delay = connection_.get_path().get_status().queue_delay,
      .session_count = context_.core.get_active_session_count(),
      .is_overloaded = forecast.is_overloaded,
      .is_resuming = has_moved_ ? !decoded_index : first_answer_index_ && lacks_continuation_keyframe(),
      .is_starving = forecast.is_uplink_limited && unsolicited_rate_ > forecast.rate * kStarvingShareFraction &&
                     queue.drains_before_answer(forecast),
      .has_broken_chain = queue.has_broken_chain(),
      .is_planned = forecast.plan.has_value()};
  std::optional<PayloadBytes> budget = admission_.poll_grant(capacity, forecast.now);
  if (!budget) return std::nullopt;
  if (capacity.is_resuming && connection_.get_path().get_status().route.is_tunnelled) {
    budget = std::min(*budget, kMaxTunnelResumeBudget);
  }
  if (is_picture_frozen()) budget = std::max(*budget / 2, kMinKeyframeBudget);
  if (is_keyframe_awaited || is_picture_frozen()) {
    // Whatever made the previous answer late or incomplete, a smaller one is less exposed to it.
    budget = std::min(*budget, max_budget_);
  }
  max_budget_ = std::max(*budget / (is_picture_frozen() ? 4 : 2), kMinKeyframeBudget);
  grant_time_ = forecast.now;
  // A frame predicted from a reference would be too small to use a planned flow's share.
  const bool has_reference =
      permits_reference_recovery(0) && !capacity.is_planned && decoded_index && queue.is_decodable(*decoded_index);
  granted_reference_index_ = has_reference ? decoded_index : std::nullopt;
  ++context_.counters.keyframe_grant_count;
  return KeyframeGrant{.byte_budget = *budget, .reference_index = granted_reference_index_};
}

PayloadRate EncoderControl::convert_to_payload_rate(WireRate rate) const {
  return {rate.bytes_per_second * connection_.get_path().get_status().payload_fraction};
}

}  // namespace vuora
