#include "core/session/gateway/video_flow.h"

#include <bit>

#include "core/protocol/monitors.h"

namespace vuora {
namespace {

/// Covers a datagram's last burst on the access link, and the client's own margin.
constexpr Duration kDeadlineMargin = 8ms;
/// A frame leaves the queue within 250 ms even if its timer fires 20 ms late. Longer lateness is a stall.
constexpr Duration kMaxSendBudget = kFrameDeadline - 20ms;
/// A smaller backlog leaves in one turn, so it does not slow the other flows for long enough to count.
constexpr WireBytes kMinCountedBacklog{8'000};
/// Promise 5's 2 s, less the time that the ends take to detect a fault.
constexpr Duration kSlowResumeDuration = 1400ms;
/// A notice that holds no later frame back waits this long, so that a run of discards shares one datagram.
constexpr Duration kNoticeBatchDelay = 70ms;
constexpr std::size_t kMaxDesktopNoticeCount = 32;
/// The mean rate of an encoder that is overloaded over a second dips to this fraction of its share within that second.
constexpr double kNearOverloadFraction = 0.7;
/// With more jitter, the capacity estimate of a flow that the uplink limits can be a tenth of its link.
constexpr Duration kMaxJitterOfUntestedEstimate = 400us;
/// A path under this multiple of the share cannot make up for time in which the flow did not send.
constexpr double kMaxSlowPathRatio = 1.6;
/// A fair share over this multiple of the service rate stems from mean demands that omit many flows' large frames.
constexpr double kMaxSteadyShareRatio = 1.5;
/// With spare capacity, the other backlogs end and the service rises. A needless keyframe of an encoder that ignores
/// budgets also costs more than the deltas that it replaces; see journal/storm-start.md.
constexpr double kSpareServiceGain = 1.5;
/// An overloaded flow's desktop holds the frames that take longer than this at its share; see journal/frame-credit.md.
constexpr Duration kFrameCreditDuration = 50ms;
/// Reading a smaller frame costs less CPU time than an offer and a request.
constexpr WireBytes kMinFrameCredit{64'000};
/// The deltas of a storm whose keyframes do not fit the share are discarded, so a gateway without CPU time reads none.
constexpr PayloadBytes kUnfitStormCredit{2'000};
/// The scheduler's credit for a blocked flow covers a request of this duration.
constexpr Duration kMaxRequestDelay = 25ms;
/// Longer than the deltas behind a recovery frame wait for it.
constexpr Duration kStandingQueueDelay = 100ms;
constexpr Duration kLimitingQueueDelay = 60ms;
constexpr Duration kLimitingClientSilence = 500ms;
/// The cursor follows the link's estimate for this long after a frame has waited for kLimitingQueueDelay.
constexpr Duration kLinkLimitDuration = 3s;
/// A queue or a single loss rarely leaves the client without a datagram to confirm for this long.
constexpr Duration kFeedbackMargin = 45ms;
/// By then a suspended flow's frames have expired, and the desktop has given the next primary their notices.
constexpr Duration kMaxFinishDuration = 500ms;

DiscardCause get_discard_cause(LossReason reason) {
  switch (reason) {
    case LossReason::deadline_expired:
      return DiscardCause::deadline_expired;
    case LossReason::shed:
      return DiscardCause::shed;
    case LossReason::reference_lost:
      return DiscardCause::reference_lost;
    case LossReason::superseded:
      return DiscardCause::superseded;
    case LossReason::keyframe_too_large:
      return DiscardCause::keyframe_too_large;
    case LossReason::frame_too_large:
      return DiscardCause::frame_too_large;
    default:
      return DiscardCause::connection_closed;  // The gateway gives every other reason only when it closes the flow.
  }
}

/// Each notice costs a datagram, and a storm discards most of its frames.
void append_notice(std::vector<LossNotice>& notices, const LossNotice& notice) {
  LossNotice* const last = notices.empty() ? nullptr : &notices.back();
  if (last != nullptr && last->get_end_index() == notice.first_index && last->reason == notice.reason &&
      last->monitor_id == notice.monitor_id &&
      last->frame_count + notice.frame_count <= LossNotice::kMaxDiscardedFrameCount) {
    last->frame_count += notice.frame_count;
  } else {
    notices.push_back(notice);
  }
}

bool is_expiry_or_its_effect(std::optional<LossReason> reason) {
  return reason == LossReason::deadline_expired || reason == LossReason::reference_lost;
}

}  // namespace

VideoFlow::VideoFlow(ShardContext& context, EndpointStream& desktop, ClientConnection& connection,
                     const SessionAccount& account, const Activate& request, WireRate max_rate, Timestamp now)
    : context_(context),
      desktop_(desktop),
      connection_(connection),
      account_(account),
      share_(context.core.get_uplink()),
      flow_id_(context.stream_flow_ids.at(desktop.get_id())),
      next_frame_index_(request.first_frame_index),
      current_frame_index_(request.first_frame_index),
      current_enqueue_time_(now),
      uplink_drain_count_(context.core.get_uplink().get_drain_count()),
      max_rate_(max_rate),
      notices_(connection),
      cursor_(connection, now),
      encoder_(context, connection, request, now),
      start_delay_(request, now),
      first_frame_index_(request.first_frame_index),
      resume_deadline_(request.continuation || desktop.get_claims().observer ? kNever : now + kSlowResumeDuration),
      queue_(request.first_frame_index, *this) {
  const bool was_active = connection_.get_gateway_record().identity.epoch != 0;
  connection_.activate_connection(request, *this, now);
  if (request.continuation) {
    queue_.inherit_frames();
    start_time_ = now + std::min(request.continuation->start_delay.to_duration(), kMaxSendBudget);
  }
  // The connection may have carried an earlier epoch.
  const ReceiveCounters& confirmed = connection_.get_gateway_record().transport.confirmed;
  if (was_active) std::ignore = loss_meter_.update_counters(confirmed);
  overflowed_traffic_ = confirmed.overflowed;
  if (context_.tracer != nullptr) connection_.get_path().enable_send_reports();
  share_.select_account(account_.get_account());
  encoder_.update_rate_target(get_fair_share(), max_rate_, 0ms);
}

bool VideoFlow::handle_frame(PooledBuffer storage, ByteView body, Timestamp now) {
  Decoder decoder(body);
  const std::optional<FrameDescriptor> descriptor = decoder.decode_value<FrameDescriptor>();
  if (!descriptor) return false;
  if (descriptor->index > newest_requested_index_) {
    return admit_frame({.descriptor = *descriptor, .storage = std::move(storage), .body = body},
                       {std::ssize(decoder.get_remaining_bytes())}, now);
  }
  if (!requested_frame_ || descriptor->index != newest_requested_index_) return true;  // It was discarded meanwhile.
  if (body.size() > requested_frame_->offered_size + kMaxFrameDescriptorSize) return false;
  requested_frame_->storage = std::move(storage);
  requested_frame_->body = body;
  requested_frame_->offered_size = 0;
  return true;
}

bool VideoFlow::handle_offer(const FrameOffer& offer, Timestamp now) {
  if (offer.size.count <= 0 || std::cmp_greater(offer.size.count, kMaxFrameBodySize)) return false;
  const std::size_t body_size =
      context_.encoder.encode_message(offer.descriptor).size() + static_cast<std::size_t>(offer.size.count);
  return admit_frame({.descriptor = offer.descriptor, .offered_size = body_size}, offer.size, now);
}

bool VideoFlow::admit_frame(Frame frame, PayloadBytes payload_size, Timestamp now) {
  FrameDescriptor& descriptor = frame.descriptor;
  if (descriptor.index < next_frame_index_ || descriptor.index > Decoder::kMaxMagnitude) return false;
  next_frame_index_ = descriptor.index + 1;
  is_newest_frame_missing_ = false;
  refresh_time_ = kNever;
  const bool repeats_resume = descriptor.is_keyframe() && encoder_.get_inherited_picture() == nullptr &&
                              connection_.get_client_status().next_frame_index > newest_keyframe_index_ &&
                              !connection_.get_client_status().last_decoded_index;
  if (descriptor.is_keyframe()) newest_keyframe_index_ = descriptor.index;
  ++context_.counters.received_frame_count;
  ++bottleneck_signals_.frame_count;
  descriptor.capture_time = std::min(descriptor.capture_time, now);
  ingest_delay_ = now - descriptor.capture_time;
  min_ingest_delay_ = std::min(min_ingest_delay_, ingest_delay_);
  frame.enqueue_time = now;
  limiter_.record_frame(now);
  frame.send_deadline = descriptor.capture_time + get_send_budget();
  if (std::cmp_greater(payload_size.count, kMaxSealedFrameSize)) {
    context_.count_rejection(Rejection::frame_too_large);
    handle_frame_discarded(frame, LossReason::frame_too_large, now);
    return true;
  }
  const WireBytes size = connection_.get_path().estimate_frame_size(frame.get_body_size());
  if (monitors_) {
    if (descriptor.is_keyframe() && oversized_index_ == current_frame_index_) {
      abandon_started_frame(current_frame_index_, LossReason::keyframe_too_large, now);
    }
    const bool is_answer = monitors_->record_frame(frame, size);
    if (is_answer) keyframe_monitor_.record_granted_frame(descriptor.index);
    queue_.push_monitor_frame(std::move(frame), size, is_answer, get_forecast(now));
    return true;
  }
  if (descriptor.is_keyframe()) keyframe_timing_.record_keyframe(size, now);
  const bool is_granted = encoder_.record_frame(frame, size, queue_.continues_answer(descriptor));
  if (is_granted) keyframe_monitor_.record_granted_frame(descriptor.index);
  if (is_granted && repeats_resume) {
    // The epoch has shown no keyframe yet, and behind the previous one's deltas this one could be late too.
    queue_.discard_frames(LossReason::superseded, now);
    abandon_started_frame(current_frame_index_, LossReason::superseded, now);
  } else if (is_granted && has_standing_queue_ && encoder_.is_picture_frozen()) {
    queue_.discard_frames(LossReason::superseded, now);
  } else if (descriptor.is_keyframe() && oversized_index_ == current_frame_index_) {
    abandon_started_frame(current_frame_index_, LossReason::keyframe_too_large, now);
  }
  const ServiceForecast forecast = descriptor.is_keyframe() ? get_forecast(now) : get_delta_forecast(now);
  queue_.push_frame(std::move(frame), size, is_granted, forecast);
  return true;
}

void VideoFlow::handle_desktop_loss(const LossNotice& notice, Timestamp now) {
  // Several monitors have many empty ticks. Their notices hold no earlier frame back, and go with the next one.
  const bool is_empty_tick =
      notice.reason == LossReason::encoder_skipped || notice.reason == LossReason::encoder_dropped;
  notices_.add_notice(notice, monitors_ && is_empty_tick ? now + kNoticeBatchDelay : now);
  bottleneck_signals_.has_unsent_frames |= is_expiry_or_its_effect(notice.reason);
  if (notice.reason == LossReason::encoder_skipped || notice.get_end_index() <= next_frame_index_) return;
  if (monitors_) {
    monitors_->handle_desktop_loss(notice, now);
  } else if (notice.reason == LossReason::encoder_dropped) {
    refresh_time_ = now + (newest_keyframe_index_ + 1 == next_frame_index_ ? kKeyframeRefreshDelay : kRefreshDelay);
  } else {
    is_newest_frame_missing_ = true;
  }
}

void VideoFlow::handle_open_monitors(const OpenMonitors& message, Timestamp now) {
  const bool has_frames = next_frame_index_ > first_frame_index_;
  if (!monitors_) {
    monitors_ = std::make_unique<MonitorRecovery>(connection_, encoder_, queue_,
                                                  has_frames ? std::optional(next_frame_index_ - 1) : std::nullopt,
                                                  newest_keyframe_index_, now);
    const InheritedPicture* const picture = encoder_.get_inherited_picture();
    if (picture != nullptr && !has_frames) monitors_->inherit_chains(*picture, first_frame_index_);
  }
  monitors_->set_open_monitors(message.monitors);
}

void VideoFlow::suspend_flow(const SuspendFlow& request, Timestamp now) {
  suspension_ = request;
  finish_deadline_ = now + kMaxFinishDuration;
  resume_deadline_ = kNever;
  connection_.suspend_connection();
  queue_.discard_frames(LossReason::session_moved, now, request.end_index);
  if (current_frame_index_ >= request.end_index) {
    abandon_started_frame(current_frame_index_, LossReason::session_moved, now);
  }
}

void VideoFlow::handle_cursor(const CursorUpdate& update, Timestamp now) {
  if (!cursor_.set_cursor(update, now)) context_.count_rejection(Rejection::message_rate_limit);
}

void VideoFlow::handle_inherited_status(InheritedPicture& picture, Timestamp now) {
  const ClientStatus& status = connection_.get_client_status();
  const FrameIndex end_index =
      std::min(status.next_frame_index.value_or(0), picture.get_continuation().resent_end_index);
  while (const std::optional<Frame> frame = queue_.remove_frame_before(end_index)) {
    connection_.record_discard(DiscardCause::superseded,
                               connection_.get_path().compute_frame_traffic(frame->get_body_size()));
    trace_frame({.descriptor = frame->descriptor,
                 .enqueue_time = frame->enqueue_time,
                 .dequeue_time = now,
                 .loss_reason = LossReason::superseded});
  }
  if (!connection_.is_epoch_confirmed()) return;
  const MonitorMask stale_monitors = picture.take_stale_monitors(status);
  for (MonitorId monitor_id = 0; (stale_monitors >> monitor_id) != 0; ++monitor_id) {
    if ((stale_monitors & get_monitor_bit(monitor_id)) == 0) continue;
    if (monitors_) {
      monitors_->handle_desktop_loss({.reason = LossReason::encoder_dropped, .monitor_id = monitor_id}, now);
    } else {
      refresh_time_ = now + kRefreshDelay;
    }
  }
}

void VideoFlow::handle_client_status(Timestamp now) {
  if (suspension_) return;
  encoder_.handle_client_status(now);
  if (InheritedPicture* const picture = encoder_.get_inherited_picture()) handle_inherited_status(*picture, now);
  const ClientStatus& status = connection_.get_client_status();
  if (status.last_decoded_index >= first_frame_index_ && now < resume_deadline_) resume_deadline_ = kNever;
  if (monitors_ && monitors_->handle_client_status(now)) bottleneck_signals_.has_network_loss = true;
  if (!status.last_undecodable_index || !queue_.is_decodable(*status.last_undecodable_index)) return;
  bottleneck_signals_.has_network_loss = true;
  queue_.invalidate_frame(*status.last_undecodable_index, now);
  if (!queue_.needs_recovery() || encoder_.get_grant_time() > now) {
    context_.count_rejection(Rejection::keyframe_request_coalesced);
  }
}

Timestamp VideoFlow::advance_flow(Timestamp now) {
  PathSender& path = connection_.get_path();
  is_path_stalled_ = path.is_stalled(now);
  if (keyframe_monitor_.poll_oversized_keyframe(path, now)) {
    // A flow that the uplink limits is owed its share, so it keeps sending until the next keyframe arrives.
    if (!get_forecast(now).is_uplink_limited) {
      abandon_started_frame(current_frame_index_, LossReason::keyframe_too_large, now);
    } else if (path.get_status().jitter < kMaxJitterOfUntestedEstimate) {
      oversized_index_ = current_frame_index_;
    }
  }
  if (now >= queue_.get_started_deadline()) discard_requested_frame(LossReason::deadline_expired, now);
  if (now >= queue_.get_next_deadline()) queue_.expire_frames(now);
  if (!unreported_losses_.empty()) report_losses(now);
  if ((requested_frame_ || !queue_.is_empty()) && path.can_start_frame()) {
    start_next_frame(now);
    if (!unreported_losses_.empty()) report_losses(now);
  }
  const WireBytes backlog = get_started_size() + queue_.get_size();
  const Duration queue_delay = backlog.count > 0 ? backlog / std::min(get_frame_service_rate(), get_rate_limit()) : 0ns;
  service_meter_.record_service(connection_.get_gateway_record().transport.sent.wire_bytes, backlog.count > 0, now);
  is_planned_request_due_ = keyframe_timing_.has_recent_keyframe(now) ? decide_planned_request(now) : std::nullopt;
  const Timestamp grant_time = get_grant_time();
  // The flow's own weight must not yet count in the forecast.
  const auto forecast = now >= grant_time ? std::optional(get_forecast(now)) : std::nullopt;
  if (queue_delay > kLimitingQueueDelay) bottleneck_signals_.is_rate_limited = true;
  if (backlog.count > 0 && now - current_enqueue_time_ > kLimitingQueueDelay) link_limit_duration_ = kLinkLimitDuration;
  share_.set_backlogged_weight(backlog >= kMinCountedBacklog && !is_path_stalled_ ? desktop_.get_weight() : 0);
  // A lower target would not shorten a deliberate delay.
  const Duration deliberate_delay = limiter_.get_batch_queue_delay(now) + get_debt_delay();
  encoder_.update_rate_target(get_fair_share(), std::min(max_rate_, share_limit_), queue_delay - deliberate_delay);
  if (forecast) {
    start_delay_.record_grant();
    if (monitors_) {
      monitors_->poll_grants(desktop_, *forecast, get_send_budget(), has_standing_queue_);
    } else if (const auto grant = encoder_.poll_grant(queue_, *forecast, get_send_budget())) {
      desktop_.send_message(*grant);
    }
  }
  if (now >= notices_.get_send_time()) notices_.send_notices(now);
  if (!suspension_ && now >= cursor_.get_send_time()) cursor_.send_cursor(now);
  return std::min({queue_.get_next_deadline(), requested_frame_ ? requested_frame_->send_deadline : kNever,
                   notices_.get_send_time(), suspension_ ? finish_deadline_ : cursor_.get_send_time(),
                   forecast ? get_grant_time() : grant_time});
}

void VideoFlow::start_next_frame(Timestamp now) {
  if (requested_frame_) {
    if (requested_frame_->offered_size == 0) start_frame(std::exchange(requested_frame_, {}).value(), now);
    return;
  }
  std::optional<Frame> frame = queue_.pop_frame(now);
  if (!frame) return;
  current_frame_index_ = frame->descriptor.index;
  if (frame->offered_size == 0) {
    start_frame(std::move(*frame), now);
    return;
  }
  requested_frame_ = std::move(frame);
  newest_requested_index_ = current_frame_index_;
  desktop_.send_message(FrameRequest{current_frame_index_});
  context_.io.expect_input(desktop_.get_id(), requested_frame_->offered_size);
}

void VideoFlow::start_frame(Frame frame, Timestamp now) {
  // The client shows a recovery frame only once it knows why the frames before it were lost.
  if (monitors_ ? notices_.has_unsent_notice() : frame.descriptor.reference_distance != 1) notices_.send_notices(now);
  PathSender& path = connection_.get_path();
  keyframe_monitor_.record_start(frame, path, now);
  current_enqueue_time_ = frame.enqueue_time;
  has_standing_queue_ = !queue_.is_empty() && now - frame.enqueue_time > kStandingQueueDelay;
  current_capture_time_ = frame.descriptor.capture_time;
  path.start_frame(std::move(frame), std::min(get_frame_share(), max_rate_), now);
}

void VideoFlow::discard_requested_frame(LossReason reason, Timestamp now) {
  if (requested_frame_) handle_frame_discarded(std::exchange(requested_frame_, {}).value(), reason, now);
}

std::span<const LossNotice> VideoFlow::close_flow(LossReason reason, Timestamp now) {
  queue_.discard_frames(reason, now);
  discard_requested_frame(reason, now);
  connection_.get_path().release_frames(reason, now);
  report_losses(now);
  send_desktop_notices();
  share_.set_backlogged_weight(0);
  if (now >= resume_deadline_) ++context_.counters.slow_resume_count;
  return notices_.get_unacknowledged_notices();
}

void VideoFlow::handle_frame_discarded(const Frame& frame, LossReason reason, Timestamp now) {
  const PathSender& path = connection_.get_path();
  connection_.record_discard(get_discard_cause(reason), path.compute_frame_traffic(frame.get_body_size()));
  if (reason == LossReason::shed) bottleneck_signals_.is_rate_limited = true;
  handle_frame_released({.descriptor = frame.descriptor,
                         .enqueue_time = frame.enqueue_time,
                         .dequeue_time = now,
                         .pacing_rate = path.get_status().pacing_rate,
                         .capacity_estimate = path.get_status().estimate.capacity,
                         .loss_reason = reason});
}

void VideoFlow::abandon_started_frame(FrameIndex index, LossReason reason, Timestamp now) {
  if (index == oversized_index_) reason = LossReason::keyframe_too_large;
  if (index == newest_requested_index_) discard_requested_frame(reason, now);
  connection_.get_path().abandon_frame(index, reason, get_discard_cause(reason), now);
}

void VideoFlow::trace_frame(const FrameTransfer& transfer) {
  if (context_.tracer == nullptr) return;
  FrameTransfer traced = transfer;
  traced.is_resent = is_resent(transfer.descriptor.index);
  context_.tracer->record_frame(desktop_.get_claims().session_id, traced);
}

void VideoFlow::handle_frame_released(const FrameTransfer& transfer) {
  if (transfer.loss_reason) trace_frame(transfer);
  if (suspension_ && transfer.descriptor.index >= suspension_->end_index) return;
  // A frame that had expired when it arrived was delayed by the desktop.
  if (transfer.loss_reason == LossReason::deadline_expired && transfer.dequeue_time > transfer.enqueue_time) {
    bottleneck_signals_.has_late_frames = true;
  }
  bottleneck_signals_.has_unsent_frames |= is_expiry_or_its_effect(transfer.loss_reason);
  GatewayCounters& counters = context_.counters;
  if (transfer.loss_reason) ++counters.discarded_frame_counts[*transfer.loss_reason];
  // A fragment that the client reported lost may still arrive, reordered or as a duplicate.
  if (transfer.loss_reason && transfer.loss_reason != LossReason::network_loss &&
      transfer.loss_reason != LossReason::client_socket_overflow) {
    // The client may have decoded a resent reference from the previous primary.
    const bool is_in_doubt =
        transfer.loss_reason == LossReason::reference_lost && is_resent(transfer.descriptor.get_reference_index());
    unreported_losses_.push_back(
        create_notice(transfer.descriptor, is_in_doubt ? LossReason::session_moved : *transfer.loss_reason));
    return;
  }
  // Only the client knows whether an unacknowledged frame arrived. The notice tells it that no more of it will.
  if (!transfer.is_acknowledged) {
    notices_.add_notice(create_notice(transfer.descriptor, LossReason::late), transfer.dequeue_time);
  }
  const Duration queue_delay = transfer.dequeue_time - transfer.enqueue_time;
  ++counters.queue_delay_counts[std::ranges::lower_bound(kQueueDelayBounds, queue_delay) - kQueueDelayBounds.begin()];
  counters.queue_delay_sum += queue_delay;
}

void VideoFlow::report_losses(Timestamp now) {
  // Invalidating a frame appends the losses of its dependents.
  while (!unreported_losses_.empty()) {
    const auto oldest = std::ranges::min_element(unreported_losses_, {}, &LossNotice::first_index);
    LossNotice notice = *oldest;
    unreported_losses_.erase(oldest);
    // Only the client knows whether a resent frame is lost, and it tells the desktop of each with this reason.
    if (is_resent(notice.first_index)) {
      notice.reason = LossReason::session_moved;
    } else {
      append_notice(desktop_notices_, notice);
    }
    notices_.add_notice(notice, notice.first_index < current_frame_index_ ? now : now + kNoticeBatchDelay);
    queue_.invalidate_frame(notice.first_index, now);
  }
  if (desktop_notices_.size() >= kMaxDesktopNoticeCount) send_desktop_notices();
}

void VideoFlow::send_desktop_notices() {
  for (const LossNotice& notice : desktop_notices_) desktop_.send_common_message(notice);
  desktop_notices_.clear();
}

bool VideoFlow::needs_grant() const {
  // An epoch resumes at a keyframe that is shown. One that arrived late was only decoded.
  const ClientStatus& client = connection_.get_client_status();
  if (const InheritedPicture* const picture = encoder_.get_inherited_picture();
      picture != nullptr && !connection_.is_epoch_confirmed()) {
    return queue_.needs_recovery() || (!picture->has_several_monitors() && encoder_.needs_continuation_grant(0));
  }
  // A static screen sends no later frame that would replace a lost or late one.
  const bool is_picture_stale = (is_newest_frame_missing_ && is_settled()) ||
                                (client.newest_late_index && *client.newest_late_index + 1 >= next_frame_index_);
  return queue_.needs_recovery() || encoder_.needs_grant(has_standing_queue_) || is_picture_stale ||
         (!client.last_decoded_index && client.next_frame_index > newest_keyframe_index_);
}

Timestamp VideoFlow::get_grant_time() const {
  if (is_path_stalled_ || suspension_) return kNever;
  if (is_planned_request_due_) return *is_planned_request_due_ ? encoder_.get_grant_time() : kNever;
  Timestamp request_time = is_settled() ? refresh_time_ : kNever;
  if (monitors_) {
    request_time = monitors_->get_request_time(has_standing_queue_);
  } else if (needs_grant()) {
    request_time = Timestamp::min();
  }
  if (request_time == kNever || queue_.has_unfinished_answer(!connection_.get_path().can_start_frame())) return kNever;
  return std::max({request_time, encoder_.get_grant_time(), start_delay_.get_end_time(context_.core.get_uplink())});
}

WireBytes VideoFlow::get_started_size() const {
  const PathSender& path = connection_.get_path();
  return path.get_foreground_size() +
         (requested_frame_ ? path.estimate_frame_size(requested_frame_->get_body_size()) : WireBytes{});
}

ServiceForecast VideoFlow::get_forecast(Timestamp now) const {
  return get_forecast(keyframe_timing_.has_recent_keyframe(now) ? find_plan(now) : std::nullopt, now);
}

ServiceForecast VideoFlow::get_forecast(const std::optional<ServicePlan>& plan, Timestamp now) const {
  const WireRate path_rate = get_rate_limit();
  const WireRate rate = std::min(get_frame_service_rate(), path_rate);
  return {.now = now,
          .started_size = get_started_size(),
          .rate = connection_.get_path().subtract_bulk_reserve(rate),
          .is_uplink_limited = path_rate > rate,
          .is_overloaded = encoder_.get_unsolicited_rate() > rate,
          .queue_delay_limit = encoder_.compute_queue_delay_limit(rate, now),
          .answer_time = now + encoder_.get_admission().get_answer_delay_bound(),
          .plan = plan};
}

ServiceForecast VideoFlow::get_delta_forecast(Timestamp now) const {
  ServiceForecast forecast = get_forecast(now);
  if (forecast.is_uplink_limited && !share_.is_overloaded() && encoder_.is_unresponsive()) {
    forecast.rate = std::max(forecast.rate, std::min(service_meter_.get_rate() * kSpareServiceGain, get_rate_limit()));
  }
  return forecast;
}

WireRate VideoFlow::get_planned_rate() const {
  // The service rate is too low while flows under their shares send frames, and the fair share reacts slowly.
  const WireRate service_rate = get_frame_service_rate();
  const WireRate share = get_frame_share();
  const WireRate rate = share > service_rate * kMaxSteadyShareRatio ? service_rate : (service_rate + share) / 2;
  return connection_.get_path().subtract_bulk_reserve(std::min(rate, get_rate_limit()));
}

std::optional<ServicePlan> VideoFlow::find_plan(Timestamp now) const {
  const WireRate rate = get_planned_rate();
  if (!keyframe_timing_.has_large_keyframes(rate, now) || queue_.has_several_chains()) return std::nullopt;
  const KeyframeAdmission& admission = encoder_.get_admission();
  const bool is_rejected = !connection_.get_path().can_start_frame() &&
                           context_.scheduler.has_rejected_frame(flow_id_, queue_.get_started_deadline());
  const bool is_storm = encoder_.get_unsolicited_rate() > rate && admission.predict_keyframe_time(now) != kNever;
  // A lone keyframe is worth replacing only by a smaller one.
  if (!is_storm && !(is_rejected && admission.obeys_budgets())) return std::nullopt;
  const std::optional<WireBytes> credit = context_.scheduler.find_credit(flow_id_, now + kMaxSendBudget);
  return credit ? std::optional(ServicePlan{rate, *credit, is_rejected}) : std::nullopt;
}

std::optional<bool> VideoFlow::decide_planned_request(Timestamp now) const {
  const std::optional<ServicePlan> plan = find_plan(now);
  if (!plan) return std::nullopt;
  const ServiceForecast forecast = get_forecast(plan, now);
  return (needs_grant() || !queue_.find_useful_backlog(forecast).is_complete) &&
         keyframe_timing_.is_request_due(queue_, encoder_.get_admission(), forecast, get_send_budget());
}

bool VideoFlow::is_waiting_for_desktop() const {
  return requested_frame_ || encoder_.get_offered_rate() > get_frame_service_rate();
}

FlowControl VideoFlow::take_flow_control(Timestamp now) {
  FlowControl control{.rate_target = encoder_.take_rate_target(), .stall_budget = get_stall_budget(now)};
  // The flow sends nothing during a request's round trip, which only a path faster than its share makes up for.
  const WireRate share = get_frame_share();
  if (encoder_.get_offered_rate() > share && get_rate_limit() > share * kMaxSlowPathRatio &&
      min_ingest_delay_ < kMaxRequestDelay) {
    control.frame_credit = {std::max(share * kFrameCreditDuration, kMinFrameCredit).count};
  } else if (context_.core.get_uplink().is_batching() && min_ingest_delay_ < kMaxRequestDelay) {
    control.frame_credit = limiter_.get_frame_credit();
  }
  if (control.frame_credit.count > 0 && context_.core.get_uplink().is_batching() &&
      encoder_.get_admission().is_recurring(now) && keyframe_timing_.has_large_keyframes(share, now)) {
    control.frame_credit = kUnfitStormCredit;
  }
  control.batch_delays = limiter_.select_limit(context_.core.get_uplink().get_frame_rate_limits());
  return control;
}

bool VideoFlow::is_feedback_overdue(Timestamp now) const {
  const PathSender& path = connection_.get_path();
  // TCP's timeouts delay one tunnel and not another.
  return path.has_tail_timeout() && !path.get_status().route.is_tunnelled && !suspension_ &&
         path.is_feedback_overdue(kFeedbackMargin, now) && encoder_.get_reception_time() < now - kFeedbackMargin;
}

FlowProgress VideoFlow::take_progress(Timestamp now) {
  has_reported_overdue_feedback_ = is_feedback_overdue(now);
  const PathSender& path = connection_.get_path();
  const bool is_sending = requested_frame_ || !path.can_start_frame();
  const MonitorMask open_monitors = monitors_ ? monitors_->get_open_monitors() : 1;
  return {
      .unsent_index = is_sending ? current_frame_index_ : queue_.get_first_index().value_or(next_frame_index_),
      .is_feedback_overdue = has_reported_overdue_feedback_,
      .is_keyframe_pending = (connection_.get_client_status().unrefreshed_monitors.value_or(0) & open_monitors) != 0,
      .remaining_duration =
          ShortDuration::from_duration(is_sending ? get_started_size() / path.get_status().drain_rate + 1ms : 0ms)};
}

std::optional<FrameRate> VideoFlow::get_frame_rate_target() const {
  const std::optional<FrameRate> client_rate = connection_.get_client_status().max_frame_rate;
  const std::optional<FrameRate> cpu_rate = limiter_.get_frame_rate();
  return client_rate && cpu_rate ? std::min(client_rate, cpu_rate) : std::max(client_rate, cpu_rate);
}

PayloadBytes VideoFlow::get_stall_budget(Timestamp now) const {
  const KeyframeAdmission& admission = encoder_.get_admission();
  if (queue_.is_empty() && !admission.is_recurring(now)) return {};
  const ServiceForecast forecast = get_forecast(now);
  const bool is_shed_soon = admission.is_recurring(now) || queue_.get_size() / forecast.rate > kLimitingQueueDelay / 2;
  const bool is_near_overload =
      encoder_.get_unsolicited_rate() > forecast.rate * (admission.is_recurring(now) ? kNearOverloadFraction : 1);
  return (is_near_overload || encoder_.is_unresponsive()) && is_shed_soon ? admission.get_budget() : PayloadBytes{};
}

void VideoFlow::describe_flow(FlowState& state, WireBytes started_size, Timestamp now) const {
  constexpr Duration kPathBurstDuration = 4ms;
  const PathStatus& path = connection_.get_path().get_status();
  const WireRate share = share_.get_fair_share(state.weight);
  const WireRate contended_share = share_.get_contended_share(state.weight);
  state.backlog = started_size + queue_.get_size();
  state.path_burst_size = path.drain_rate * kPathBurstDuration;
  state.ingest_delay = ingest_delay_ - min_ingest_delay_ + limiter_.get_frame_delay();
  if (!encoder_.is_unresponsive()) state.batch_delay = limiter_.get_frame_delay();
  state.enqueue_time = current_enqueue_time_;
  if (state.backlog >= kMinCountedBacklog && !connection_.get_path().can_start_frame()) {
    const WireRate rate = get_planned_rate();
    state.frame = {started_size, queue_.get_started_deadline(), rate, keyframe_timing_.has_large_keyframes(rate, now)};
  }
  if (path.drain_rate < std::min(share_.get_service_rate(state.weight), contended_share * 2) * kMaxSlowPathRatio) {
    state.flow_class = FlowClass::path_limited;
    state.is_path_under_share = path.pacing_rate < share;
  } else if (encoder_.get_offered_rate() > encoder_.subtract_messages(share)) {
    state.flow_class = FlowClass::overloaded;
  } else if (share_.is_overloaded() && encoder_.is_light(contended_share)) {
    state.flow_class = FlowClass::light;
  }
}

Duration VideoFlow::get_debt_delay() const {
  const Duration delay = share_.get_debt_delay(encoder_.get_offered_rate());
  const bool is_exempt = delay == 0ns || (encoder_.is_unresponsive() && encoder_.get_offered_rate() > get_fair_share());
  return is_exempt ? 0ns : delay;
}

Timestamp VideoFlow::get_release_time() const {
  const Duration delay = get_debt_delay();
  return delay == 0ns ? start_time_ : std::max(current_capture_time_ + min_ingest_delay_ + delay, start_time_);
}

Duration VideoFlow::get_send_budget() const {
  const PathStatus& path = connection_.get_path().get_status();
  // Behind another program's queue, a late frame at least keeps the decoder's references.
  const Duration queue_delay = path.queue_delay - path.get_standing_delay();
  return std::min(kFrameDeadline - kDeadlineMargin - std::clamp(queue_delay, 0ns, kFrameDeadline * 3 / 4),
                  kMaxSendBudget);
}

void VideoFlow::collect_load(ShardLoad& load, Duration interval) {
  constexpr Duration kMaxNormalDelay = 30ms;
  const std::uint32_t drain_count = context_.core.get_uplink().get_drain_count();
  if (std::exchange(uplink_drain_count_, drain_count) != drain_count) connection_.get_path().forget_congestion();
  share_.select_account(account_.get_account());
  encoder_.update_offered_rates(interval);
  limiter_.record_rate(encoder_.get_unsolicited_rate(), interval, load.flows);
  connection_.get_path().set_unresponsive(encoder_.is_unresponsive());
  FlowDemand& demand =
      load.demands.emplace_back(encoder_.compute_demand(desktop_.get_weight(), get_started_size() + queue_.get_size()));
  demand.account = share_.get_account();
  // Data of a reliable channel that is waiting would take any share.
  const bool has_channel_backlog = connection_.get_path().get_bulk_queue_size() > 0;
  const WireRate usable_rate = is_path_stalled_ ? WireRate{} : get_rate_limit();
  demand.rate = has_channel_backlog ? usable_rate : std::min(demand.rate, usable_rate);
  demand.offered_rate = std::min(demand.offered_rate, usable_rate);
  const WireRate share = get_fair_share();
  // The link's estimate is a limit only while frames wait: on a static screen, nothing would raise it after a dip.
  link_limit_duration_ = std::max(link_limit_duration_ - interval, 0ns);
  cursor_.set_session_rate(std::min(share, link_limit_duration_ > 0ns ? get_rate_limit() : max_rate_));
  if (encoder_.is_unresponsive()) ++load.flows.unresponsive_count;
  load.offered_rate = load.offered_rate + encoder_.get_offered_rate();
  const WireRate channel_rate = has_channel_backlog ? share : WireRate{};
  load.deliverable_rate = load.deliverable_rate + demand.message_rate +
                          std::min(std::max(encoder_.get_offered_rate(), channel_rate), usable_rate);
  const PathStatus& path = connection_.get_path().get_status();
  if (ingest_delay_ - min_ingest_delay_ + path.queue_delay > kMaxNormalDelay + limiter_.get_frame_delay())
    ++load.delayed_flow_count;
  const ReceiveCounters reported = loss_meter_.update_counters(connection_.get_gateway_record().transport.confirmed);
  load.covered_rate = load.covered_rate + reported.covered.wire_bytes / interval;
  load.delivered_rate = load.delivered_rate + reported.received.wire_bytes / interval;
  // Flows that stall together would otherwise each size their target and recovery frame for the whole uplink.
  if (reported.received.datagram_count > 0 && share_limit_ == kUnlimitedRate) confirmed_share_ = share;
  share_limit_ = is_path_stalled_ ? confirmed_share_ : kUnlimitedRate;
  if (reported.received.datagram_count > 0) {
    load.paths.push_back({compute_network_id(path.route.address), path.queue_delay, loss_meter_.get_loss_fraction(),
                          path.foreign_queue_delay, path.min_round_trip});
  }
}

void VideoFlow::update_bottleneck(bool has_stalled_ingest, bool has_lossy_ingest, Timestamp now) {
  const PathStatus& path = connection_.get_path().get_status();
  const Traffic overflowed = connection_.get_gateway_record().transport.confirmed.overflowed;
  const std::optional<FrameIndex> late_index = connection_.get_client_status().newest_late_index;
  const WireRate share = get_fair_share();
  BottleneckSignals signals = std::exchange(bottleneck_signals_, {});
  signals.is_rate_limited |=
      encoder_.is_target_limited() || encoder_.get_offered_rate() > max_rate_ * kNearOverloadFraction;
  signals.has_late_frames |= std::exchange(late_index_, late_index) != late_index;
  signals.is_client_slow = std::exchange(overflowed_traffic_, overflowed) != overflowed;
  signals.max_frame_rate = connection_.get_client_status().max_frame_rate;
  signals.cpu_frame_rate = limiter_.get_frame_rate();
  signals.is_client_silent = connection_.get_silence(now) > kLimitingClientSilence;
  signals.is_uplink_limited = get_forecast(now).is_uplink_limited;
  signals.is_token_limited =
      max_rate_ < std::min(share, path.drain_rate) || (share_.is_capped() && signals.is_uplink_limited);
  signals.has_cross_traffic = path.has_standing_queue;
  bottleneck_ = find_bottleneck(signals, context_.core.get_uplink_status(now));
  if (signals.is_client_silent) {
    silent_seconds_.push_back(bottleneck_);
    last_silent_time_ = now;
  } else {
    const bool was_paused = connection_.get_echoes().get_pause_end_time() >= last_silent_time_;
    for (const Bottleneck bottleneck : std::exchange(silent_seconds_, {})) {
      connection_.record_bottleneck(was_paused ? Bottleneck::client : bottleneck);
    }
    // Heartbeats in datagrams pass a stream that stalls.
    const bool is_unexplained = bottleneck_ == Bottleneck::encoder || bottleneck_ == Bottleneck::none;
    if ((has_stalled_ingest && bottleneck_ != Bottleneck::gateway_cpu) ||
        (has_lossy_ingest && signals.has_unsent_frames && is_unexplained)) {
      bottleneck_ = Bottleneck::desktop_link;
    }
    connection_.record_bottleneck(bottleneck_);
  }
  if (now >= resume_deadline_) {
    ++context_.counters.slow_resume_count;
    resume_deadline_ = kNever;
  }
}

void VideoFlow::collect_status(SessionStatus& status) const {
  const SharedUplink& uplink = context_.core.get_uplink();
  status.bottleneck = bottleneck_;
  status.monitor_count = monitors_ ? std::popcount(monitors_->get_open_monitors()) : 1;
  status.is_client_silent = !silent_seconds_.empty();
  status.fair_share = std::min(get_fair_share(), get_rate_limit());
  status.offered_rate = encoder_.get_offered_rate();
  status.rate_target = encoder_.get_rate_target();
  status.backlog = get_started_size() + queue_.get_size();
  status.debt = {static_cast<std::int64_t>(static_cast<double>(uplink.get_status().debt.count) *
                                           share_.get_backlogged_fraction())};
}

}  // namespace vuora
