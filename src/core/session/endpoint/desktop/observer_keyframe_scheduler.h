#pragma once

#include <array>
#include <map>
#include <vector>

#include "core/protocol/observer.h"
#include "core/protocol/rate_messages.h"

namespace vuora {

/// Merges the grants of a desktop's observers into keyframes of the one encoder, which its user sees too.
/// See journal/observers.md.
class ObserverKeyframeScheduler {
 public:
  explicit ObserverKeyframeScheduler(PayloadBytes min_budget) : min_budget_(min_budget) {}

  /// A flow has started or lost its gateway, so it will probably need a keyframe soon. 0 stands for the user's.
  void expect_request(SessionId observer_id, Timestamp now) { flows_[observer_id].expectation_time = now; }
  /// The observer has left a gateway that failed or is drained, so its next request may precede the interval's end.
  void record_failover(SessionId observer_id) { flows_[observer_id].has_failed_over = true; }
  /// `grant` names its monitor.
  void add_request(SessionId observer_id, const KeyframeGrant& grant, Timestamp now);
  void remove_observer(SessionId observer_id) { flows_.erase(observer_id); }

  /// The encoder has got a grant for the user.
  void record_user_grant(Timestamp now);
  /// Any keyframe answers the requests for its monitor.
  void record_keyframe(MonitorId monitor_id);

  [[nodiscard]] Timestamp get_grant_time() const;
  /// Returns the grants for the encoder, if they are due. `rate_target` is the user's.
  [[nodiscard]] std::vector<KeyframeGrant> poll_grants(PayloadRate rate_target, MonitorMask open_monitors,
                                                       Timestamp now);

 private:
  struct Flow {
    MonitorMask requested_monitors = 0;
    PayloadBytes budget;  // For each of them.
    Timestamp request_time;
    Timestamp expectation_time = Timestamp::min();  // Until the request.
    bool has_failed_over = false;
  };

  PayloadBytes min_budget_;
  std::map<SessionId, Flow> flows_;
  Timestamp grant_time_ = Timestamp::min();
  Timestamp user_grant_time_ = Timestamp::min();
};

}  // namespace vuora
