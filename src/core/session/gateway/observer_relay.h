#pragma once

#include "core/session/gateway/observer_mailbox.h"
#include "core/session/gateway/session_endpoints.h"

namespace vuora {

/// Introduces an observer to the desktop of the session that it observes, which may be on another shard. Both sessions
/// have one: the observer's posts requests, and the observed one turns them into invitations.
class ObserverRelay {
 public:
  ObserverRelay(ShardContext& context, SessionEndpoints& endpoints) : context_(context), endpoints_(endpoints) {}

  /// Call it after each Hello.
  void handle_attachment(Timestamp now);
  [[nodiscard]] Timestamp get_poll_time() const { return poll_time_; }
  /// Requests a desktop for an observer that has none, or renews the token of the one that it has.
  void poll_observer(Timestamp now);
  void handle_notice(const ObserverNotice& notice, Timestamp now);
  /// `refusal` is from this session's desktop.
  void handle_refusal(const ObserverRefusal& refusal, Timestamp now);

 private:
  /// Returns null unless an observer is attached.
  [[nodiscard]] EndpointStream* find_observer() const;
  void post_notice(ObserverNotice notice);
  /// Sends the attached desktop its token for the session of the observer that has `claims`.
  void send_invitation(TokenClaims claims);

  Timestamp poll_time_ = kNever;
  ShardContext& context_;
  SessionEndpoints& endpoints_;
};

}  // namespace vuora
