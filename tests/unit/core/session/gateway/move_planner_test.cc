#include "core/session/gateway/move_planner.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/gateway_fakes.h"

namespace vuora {
namespace {

/// A gateway whose pacing rate is 19.2 Mbps.
class LoadedGateway {
 public:
  LoadedGateway& add_flows(int count, std::uint32_t weight, double demand_mbps) {
    for (int index = 0; index < count; ++index) {
      EXPECT_TRUE(core_.acquire_session_slot());
      load_.demands.push_back({.rate = WireRate::from_mbps(demand_mbps), .weight = weight});
      load_.deliverable_rate = load_.deliverable_rate + WireRate::from_mbps(demand_mbps);
    }
    core_.get_uplink().set_load(0, load_);
    return *this;
  }

  /// Uses all of the CPU time until `end_time`.
  GatewayCore& exhaust_cpu_time(Timestamp end_time) {
    SharedUplink& uplink = core_.get_uplink();
    uplink.get_cpu_meter().set_quota_utilization(1);
    load_.flows.light_count = load_.demands.size();
    for (Timestamp now; now < end_time; now += kLoadInterval) {
      std::ignore = uplink.exchange_report(0, {.scheduled_time = now}, now);
      uplink.set_load(0, load_);
    }
    return core_;
  }

  [[nodiscard]] bool is_congested(std::uint32_t weight = UINT32_MAX) const {
    return core_.get_availability({}, weight) == Availability::congested;
  }

  /// Returns the request after five seconds in which a session offers 30 Mbps.
  std::optional<MoveRequest> plan_move(std::uint32_t weight, double max_mbps) {
    MovePlanner planner(core_);
    const SessionStatus status{
        .weight = weight, .offered_rate = WireRate::from_mbps(30), .path = {.drain_rate = WireRate::from_mbps(100)}};
    std::optional<MoveRequest> request;
    for (Timestamp now; now < Timestamp{5s}; now += 1s)
      request = planner.plan_move(status, WireRate::from_mbps(max_mbps), now);
    return request;
  }

  /// Returns how many of ten sessions with shares of 2 Mbps may arrive at once.
  std::size_t count_admitted_moves(std::uint32_t weight) {
    const std::size_t initial_count = core_.get_active_session_count();
    const MoveRequest request{MoveCause::overload, WireRate::from_mbps(2), WireRate::from_mbps(2)};
    std::deque<MovePlanner> planners;
    for (int index = 0; index < 10; ++index)
      std::ignore = planners.emplace_back(core_).reserve_slot(request, weight, {});
    return core_.get_active_session_count() - initial_count;
  }

 private:
  FakePolicy policy_;
  FakeLedger ledger_;
  ShardLoad load_;
  GatewayCore core_{{.scheduler = {.uplink_rate = WireRate::from_mbps(20)}}, policy_, ledger_, {}};
};

class EqualWeightTest : public testing::TestWithParam<std::uint32_t> {};

TEST_P(EqualWeightTest, GatewayIsCongestedOnlyUnder4Mbps) {
  EXPECT_FALSE(LoadedGateway().add_flows(4, GetParam(), 100).is_congested());
  EXPECT_TRUE(LoadedGateway().add_flows(5, GetParam(), 100).is_congested());
  EXPECT_FALSE(LoadedGateway().add_flows(15, GetParam(), 1).is_congested());
  EXPECT_TRUE(LoadedGateway().add_flows(18, GetParam(), 1).is_congested());
}

TEST_P(EqualWeightTest, CauseIsOverloadOnlyUnder4Mbps) {
  const auto get_cause = [](int flow_count) {
    const auto request = LoadedGateway().add_flows(flow_count, GetParam(), 100).plan_move(GetParam(), 100);
    return request ? std::optional(request->cause) : std::nullopt;
  };
  EXPECT_EQ(get_cause(4), MoveCause::rebalance);
  EXPECT_EQ(get_cause(5), MoveCause::overload);
}

TEST_P(EqualWeightTest, FullUplinkAdmitsMovesWhileAllKeep4Mbps) {
  EXPECT_EQ(LoadedGateway().add_flows(1, GetParam(), 100).count_admitted_moves(GetParam()), 3);
}

INSTANTIATE_TEST_SUITE_P(Weights, EqualWeightTest, testing::Values(1U, 2U, 10U));

TEST(MovePlannerTest, LackOfCpuTimeRefusesLoginsAndBalancingButNoResume) {
  constexpr Timestamp kNow{3s};
  LoadedGateway gateway;
  GatewayCore& core = gateway.add_flows(50, 1, 0.01).exhaust_cpu_time(kNow);
  EXPECT_EQ(core.get_availability(kNow), Availability::full);
  EXPECT_EQ(core.get_coarse_load(kNow).free_slot_count, 0);
  EXPECT_FALSE(MovePlanner(core).acquire_slot({.cause = MoveCause::session_start}, kNow));
  EXPECT_EQ(gateway.count_admitted_moves(1), 0);
  EXPECT_TRUE(MovePlanner(core).acquire_slot({.cause = MoveCause::desktop_restarted}, kNow));
}

TEST(MovePlannerTest, GatewayThatLacksCpuTimeAsksForOneMoveAtATime) {
  LoadedGateway gateway;
  GatewayCore& core = gateway.add_flows(50, 1, 100).exhaust_cpu_time(Timestamp{3s});
  const SessionStatus status{.offered_rate = WireRate::from_mbps(30), .path = {.drain_rate = WireRate::from_mbps(100)}};
  std::deque<MovePlanner> planners;
  for (int index = 0; index < 50; ++index) planners.emplace_back(core);
  int request_count = 0;
  for (Timestamp now{3s}; now < Timestamp{8s}; now += 1s) {
    for (MovePlanner& planner : planners)
      request_count += planner.plan_move(status, WireRate::from_mbps(100), now) ? 1 : 0;
  }
  EXPECT_EQ(request_count, 2);  // In the fourth and fifth second.
}

TEST(MovePlannerTest, LowestWeightDecidesCongestion) {
  EXPECT_TRUE(LoadedGateway().add_flows(1, 10, 100).is_congested(1));
  EXPECT_TRUE(LoadedGateway().add_flows(1, 10, 100).add_flows(1, 1, 100).is_congested(10));
}

TEST(MovePlannerTest, DestinationCountsOnlyWeightsThatAreInUse) {
  EXPECT_EQ(LoadedGateway().add_flows(1, 3, 100).count_admitted_moves(1), 1);
  EXPECT_EQ(LoadedGateway().add_flows(1, 1, 100).add_flows(1, 10, 1).count_admitted_moves(1), 2);
}

TEST(MovePlannerTest, SessionThatOnlyItsTokenLimitsStays) {
  EXPECT_FALSE(LoadedGateway().add_flows(2, 1, 100).add_flows(1, 1, 4).plan_move(1, 4));
}

TEST(MovePlannerTest, SessionNeedsRoomOnlyForItsTokenLimit) {
  const auto request = LoadedGateway().add_flows(3, 1, 100).add_flows(1, 1, 10).plan_move(1, 10);
  EXPECT_EQ(request.value_or(MoveRequest{}).offered_rate, WireRate::from_mbps(10));
}

}  // namespace
}  // namespace vuora
