#include "core/session/endpoint/desktop/observer_keyframe_scheduler.h"

#include <algorithm>
#include <bit>

#include "core/protocol/messages.h"
#include "core/protocol/monitors.h"

namespace vuora {
namespace {

/// An encoder answers a grant within this time. Another grant before that would replace its budget.
constexpr Duration kGrantAnswerTimeout = 250ms;
/// The longest that a request waits for those of flows that start or fail over at the same time.
constexpr Duration kMaxRequestMergeDelay = 300ms;
constexpr Duration kRequestExpectationTimeout = 1s;

}  // namespace

void ObserverKeyframeScheduler::add_request(SessionId observer_id, const KeyframeGrant& grant, Timestamp now) {
  Flow& flow = flows_[observer_id];
  if (flow.requested_monitors == 0) flow.request_time = now;
  flow.requested_monitors |= get_monitor_bit(grant.monitor_id.value_or(0));
  flow.budget = grant.byte_budget;
  flow.expectation_time = Timestamp::min();
}

void ObserverKeyframeScheduler::record_user_grant(Timestamp now) {
  user_grant_time_ = now;
  flows_.erase(0);
}

void ObserverKeyframeScheduler::record_keyframe(MonitorId monitor_id) {
  for (auto& [observer_id, flow] : flows_) {
    if (flow.requested_monitors == get_monitor_bit(monitor_id)) flow.has_failed_over = false;
    flow.requested_monitors &= static_cast<MonitorMask>(~get_monitor_bit(monitor_id));
  }
}

Timestamp ObserverKeyframeScheduler::get_grant_time() const {
  Timestamp expectation_end_time = Timestamp::min();
  for (const auto& [observer_id, flow] : flows_) {
    expectation_end_time = std::max(expectation_end_time, flow.expectation_time + kRequestExpectationTimeout);
  }
  Timestamp time = kNever;
  for (const auto& [observer_id, flow] : flows_) {
    if (flow.requested_monitors == 0) continue;
    const bool is_exempt = flow.has_failed_over && flow.request_time > grant_time_;
    time = std::min(
        time, std::max({std::clamp(expectation_end_time, flow.request_time, flow.request_time + kMaxRequestMergeDelay),
                        grant_time_ + (is_exempt ? kGrantAnswerTimeout : kObserverKeyframeInterval),
                        user_grant_time_ + kGrantAnswerTimeout}));
  }
  return time;
}

std::vector<KeyframeGrant> ObserverKeyframeScheduler::poll_grants(PayloadRate rate_target, MonitorMask open_monitors,
                                                                  Timestamp now) {
  if (now < get_grant_time()) return {};
  MonitorMask monitors = 0;
  PayloadBytes budget = kMaxFrameSize;
  for (auto& [observer_id, flow] : flows_) {
    flow.requested_monitors &= open_monitors;
    monitors |= flow.requested_monitors;
    if (flow.requested_monitors != 0) budget = std::min(budget, flow.budget);
  }
  if (monitors == 0) return {};
  grant_time_ = now;
  // The user's link carries all of them in the time of a planned move's keyframe, whatever the observers' links carry.
  const PayloadBytes user_budget = rate_target * kOwnKeyframeDuration / std::popcount(monitors);
  budget = std::max(std::min(std::max(budget, min_budget_), user_budget), kMinKeyframeBudget);
  std::vector<KeyframeGrant> grants;
  for (MonitorId monitor_id = 0; monitor_id < kMaxMonitorCount; ++monitor_id) {
    if ((monitors & get_monitor_bit(monitor_id)) != 0)
      grants.push_back({.byte_budget = budget, .monitor_id = monitor_id});
  }
  return grants;
}

}  // namespace vuora
