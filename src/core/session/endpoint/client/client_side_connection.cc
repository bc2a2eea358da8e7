#include "core/session/endpoint/client/client_side_connection.h"

namespace vuora {
namespace {

constexpr Duration kRecordInterval = 1s;
// On a silent connection, each record also probes the stream for a reset.
constexpr Duration kSilentRecordInterval = 250ms;
// Two consecutive TCP retransmission timeouts stop a healthy tunnel for almost this long.
constexpr Duration kTunnelSilenceTimeout = 1100ms;
// What a handshake may take beyond its round trips.
constexpr Duration kHandshakeMargin = 150ms;
// A new tunnel's first echo ends the silence of UDP within this time and two round trips.
constexpr Duration kTunnelStartTimeout = 500ms;
// A tunnel that needs a new stream within this time has stalled at its first frame.
constexpr Duration kMinWorkingTunnelAge = 1500ms;
// The tunnel has had three trials by then, so only another address of the gateway can help.
constexpr Duration kDeadUpstreamTimeout = 2s;
// A keepalive or its acknowledgment has been lost by then.
constexpr Duration kStreamProbeDelay = 1500ms;
// TCP has retransmitted the probe four times by then.
constexpr Duration kDeadStreamTimeout = 6s;
// Close travels on the stream, which may overtake the last datagrams by the access link's queue.
constexpr Duration kDrainTimeout = 300ms;
// TCP's third retransmission, after 1.4 s, ends the stall from a shorter cut.
constexpr Duration kMinBackoffCut = 1s;
// A datagram that the last one overtook has this long to arrive.
constexpr Duration kReorderTimeout = 20ms;
// A frame's notice reaches the socket within this time of the overflow that lost it. It may be read much later.
constexpr Duration kOverflowAttributionTime = 600ms;
// An echo request that is due within this fraction of its interval goes with a status that is sent anyway.
constexpr int kRequestSlackDivisor = 8;
// On a long path, the first datagram follows the Hello by this time, without waiting a round trip for the Welcome.
constexpr Duration kFirstDatagramDelay = 10ms;
// The activation's echo is repeated about once for each frame.
constexpr std::size_t kMaxEarlyFrameCount = 64;

}  // namespace

void ClientSideConnection::open_path(SessionId session_id, const ChannelSecrets& secrets, BufferPool& pool,
                                     Timestamp now) {
  PathReceiver::Observer& observer = *this;
  receiver_ = std::make_unique<PathReceiver>(session_id, secrets, pool, observer, now);
  record_.identity.session_id = session_id;
  record_time_ = now;
}

ClientSideConnection::Delivery& ClientSideConnection::receive_datagram(const DatagramArrival& arrival, Timestamp now) {
  delivery_.encoded_messages.clear();
  delivery_.frame_bodies.clear();
  if (!receiver_) return delivery_;
  const std::int64_t overflow_count = receiver_->get_counters().overflowed.datagram_count;
  read_delay_ = std::max(now - arrival.arrival_time, Duration{});
  if (receiver_->handle_datagram(arrival, now)) {
    datagram_time_ = now;
    if (arrival.route.is_tunnelled && !is_tunnelled()) tunnel_answer_time_ = now;
    is_last_arrival_tunnelled_ = arrival.route.is_tunnelled;
    if (!arrival.route.is_tunnelled && is_overdue()) receiver_->require_udp_answer();
  }
  if (is_overflow_unrepaired_ || receiver_->get_counters().overflowed.datagram_count > overflow_count) {
    overflow_time_ = now;
    is_overflow_unrepaired_ = delivery_.frame_bodies.empty();
  }
  return delivery_;
}

void ClientSideConnection::handle_close(const Close& close, Timestamp now) {
  final_sent_ = close.sent;
  if (receiver_) receiver_->record_tunnel_end();
  set_closing(now + kDrainTimeout);
  finish_if_drained(now);
}

void ClientSideConnection::finish_if_drained(Timestamp now) {
  if (!is_drained()) return;
  set_closing(now + kReorderTimeout);
  if (receiver_->get_counters().received == final_sent_) set_finished();
}

void ClientSideConnection::handle_stream_failure(Timestamp now) {
  const bool may_receive = is_established() || get_phase() == ConnectionPhase::closing;
  mark_stream_failed();
  if (may_receive) set_closing(now + kReorderTimeout);
}

void ClientSideConnection::set_epoch(Epoch epoch) {
  record_.identity.epoch = epoch;
  is_activated_ = true;
  request_time_ = Timestamp::min();
  for (PooledBuffer& body : std::exchange(early_frame_bodies_, {})) delivery_.frame_bodies.push_back(std::move(body));
}

void ClientSideConnection::record_gateway_health(const ClientEcho& echo) {
  is_degraded_ = echo.condition.is_degraded;
  requested_plan_ = echo.comparison_plan;
  losses_.record_echo(echo, probe_schedule_.has_value());
}

void ClientSideConnection::confirm_upstream_delivery(const ClientEcho& echo, Timestamp now) {
  upstream_mtu_.record_echo(echo.requests.sent_count, now);
  // Until it has validated the tunnel, the gateway echoes tunnelled requests over UDP.
  if (!is_last_arrival_tunnelled_ && !is_tunnelled()) receiver_->record_udp_answer();
}

void ClientSideConnection::set_desktop_attached(bool is_attached, Duration unanswered_time, Timestamp now) {
  is_desktop_attached_ = is_attached;
  if (unanswered_time >= kMinBackoffCut && !is_tunnelled()) backoff_ = {now - unanswered_time, now + unanswered_time};
  if (is_attached) {
    cut_time_.reset();
  } else if (!cut_time_ && unanswered_time >= kMinBackoffCut && !is_tunnelled()) {
    cut_time_ = now - unanswered_time;
  }
}

Duration ClientSideConnection::get_stall_duration(Timestamp now) const {
  // The desktop's old stream may have outlived the cut for a moment, and so have shown it as attached.
  if (!cut_time_ && now < backoff_.end_time && get_echoes().is_silent()) return now - backoff_.start_time;
  return cut_time_ ? now - *cut_time_ : get_echoes().get_unanswered_time();
}

bool ClientSideConnection::is_drained() const {
  return final_sent_ && receiver_ && receiver_->get_counters().covered.datagram_count >= final_sent_->datagram_count;
}

bool ClientSideConnection::has_failed(Timestamp now) const {
  // The gateway works, and only UDP does not. The echoes return after the change of route.
  if (tunnel_answer_time_ > now - kTunnelSilenceTimeout) return false;
  // A cut between the path's validation and the first echo leaves a connection that looks healthy to the desktop.
  if (!get_echoes().has_echoed()) return get_echoes().get_unanswered_time() >= kTunnelSilenceTimeout;
  return get_echoes().has_failed() && (!is_tunnelled() || get_echoes().get_unanswered_time() >= kTunnelSilenceTimeout);
}

bool ClientSideConnection::needs_new_stream(Timestamp now) const {
  if (!is_established()) return false;
  if (is_new_stream_requested_) return true;
  if (!is_tunnelled()) {
    return is_stream_dead_ || (loses_only_echoes(now) && get_echoes().get_unanswered_time() >= kDeadUpstreamTimeout);
  }
  const Duration handshake_duration = 2 * get_clock().get_min_round_trip();
  // On a long path, the handshake must start before the silence to end before the failure report.
  const Duration early_dial_delay =
      std::max(kTunnelSilenceTimeout - kHandshakeMargin - handshake_duration, kMaxLoneStall);
  const bool is_stalled = get_echoes().is_silent() || get_echoes().get_unanswered_time() >= early_dial_delay;
  return is_activated_ && is_stalled && udp_use_time_ <= now - kTunnelStartTimeout - handshake_duration;
}

bool ClientSideConnection::may_recover(Timestamp now) const {
  return is_established() && (!is_tunnelled() || udp_use_time_ <= now - kMinWorkingTunnelAge);
}

bool ClientSideConnection::loses_only_echoes(Timestamp now) const {
  return get_echoes().is_silent() && !is_tunnelled() && datagram_time_ > now - kFrameDeadline;
}

std::string_view ClientSideConnection::explain_end() const {
  if (const std::optional<CloseReason> reason = get_received_close_reason()) return get_enum_name(*reason);
  return get_enum_name(has_stream() && get_echoes().is_silent() ? MoveCause::gateway_silent
                                                                : MoveCause::connection_closed);
}

LossReason ClientSideConnection::explain_missing_frame(FrameIndex index, Timestamp now) const {
  if (get_phase() == ConnectionPhase::finished && !is_drained()) {
    if (get_received_close_reason() == CloseReason::replaced) return LossReason::client_restarted;
    if (final_sent_) return LossReason::session_closed;
    // Silence alone may be an outage of the client's own link, and a tunnel's a fault of its stream.
    return has_stream() && (is_tunnelled() || !has_failed(now)) ? LossReason::connection_lost
                                                                : LossReason::gateway_failed;
  }
  if (const std::optional<LossReason> reason = receiver_->explain_partial_frame(index)) return *reason;
  return overflow_time_ > now - read_delay_ - kOverflowAttributionTime ? LossReason::client_socket_overflow
                                                                       : LossReason::network_loss;
}

void ClientSideConnection::release_frames_before(FrameIndex index) { receiver_->release_frames_before(index); }

Timestamp ClientSideConnection::get_heartbeat_time() const {
  const Timestamp time = request_time_ + get_heartbeat_interval();
  return probe_schedule_ ? std::min(time, probe_schedule_->get_request_time(request_time_)) : time;
}

Timestamp ClientSideConnection::get_feedback_time() const {
  if (get_phase() == ConnectionPhase::dialling && has_sent_hello() && get_echoes().get_round_trip() > kLongRoundTrip) {
    return std::max(receiver_->get_feedback_time(), get_hello_time() + kFirstDatagramDelay);
  }
  return is_established() || get_phase() == ConnectionPhase::closing ? receiver_->get_feedback_time() : kNever;
}

void ClientSideConnection::queue_end_to_end_message(EndToEndChannel channel, const ClientToDesktop& message) {
  queue_message(EndToEndMessage{channel, end_to_end_encoder_.encode_message(message)});
}

void ClientSideConnection::send_status(ClientStatus status, Timestamp now) {
  status.client_time = now;
  status.next_cursor_index = next_cursor_index_;
  if (const Duration lateness = get_echoes().get_lasting_lateness(); lateness >= kOverloadLateness)
    status.lateness = ShortDuration::from_duration(lateness);
  ++status_count_;
  if (!is_tunnelled()) udp_use_time_ = now;
  const Duration slack = probe_schedule_ ? Duration{} : get_heartbeat_interval() / kRequestSlackDivisor;
  const bool is_mtu_probe = !is_tunnelled() && get_echoes().has_echoed() &&
                            upstream_mtu_.poll_probe(outgoing_messages_.size(), request_count_ + 1, now);
  receiver_->set_size_limited(upstream_mtu_.is_size_limited(now));
  if (now + slack >= get_heartbeat_time()) {
    request_time_ = now;
    status.echo_request = create_echo_request(now);
  } else if (is_mtu_probe) {
    // A large datagram has a longer upstream delay than the heartbeats, which would look like a change of route.
    if (request_time_ != now) exclude_clock_sample(now);
    status.echo_request = create_echo_request(now);
  }
  queue_message(status);
  UnslewedClock& clock = get_parameters().local_clock;
  clock.record_slew(now);
  receiver_->send_feedback(outgoing_messages_, now, [&clock](Timestamp time) { return clock.remove_slew(time); });
  outgoing_messages_.clear();
}

EchoRequest ClientSideConnection::create_echo_request(Timestamp now) {
  get_parameters().local_clock.record_slew(now);
  get_echoes().record_heartbeat(get_echoes().get_round_trip(), now);
  return {.request_count = ++request_count_,
          .status_count = status_count_,
          .round_trip = ShortDuration::from_duration(get_echoes().get_round_trip()),
          .probe_interval = ShortDuration::from_duration(probe_schedule_ ? probe_schedule_->probe_interval : 0ns),
          .queue = get_clock().report_queue(),
          .comparison = requested_plan_ ? std::optional(losses_.get_comparison()) : std::nullopt};
}

bool ClientSideConnection::accept_cursor(const CursorUpdate& update) {
  if (update.index < next_cursor_index_) return false;
  next_cursor_index_ = update.index + 1;
  return true;
}

bool ClientSideConnection::is_record_due(Timestamp now) const {
  return record_time_ <= now - (get_echoes().is_silent() ? kSilentRecordInterval : kRecordInterval);
}

ClientRecord& ClientSideConnection::update_record(Timestamp now) {
  record_time_ = now;
  if (get_phase() == ConnectionPhase::finished && is_drained()) {
    if (const auto drop_count = get_parameters().io.read_final_drop_count(get_parameters().id))
      receiver_->record_final_silence(*drop_count, now);
  }
  return update_counters();
}

ClientRecord& ClientSideConnection::update_counters() {
  record_.identity.connection_id = get_connection_id();
  record_.identity.gateway_id = get_gateway_id();
  ++record_.version;
  record_.is_closed = get_phase() == ConnectionPhase::finished;
  record_.counters = receiver_->get_counters();
  return record_;
}

void ClientSideConnection::probe_stream(Timestamp now) {
  if (!is_established()) return;
  if (get_echoes().is_silent()) echo_silence_time_ = now;
  const Duration stream_silence = get_parameters().io.get_stream_silence(get_parameters().id);
  is_stream_dead_ = stream_silence >= kDeadStreamTimeout && echo_silence_time_ <= now - kDeadStreamTimeout;
  if (get_echoes().is_silent() || stream_silence >= kStreamProbeDelay) send_stream_record();
}

void ClientSideConnection::handle_checkpoint(const SignedCheckpoint& checkpoint) {
  checkpoint_ = checkpoint;
  if (checkpoint.record.is_closed) return;
  send_record(ClientToGateway{CheckpointReceipt{checkpoint.record.transport.sent.datagram_count}});
}

void ClientSideConnection::send_reliable_message(const ClientToDesktop& message) {
  send_common_message(EndToEndMessage{EndToEndChannel::reliable, end_to_end_encoder_.encode_message(message)});
}

void ClientSideConnection::handle_frame_body(PooledBuffer body, Timestamp /*now*/) {
  if (is_activated_) {
    delivery_.frame_bodies.push_back(std::move(body));
  } else if (early_frame_bodies_.size() < kMaxEarlyFrameCount) {
    early_frame_bodies_.push_back(std::move(body));
  }
}

void ClientSideConnection::handle_messages(ByteView encoded_messages, Timestamp /*arrival_time*/, Timestamp /*now*/) {
  delivery_.encoded_messages.insert(delivery_.encoded_messages.end(), encoded_messages.begin(), encoded_messages.end());
}

void ClientSideConnection::send_datagram(ByteView datagram, bool is_tunnelled) {
  if (has_stream()) get_parameters().io.send_datagram(get_parameters().id, datagram, is_tunnelled);
}

}  // namespace vuora
