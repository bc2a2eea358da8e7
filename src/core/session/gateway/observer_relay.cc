#include "core/session/gateway/observer_relay.h"

#include "core/session/gateway/policy_version.h"

namespace vuora {
namespace {

/// A restarted desktop learns of its observers within this time.
constexpr Duration kObserverRequestInterval = 250ms;
constexpr Duration kRefusedRequestInterval = 1s;

}  // namespace

EndpointStream* ObserverRelay::find_observer() const {
  SessionEndpoint* const client = endpoints_.get_client();
  return client != nullptr && client->stream.get_claims().observer ? &client->stream : nullptr;
}

void ObserverRelay::handle_attachment(Timestamp now) {
  if (poll_time_ == kNever && find_observer() != nullptr) poll_time_ = now;
}

void ObserverRelay::poll_observer(Timestamp now) {
  const EndpointStream* const observer = find_observer();
  poll_time_ = observer != nullptr ? now + kObserverRequestInterval : kNever;
  if (observer == nullptr) return;
  const TokenClaims& claims = observer->get_claims();
  // A silent desktop may have a successor, which knows of no observer.
  if (!endpoints_.get_connection()->is_desktop_heard(now)) {
    post_notice({.observer_id = claims.session_id,
                 .observed_session_id = claims.get_user_session_id(),
                 .request = claims,
                 .time = now});
    return;
  }
  const TokenClaims& desktop_claims = endpoints_.get_desktop()->stream.get_claims();
  if (claims.expiry_time != desktop_claims.expiry_time || claims.key_id != desktop_claims.key_id) {
    send_invitation(claims);
  }
}

void ObserverRelay::handle_notice(const ObserverNotice& notice, Timestamp now) {
  if (!notice.request) {
    EndpointStream* const observer = find_observer();
    if (observer == nullptr || observer->get_claims().get_user_session_id() != notice.observed_session_id) return;
    observer->send_message(GatewayToClient{ObserverRefusal{notice.observer_id, notice.refusal_reason}});
    poll_time_ = now + kRefusedRequestInterval;
    return;
  }
  const SessionEndpoint* const desktop = endpoints_.get_desktop();
  if (desktop == nullptr) return;
  if (!is_same_account(desktop->stream.get_claims(), *notice.request)) {
    handle_refusal({notice.observer_id, ObserverRefusalReason::account_mismatch}, now);
  } else if (is_same_session(desktop->stream.get_claims(), *notice.request)) {
    send_invitation(*notice.request);
  }
}

void ObserverRelay::handle_refusal(const ObserverRefusal& refusal, Timestamp now) {
  if (!endpoints_.get_desktop()->stream.admit_message(EndToEndChannel::control, sizeof(refusal), now)) return;
  context_.count_rejection(Rejection::observer_refused);
  post_notice({.observer_id = refusal.observer_id,
               .observed_session_id = endpoints_.get_session_id(),
               .refusal_reason = refusal.reason,
               .time = now});
}

void ObserverRelay::post_notice(ObserverNotice notice) {
  GatewayCore& core = context_.core;
  ObserverMailbox& mailbox = core.get_observer_mailbox(core.get_shard_index(notice.get_receiver_id()));
  mailbox.post_notice(std::move(notice));
}

void ObserverRelay::send_invitation(TokenClaims claims) {
  const std::optional<ClusterKey> key = context_.core.get_policy().find_key(claims.key_id);
  if (!key) return;
  EndpointStream& desktop = endpoints_.get_desktop()->stream;
  claims.role = Role::desktop;
  if (claims.account.empty()) claims.account = desktop.get_account();
  desktop.send_message(ObserverInvitation{format_token(issue_token(*key, claims)),
                                          context_.core.get_fleet().create_membership(claims).gateways});
}

}  // namespace vuora
