#include "core/session/endpoint/common/gateway_connection.h"

namespace vuora {
namespace {

// For the handshake, and again for the first echo. It covers a gateway that admits 1,000 sessions at once.
constexpr Duration kSetupTimeout = 6s;
// A retry is renewed sooner, so that TCP's SYN back-off does not hide a gateway's return.
constexpr Duration kRetrySetupTimeout = 3s;
// Covers the gateway's last frames, which leave within kFrameDeadline, and a stall or a long round trip.
constexpr Duration kCloseTimeout = 700ms;
// A gateway closes a connection after 10 s of silence, and a partition may swallow that close.
constexpr Duration kAbandonTimeout = 12s;
// A handshake that took over two geostationary round trips was retransmitted, or waited in the gateway.
constexpr Duration kMaxAssumedRoundTrip = 700ms;
// A smaller increase of the one-way delay may be jitter. It costs only this much of a frame's deadline.
constexpr Duration kMinRouteIncrease = 4ms;

}  // namespace

GatewayConnection::GatewayConnection(ConnectionParameters parameters)
    : parameters_(std::move(parameters)),
      deadline_(parameters_.dial_time + (parameters_.is_retry ? kRetrySetupTimeout : kSetupTimeout)),
      needed_time_(parameters_.dial_time),
      clock_(kMinRouteIncrease) {}

Timestamp GatewayConnection::get_earliest_gateway_time(Timestamp time, Timestamp now) const {
  parameters_.local_clock.record_slew(now);
  return clock_.get_earliest_gateway_time(parameters_.local_clock.remove_slew(time));
}

Timestamp GatewayConnection::get_unqueued_send_time(Timestamp time, Timestamp now) const {
  parameters_.local_clock.record_slew(now);
  return clock_.get_unqueued_send_time(parameters_.local_clock.remove_slew(time));
}

bool GatewayConnection::is_responsive() const {
  return is_established() && echoes_.has_echoed() && !echoes_.is_silent();
}

bool GatewayConnection::has_expired(Timestamp now) const {
  return now >= deadline_ || echoes_.get_silence() >= kAbandonTimeout;
}

void GatewayConnection::mark_opened(Timestamp hello_time) {
  hello_time_ = hello_time;
  echoes_.record_round_trip(std::min(get_handshake_round_trip(), kMaxAssumedRoundTrip));
  deadline_ = std::max(deadline_, hello_time + kRetrySetupTimeout);
}

void GatewayConnection::prolong_setup(Timestamp now) {
  deadline_ = std::max(deadline_, parameters_.dial_time + kAbandonTimeout);
  needed_time_ = std::max(needed_time_, now - 1ns);
}

bool GatewayConnection::poll_hello(Timestamp now) {
  return phase_ == ConnectionPhase::dialling && now >= hello_time_ && !std::exchange(has_sent_hello_, true);
}

void GatewayConnection::handle_welcome(const Welcome& welcome, Timestamp now) {
  parameters_.target.gateway_id = welcome.gateway_id;
  connection_id_ = welcome.connection_id;
  phase_ = ConnectionPhase::established;
  welcome_time_ = now;
  deadline_ = now + kSetupTimeout;
}

bool GatewayConnection::handle_echo(const ClockOffset::Sample& sample, Timestamp now) {
  if (!sample.is_plausible() || !echoes_.record_echo(sample.local_send_time, now)) return false;
  UnslewedClock& local_clock = parameters_.local_clock;
  local_clock.record_slew(now);
  if (sample.local_send_time != excluded_send_time_) {
    clock_.add_sample({local_clock.remove_slew(sample.local_send_time), sample.gateway_receive_time,
                       sample.gateway_send_time, local_clock.remove_slew(sample.local_receive_time)});
  }
  const Duration hold_time = sample.gateway_send_time - sample.gateway_receive_time;
  echoes_.record_round_trip(sample.local_receive_time - sample.local_send_time - std::max(hold_time, Duration{}));
  is_overdue_polled_ = false;
  if (is_established()) deadline_ = kNever;
  return true;
}

void GatewayConnection::start_close(CloseReason reason, Timestamp now) {
  if (phase_ == ConnectionPhase::dialling) set_finished();
  if (is_closing()) return;
  close_datagram_path();
  send_common_message(Close{.reason = reason});
  set_closing(now + kCloseTimeout);
}

void GatewayConnection::set_closing(Timestamp deadline) {
  deadline_ = is_closing() ? std::min(deadline_, deadline) : deadline;
  phase_ = ConnectionPhase::closing;
}

void GatewayConnection::mark_stream_failed() {
  has_stream_ = false;
  set_finished();
}

void GatewayConnection::record_close_reason(CloseReason reason) {
  received_close_reason_ = reason;
  const bool is_orderly_refusal = is_access_refusal(reason) || reason == CloseReason::replaced;
  if (phase_ == ConnectionPhase::dialling ? is_orderly_refusal : is_orderly_close(reason)) close_reason_ = reason;
}

void GatewayConnection::restrict_to_handovers() {
  phase_ = ConnectionPhase::lingering;
  is_retired_ = true;
}

bool GatewayConnection::start_linger(Timestamp now) {
  if (!has_stream_ || !close_reason_) return false;
  phase_ = ConnectionPhase::lingering;
  deadline_ = now + get_final_record_timeout(*close_reason_);
  return true;
}

}  // namespace vuora
