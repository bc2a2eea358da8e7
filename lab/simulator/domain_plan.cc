#include "lab/simulator/domain_plan.h"

#include <algorithm>

namespace vuora {
namespace {

/// With fewer sessions, a step has too little work to pay for waking threads.
constexpr std::size_t kMinDividedSessionCount = 500;
constexpr std::size_t kMinSliceSessionCount = 100;
/// Enough to balance 32 to 64 threads. Each domain has its own table writers and buffer pools.
constexpr std::size_t kTargetSliceCount = 128;
constexpr std::size_t kMaxGatewayDomainCount = 64;

}  // namespace

DomainPlan::DomainPlan(const Scenario& scenario) {
  const std::size_t session_count = scenario.sessions.size();
  const bool is_large = session_count >= kMinDividedSessionCount;
  const std::size_t slice_size =
      is_large ? std::max(session_count / kTargetSliceCount, kMinSliceSessionCount) : session_count;
  if (is_large) {
    domain_count_ = gateway_domain_count_ =
        std::min<std::size_t>(scenario.cluster.gateway_count, kMaxGatewayDomainCount);
  }
  const auto starts_slice = [&](const SessionPlan& session) {
    if (slices_.empty()) return true;
    const std::span<const SessionPlan> previous = slices_.back().sessions;
    return previous.back().group_index != session.group_index ||
           (previous.size() >= slice_size && previous.back().link_index != session.link_index);
  };
  for (const SessionPlan& session : scenario.sessions) {
    if (starts_slice(session)) slices_.push_back({{&session, &session}, is_large ? domain_count_++ : 0});
    slices_.back().sessions = {slices_.back().sessions.data(), &session + 1};
    slice_indexes_[Role::client].push_back(slices_.size() - 1);
    slice_indexes_[Role::desktop].push_back(slice_indexes_[Role::client][session.get_endpoint_id(Role::desktop)]);
  }
}

}  // namespace vuora
