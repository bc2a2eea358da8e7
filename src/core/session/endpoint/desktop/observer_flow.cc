#include "core/session/endpoint/desktop/observer_flow.h"

#include <utility>

namespace vuora {
namespace {

constexpr Duration kObserverLeaveTimeout = 3s;
/// An observer that is absent or silent for this long loses the input. A static screen's heartbeats are 500 ms apart.
constexpr Duration kInputOwnerTimeout = 750ms;
/// Until then, an observer that returns gets the true reason for each frame that it has missed.
constexpr Duration kObserverFlowTimeout = 60s;

}  // namespace

ObserverFlow::ObserverFlow(const EndpointConfig& config, const ObserverOptions& options, EndpointIo& io,
                           std::uint32_t tag, Owner& owner, Timestamp now)
    : options_(options),
      owner_(owner),
      tag_(tag),
      claims_(config.token.claims),
      absence_time_(now),
      io_(io, tag),
      session_(create_desktop_session(config, {.obeys_targets = false}, io_, *this, now)) {}

void ObserverFlow::announce_state(bool is_present, bool has_input, Timestamp now) {
  if (is_present == is_announced_ && has_input == has_input_) return;
  is_announced_ = is_present;
  has_input_ = has_input;
  session_->announce_input_ownership(has_input, now);
  options_.handle_change({get_id(), claims_.observer.value(), is_present, has_input}, now);
}

bool ObserverFlow::has_left(Timestamp now) const {
  return session_->get_client_presence() == ClientPresence::ended || absence_time_ <= now - kObserverLeaveTimeout;
}

bool ObserverFlow::has_expired(Timestamp now) const {
  // A client that is still closing causes invitations, which must not start another flow.
  const bool has_ended = session_->get_client_presence() == ClientPresence::ended;
  return absence_time_ <= now - (has_ended ? kMaxCloseDuration : kObserverFlowTimeout);
}

Timestamp ObserverFlow::get_input_return_time() const {
  return has_input_ && absence_time_ != kNever ? absence_time_ + kInputOwnerTimeout : kNever;
}

bool ObserverFlow::poll_absence(Timestamp now) {
  if (absence_time_ != kNever || session_->get_client_presence() == ClientPresence::present) return false;
  absence_time_ = now;
  return true;
}

void ObserverFlow::renew_token(const Token& token, Timestamp now) {
  const TokenClaims& claims = token.claims;
  const bool is_same_observer = claims.session_id == claims_.session_id && claims.observer == claims_.observer &&
                                claims.account == claims_.account;
  const bool is_changed = claims.expiry_time != claims_.expiry_time || claims.key_id != claims_.key_id;
  if (!is_same_observer || !is_changed || claims.issue_time < claims_.issue_time || session_->is_closing()) return;
  claims_ = claims;
  session_->renew_token(token, now);
}

void ObserverFlow::submit_frame(EncodedFrame frame, FrameIndex index, Timestamp now) {
  if (!may_send(Permission::watch)) return;
  // The indexes differ if the observer was ahead of a desktop that restarted without its state file.
  if (frame.reference_index) *frame.reference_index += session_->get_next_frame_index() - index;
  session_->submit_frame(frame, now);
}

void ObserverFlow::send_cursor(ByteView payload, Timestamp now) {
  if (may_send(Permission::watch)) session_->send_cursor(payload, now);
}

void ObserverFlow::set_cursor_shape(ByteView shape, Timestamp now) {
  if (may_send(Permission::watch)) session_->set_cursor_shape(shape, now);
}

void ObserverFlow::set_open_monitors(MonitorMask monitors) {
  if (may_send(Permission::watch)) session_->set_open_monitors(monitors);
}

void ObserverFlow::send_audio(ByteView encoded_audio, Timestamp capture_time, Timestamp now) {
  if (may_send(Permission::listen)) session_->send_audio(encoded_audio, capture_time, now);
}

void ObserverFlow::handle_audio(const AudioFrame& frame, Timestamp now) {
  if (is_announced_) options_.handle_audio(get_id(), frame, now);
}

void ObserverFlow::handle_keyframe_grant(const KeyframeGrant& grant, Timestamp now) {
  if (may_send(Permission::watch)) owner_.handle_grant(*this, grant, now);
}

void ObserverFlow::handle_client_arrival(MoveCause cause, Timestamp now) {
  absence_time_ = kNever;
  announce_state(true, has_input_, now);
  owner_.handle_arrival(*this, cause, now);
}

void ObserverFlow::handle_client_silence(Duration silence, Timestamp now) {
  if (silence >= kInputOwnerTimeout) owner_.handle_takeover_request(*this, false, now);
}

std::optional<ObserverRefusalReason> ObserverFlow::handle_invitation(const Token& token, GatewayId /*gateway_id*/,
                                                                     std::span<const GatewayAddresses> /*gateways*/,
                                                                     Timestamp now) {
  if (token.claims.session_id != get_id()) return ObserverRefusalReason::observers_disabled;
  renew_token(token, now);
  return std::nullopt;
}

}  // namespace vuora
