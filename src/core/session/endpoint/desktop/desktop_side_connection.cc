#include "core/session/endpoint/desktop/desktop_side_connection.h"

#include <algorithm>

namespace vuora {
namespace {

// The next frame of a 60 fps stream acknowledges a checkpoint within this time, which saves a message.
constexpr Duration kMinAcknowledgmentInterval = 20ms;
// The update that follows each echo to the client comes within this time beyond the heartbeat interval, and so serves
// both ends.
constexpr Duration kSharedUpdateSlack = 50ms;
// The client repeats its report with each heartbeat, so the report lapses soon after the connection recovers.
constexpr Duration kFailureReportLifetime = 550ms;
// Beyond this backlog, frames wait in the desktop, where they can expire.
constexpr std::size_t kMaxUnsentSize = 128'000;
// The client learns of a static screen's ticks at this interval, on its stream, where nothing needs repeating.
constexpr Duration kStaticReportInterval = 1s;
// At 10% loss, about one segment in 30 costs a retransmission timeout, which takes most of a frame's deadline.
constexpr PayloadBytes kLossyStreamKeyframeBudget{8'000};
// While one gateway is silent, another one's echoes must be this frequent to show that the desktop's network works.
constexpr Duration kMaxTestProbeInterval = 100ms;
// A gateway closes a stream that has been silent for this long.
constexpr Duration kMaxHeartbeatGap = 10s;
// The echo carries the acknowledgment of a message, unless it is this late.
constexpr Duration kEchoAcknowledgmentSlack = 10ms;
// At this frame rate the next frame reveals a lost one, so its acknowledgment may take longer.
constexpr Duration kMaxSteadyFrameInterval = 25ms;

struct FramePrefix {
  DesktopToGateway header;
  FrameDescriptor descriptor;
};

}  // namespace

DesktopSideConnection::DesktopSideConnection(ConnectionParameters parameters)
    : GatewayConnection(std::move(parameters)) {
  if (!get_parameters().is_retry) usable_time_ = get_parameters().dial_time;
}

void DesktopSideConnection::open_ingest(SessionId session_id, const ChannelSecrets& secrets, Timestamp now) {
  ingest_ = std::make_unique<IngestChannel>(session_id, secrets, kMaxIngestDatagramSize, static_cast<Output&>(*this));
  ingest_->set_time(now);
}

void DesktopSideConnection::send_encoded_message(ByteView message, ByteView payload) {
  const Duration echo_delay = std::exchange(next_echo_delay_, frame_echo_delay_);
  if (ingest_) ingest_->send_message(message, payload, echo_delay + kEchoAcknowledgmentSlack);
}

void DesktopSideConnection::close_datagram_path() {
  if (ingest_) ingest_->close_datagram_path();
}

void DesktopSideConnection::write_record(ByteView message, ByteView payload) {
  if (has_stream()) GatewayConnection::send_encoded_message(message, payload);
}

void DesktopSideConnection::write_datagram(ByteView datagram) {
  if (has_stream()) get_parameters().io.send_datagram(get_parameters().id, datagram, /*is_tunnelled=*/false);
}

std::optional<GatewayRecord> DesktopSideConnection::handle_update(const SessionUpdate& update, Timestamp now) {
  acknowledgment_time_ = std::max(
      now, last_heartbeat_time_ + kMinAcknowledgmentInterval + update.flow_control.batch_delays.frame.to_duration());
  const Timestamp previous_update_time = std::exchange(update_time_, now);
  update_due_time_ = kNever;
  health_ = update.health;
  get_echoes().set_assigned_interval(health_.heartbeat_interval.to_duration());
  if (!is_tested()) {
    stream_tester_ = {};
  } else if (update.echoed_desktop_time) {
    const Duration max_delay = get_clock().get_min_round_trip() + (health_.get_test_interval() * 4 / 5);
    stream_tester_.record_echo(*update.echoed_desktop_time, max_delay, now);
  }
  if (update.echoed_desktop_time) {
    if (update.echoed_desktop_time >= heartbeat_gap_end_time_) heartbeat_gap_end_time_.reset();
    first_echo_time_ = std::min(first_echo_time_, now);
    has_independent_echo_ = *update.echoed_desktop_time > first_echo_time_ + kMaxLoneStall;
  }
  if (std::exchange(availability_, update.availability) != update.availability) availability_time_ = now;
  std::optional<GatewayRecord> last_checkpoint;
  if (attachment_ && !(update.client && has_connection(update.client->checkpoint.identity.connection_id))) {
    last_checkpoint = attachment_->client.checkpoint;
    attachment_.reset();
  }
  if (update.client) {
    if (!attachment_) attachment_ = Attachment{};
    const auto get_received = [](const AttachedClient& client) {
      return client.checkpoint.transport.confirmed.received;
    };
    if (get_received(attachment_->client) != get_received(*update.client)) {
      attachment_->delivery_time = now;
      attachment_->earliest_delivery_time = previous_update_time;
    }
    attachment_->client = *update.client;
  }
  return last_checkpoint;
}

void DesktopSideConnection::handle_failure_report(const FailureReport& report, Timestamp now) {
  if (attachment_ && std::ranges::count(report.connection_ids, attachment_->get_connection_id()) > 0) {
    attachment_->failure_report_time = now;
  }
}

bool DesktopSideConnection::has_exceeded_idle_timeout(Timestamp now) const {
  return heartbeat_gap_end_time_ || (get_echoes().has_echoed() && last_heartbeat_time_ < now - kMaxHeartbeatGap);
}

bool DesktopSideConnection::has_connection(ConnectionId connection_id) const {
  return attachment_ && attachment_->get_connection_id() == connection_id;
}

bool DesktopSideConnection::is_route_measured() const {
  return get_clock().get_min_round_trip() <= kFrameDeadline || has_independent_echo_;
}

bool DesktopSideConnection::has_session_slot() const {
  return availability_ != Availability::draining && (availability_ != Availability::full || reservation_.is_open());
}

bool DesktopSideConnection::reaches_counterpart() const { return has_client() && !attachment_->client.is_silent; }

bool DesktopSideConnection::is_reported_failed(Timestamp now) const {
  // A full queue in the access link can drop every echo of the busier connection for a while.
  return attachment_ && attachment_->failure_report_time > now - kFailureReportLifetime &&
         !has_delivered_since(now - kFrameDeadline - get_echoes().get_tolerance());
}

bool DesktopSideConnection::is_ready(Timestamp now) const {
  return reaches_counterpart() && has_session_slot() && !get_echoes().is_overdue() && !is_reported_failed(now);
}

bool DesktopSideConnection::is_impaired(Timestamp now) const {
  const EchoMonitor::StallSummary stalls = get_echoes().summarize_stalls(kRecoveryDelay, now);
  return is_degraded() || stalls.total > stalls.longest;
}

KeyframeGrant DesktopSideConnection::limit_grant(KeyframeGrant grant) const {
  if (has_lossy_ingest()) grant.byte_budget = std::min(grant.byte_budget, kLossyStreamKeyframeBudget);
  return grant;
}

bool DesktopSideConnection::is_candidate() const {
  const ConnectionParameters& parameters = get_parameters();
  return !is_closing() && has_session_slot() && parameters.target.gateway_id &&
         (!parameters.is_retry || is_responsive());
}

bool DesktopSideConnection::is_writable() const {
  if (ingest_ && ingest_->is_bypassing_stream()) return ingest_->get_queued_size() < kMaxUnsentSize;
  return get_parameters().io.get_unsent_size(get_parameters().id) < kMaxUnsentSize;
}

void DesktopSideConnection::send_message(const DesktopToGateway& message) {
  if (!is_established()) return;
  const auto* notice = std::get_if<LossNotice>(&message);
  if (notice != nullptr && notice->reason == LossReason::encoder_skipped) {
    if (static_ticks_ && static_ticks_->get_end_index() == notice->first_index) {
      static_ticks_->frame_count += notice->frame_count;
    } else {
      flush_static_ticks();
      static_ticks_ = *notice;
    }
    return;
  }
  if (notice != nullptr || std::holds_alternative<FrameOffer>(message)) flush_static_ticks();
  if (const auto* activation = std::get_if<Activate>(&message)) {
    epoch_ = activation->epoch;
    suspension_index_.reset();
  }
  send_record(message);
}

void DesktopSideConnection::suspend_flow(const SuspendFlow& request, FrameIndex sent_end_index) {
  static_ticks_.reset();  // The next primary gets them.
  suspension_index_ = request.end_index;
  sent_end_index_ = sent_end_index;
  send_message(request);
}

LossNotice DesktopSideConnection::limit_notice(LossNotice notice) const {
  if (!suspension_index_) return notice;
  const FrameIndex max_count = *suspension_index_ - std::min(*suspension_index_, notice.first_index);
  notice.frame_count = static_cast<std::uint32_t>(std::min<FrameIndex>(notice.frame_count, max_count));
  return notice;
}

void DesktopSideConnection::expect_update(Timestamp now) {
  if (update_due_time_ != kNever) return;
  // The gateway counts the interval from its last update, but the record changes only when the message leaves.
  update_due_time_ = std::max(update_time_, now - kUpdateSlack) + get_clock().get_min_round_trip() + frame_echo_delay_;
}

void DesktopSideConnection::flush_static_ticks() {
  if (const auto notice = std::exchange(static_ticks_, std::nullopt)) send_record(DesktopToGateway{*notice});
}

void DesktopSideConnection::send_end_to_end_message(EndToEndChannel channel, const DesktopToClient& message) {
  send_message(EndToEndMessage{channel, end_to_end_encoder_.encode_message(message)});
}

void DesktopSideConnection::send_key_share(const KeyShare& share, const DesktopStart& start) {
  EndToEndMessage message{EndToEndChannel::key_share, end_to_end_encoder_.encode_message(DesktopToClient{share})};
  if (start.wall_time != WallTime{}) message.desktop_start = start;
  send_message(message);
}

void DesktopSideConnection::defer_outcomes(std::uint64_t client_id, const FinalOutcomes& outcomes) {
  if (!is_established()) return;
  const DeferredMessage message{client_id, end_to_end_encoder_.encode_message(DesktopToClient{outcomes})};
  send_record(DesktopToGateway{message});
}

Timestamp DesktopSideConnection::get_probe_time() const {
  // More probes would only queue behind the unanswered ones.
  if (get_echoes().is_overdue() || !get_echoes().has_echoed() || is_closing())
    return last_probe_time_ + get_probe_interval();
  const Duration requested_interval = health_.probe_interval.to_duration();
  return std::min(
      is_tested() ? last_probe_time_ +
                        std::min(health_.get_test_interval(), std::max(kMaxTestProbeInterval, get_probe_interval()))
                  : kNever,
      requested_interval > 0ns ? last_probe_time_ + std::max(requested_interval, kMinStreamTestInterval) : kNever);
}

void DesktopSideConnection::send_heartbeat(Timestamp now) {
  frame_echo_delay_ = kCheckpointInterval;
  if (static_ticks_ && now >= static_report_time_) {
    static_report_time_ = now + kStaticReportInterval;
    next_echo_delay_ = get_heartbeat_interval() + kSharedUpdateSlack;
    send_end_to_end_message(EndToEndChannel::reliable, LossList{{*static_ticks_}});
  }
  if (now >= get_probe_time()) {
    send_probe(now);
  } else {
    send_record(DesktopToGateway{create_heartbeat(get_heartbeat_interval() + kSharedUpdateSlack, now)});
  }
}

void DesktopSideConnection::send_probe(Timestamp now) {
  stream_tester_.record_probe(now);
  send_record(DesktopToGateway{create_heartbeat({}, now)});
}

Timestamp DesktopSideConnection::convert_capture_time(Timestamp time, Timestamp now) const {
  UnslewedClock& local_clock = get_parameters().local_clock;
  local_clock.record_slew(now);
  return get_clock().estimate_gateway_time(local_clock.remove_slew(time));
}

bool DesktopSideConnection::is_steady(Timestamp now) const {
  // A distant client's resume has no time to spare, and a gateway that asks for probes needs frequent echoes.
  return last_frame_time_ > now - kMaxSteadyFrameInterval && ingest_ && ingest_->is_light_and_lossless() &&
         !is_probed() && health_.probe_interval.milliseconds == 0 && availability_ != Availability::degraded &&
         attachment_ && attachment_->client.round_trip.to_duration() <= kLongRoundTrip;
}

void DesktopSideConnection::send_frame(FrameDescriptor descriptor, ByteView payload, Timestamp now) {
  flush_static_ticks();
  frame_echo_delay_ = is_steady(now) ? kSteadyCheckpointInterval : kCheckpointInterval;
  last_frame_time_ = now;
  expect_update(now);
  // A light session's frame leaves at once, and takes an update with it that is due soon.
  if (frame_echo_delay_ == kSteadyCheckpointInterval && update_due_time_ <= now + kUpdateSlack)
    update_due_time_ = std::min(update_due_time_, now + get_clock().get_min_round_trip());
  descriptor.capture_time = convert_capture_time(descriptor.capture_time, now);
  const FrameHeader header{create_heartbeat(frame_echo_delay_, now), std::exchange(attached_cursor_, std::nullopt)};
  send_record(FramePrefix{header, descriptor}, payload);
}

void DesktopSideConnection::attach_cursor(const CursorUpdate& update) {
  cursor_payload_.assign(update.payload.begin(), update.payload.end());
  attached_cursor_ = {update.index, cursor_payload_};
}

void DesktopSideConnection::detach_client(std::uint64_t instance_id) {
  if (!attachment_ || attachment_->client.instance_id != instance_id || attachment_->is_replaced) return;
  attachment_->is_replaced = true;
  send_message(DetachClient{attachment_->get_connection_id(), CloseReason::replaced});
}

void DesktopSideConnection::announce_state(const DesktopState& state) {
  if (!attachment_ || attachment_->is_replaced || attachment_->announced_state_version == state.version) return;
  attachment_->announced_state_version = state.version;
  send_end_to_end_message(EndToEndChannel::reliable, state);
}

void DesktopSideConnection::announce_end(const LossMap& losses, const SessionEnd& end) {
  if (!attachment_ || std::exchange(attachment_->is_end_announced, true)) return;
  LossList list;
  for (const LossNotice& notice : losses.list_notices()) {
    list.notices.push_back(notice);
    if (list.notices.size() < LossList::kMaxNoticeCount) continue;
    send_end_to_end_message(EndToEndChannel::reliable, std::exchange(list, {}));
  }
  if (!list.notices.empty()) send_end_to_end_message(EndToEndChannel::reliable, list);
  send_end_to_end_message(EndToEndChannel::reliable, end);
}

void DesktopSideConnection::repeat_losses(const LossMap& losses) {
  LossList list{losses.list_notices()};
  list.notices.resize(std::min(list.notices.size(), LossList::kMaxNoticeCount));
  if (!list.notices.empty()) send_end_to_end_message(EndToEndChannel::control, list);
}

DesktopHeartbeat DesktopSideConnection::create_heartbeat(Duration max_echo_delay, Timestamp now) {
  // A backlog in the stream is a stall, so the round trip is the lowest known, not a recent one.
  get_echoes().record_heartbeat(get_clock().get_min_round_trip() + max_echo_delay, now);
  get_parameters().local_clock.record_slew(now);
  if (!heartbeat_gap_end_time_ && has_exceeded_idle_timeout(now)) heartbeat_gap_end_time_ = now;
  last_heartbeat_time_ = now;
  if (max_echo_delay <= kCheckpointInterval) last_probe_time_ = now;
  acknowledgment_time_ = kNever;
  next_echo_delay_ = max_echo_delay;
  return {.desktop_time = now,
          .checkpoint_version = attachment_ ? attachment_->client.checkpoint.version : 0,
          .has_standby = has_standby_,
          .max_echo_delay = ShortDuration::from_duration(max_echo_delay),
          .stall_duration = ShortDuration::from_duration(get_echoes().summarize_stalls(kHealthWindow, now).total)};
}

}  // namespace vuora
