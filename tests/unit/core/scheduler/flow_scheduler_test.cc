#include "core/scheduler/flow_scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace vuora {
namespace {

/// Drives one scheduler per shard on a 1 Gbps uplink. The parameter is the shard count.
class FlowSchedulerTest : public testing::TestWithParam<std::size_t> {
 protected:
  struct ModelFlow {
    std::size_t shard_index = 0;
    std::uint32_t weight = 1;
    WireBytes backlog;
    WireBytes sent;
    FlowClass flow_class = FlowClass::normal;
    StartedFrame frame;
    Duration ingest_delay{};
    std::shared_ptr<Account> account;
  };

  static constexpr WireBytes kEndlessBacklog{1'000'000'000'000};

  void SetUp() override {
    for (std::size_t index = 0; index < GetParam(); ++index) schedulers_.emplace_back(uplink_, index);
  }

  FlowId add_flow(std::uint32_t weight, WireBytes backlog = kEndlessBacklog, std::shared_ptr<Account> account = {}) {
    // Most flows are on shard 0, so that equal shard rates would be unfair.
    flows_.push_back({.shard_index = random_() % 2 == 0 ? 0 : random_() % GetParam(),
                      .weight = weight,
                      .backlog = backlog,
                      .account = std::move(account)});
    schedulers_[flows_.back().shard_index].synchronize_uplink(now_, now_);
    update_flow(flows_.size() - 1);
    return flows_.size() - 1;
  }

  void update_flow(FlowId flow_id, FlowActivity activity = FlowActivity::ready) {
    const ModelFlow& flow = flows_[flow_id];
    schedulers_[flow.shard_index].update_flow(flow_id,
                                              {.activity = flow.backlog.count > 0 ? activity : FlowActivity::idle,
                                               .account = flow.account.get(),
                                               .flow_class = flow.flow_class,
                                               .weight = flow.weight,
                                               .backlog = flow.backlog,
                                               .ingest_delay = flow.ingest_delay,
                                               .frame = flow.frame});
  }

  /// Adds an account with one backlogged flow for each of `weights`.
  std::shared_ptr<Account> add_account(const AccountSettings& settings, const std::vector<std::uint32_t>& weights) {
    std::shared_ptr<Account> account = uplink_.get_accounts().find_or_create_account(settings.name, now_);
    account->set_settings(settings, now_);
    for (const std::uint32_t weight : weights) add_flow(weight, kEndlessBacklog, account);
    ShardLoad load;
    for (const ModelFlow& flow : flows_) {
      const WireRate rate = uplink_.get_pacing_rate();
      load.demands.push_back({.rate = rate, .weight = flow.weight, .offered_rate = rate, .account = flow.account});
    }
    for (std::size_t index = 0; index < GetParam(); ++index) uplink_.set_load(0, load);
    return account;
  }

  void expect_rates(const std::vector<double>& expected_mbps) {
    run_for(200ms);
    run_for(1s);
    for (std::size_t index = 0; index < expected_mbps.size(); ++index) {
      EXPECT_NEAR((flows_[index].sent / Duration{1s}).to_mbps(), expected_mbps[index], expected_mbps[index] * 0.03)
          << "flow " << index;
    }
  }

  void run_for(Duration duration) {
    for (ModelFlow& flow : flows_) flow.sent = {};
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 25us) {
      FlowScheduler& scheduler = schedulers_[random_() % GetParam()];
      scheduler.synchronize_uplink(now_, now_);
      std::vector<FlowId> served_flow_ids;
      while (const std::optional<Turn> turn = scheduler.take_turn()) {
        ModelFlow& flow = flows_[turn->flow_id];
        const WireBytes size = std::min(flow.backlog, uplink_.get_max_turn_size());
        flow.backlog -= size;
        flow.sent += size;
        scheduler.charge_turn(*turn, size, flow.backlog.count > 0);
        served_flow_ids.push_back(turn->flow_id);
      }
      for (const FlowId flow_id : served_flow_ids) update_flow(flow_id);
      scheduler.synchronize_uplink(now_, now_);
    }
  }

  Timestamp now_{1s};
  SharedUplink uplink_{{.uplink_rate = WireRate::from_mbps(1'000)}, GetParam(), now_};
  std::mt19937 random_{11};
  std::deque<FlowScheduler> schedulers_;
  std::vector<ModelFlow> flows_;
};

TEST_P(FlowSchedulerTest, SplitsPacingRateByWeightInEverySecond) {
  std::uint32_t total_weight = 0;
  for (const std::uint32_t weight : {1, 1, 1, 1, 2, 3, 3, 6, 20}) {
    add_flow(weight);
    total_weight += weight;
  }
  for (int second = 0; second < 3; ++second) {
    run_for(1s);
    for (const ModelFlow& flow : flows_) {
      const double expected_mbps = 960.0 * flow.weight / total_weight;
      EXPECT_NEAR((flow.sent / Duration{1s}).to_mbps(), expected_mbps, expected_mbps * 0.02);
    }
  }
}

TEST_P(FlowSchedulerTest, AccountSharesAsOneFlowAndDividesByItsFlowsWeights) {
  add_flow(1);
  add_account({"small", 1}, {1});
  add_account({"large", 2}, {1, 1, 1, 1, 2, 6});
  expect_rates({240, 240, 40, 40, 40, 40, 80, 240});
}

TEST_P(FlowSchedulerTest, CappedAccountLeavesTheRestAndFollowsItsSettings) {
  add_flow(1);
  add_account({"capped", 9, WireRate::from_mbps(120)}, {1, 1, 2});
  expect_rates({840, 30, 30, 60});
  add_account({"capped", 3}, {});
  expect_rates({240, 180, 180, 360});
}

TEST_P(FlowSchedulerTest, FlowsJoinAndLeaveAnAccountWhileBacklogged) {
  for (int index = 0; index < 3; ++index) add_flow(1);
  for (const bool is_configured : {true, false, true}) {
    for (const FlowId flow_id : {1, 2}) {
      flows_[flow_id].account = is_configured ? add_account({"acme"}, {}) : nullptr;
      update_flow(flow_id);
    }
    expect_rates(is_configured ? std::vector<double>{480, 240, 240} : std::vector<double>{320, 320, 320});
  }
}

TEST_P(FlowSchedulerTest, SmallFrameOvertakesTheBacklogOfItsOwnCappedAccount) {
  for (int index = 0; index < 20; ++index) add_flow(1);
  const std::shared_ptr<Account> account = add_account({"acme", 9, WireRate::from_mbps(100)}, {1, 1, 1, 1});
  for (int trial = 0; trial < 50; ++trial) {
    run_for(7ms);
    const FlowId light_flow_id = add_flow(1, WireBytes{10'000}, account);
    run_for(700us);
    ASSERT_EQ(flows_[light_flow_id].backlog.count, 0);
  }
}

TEST_P(FlowSchedulerTest, DebtSplitWithStaleDemandsStarvesNoLightFlow) {
  const WireRate offered_rate = WireRate::from_mbps(200);
  uplink_.set_load(0, {.demands = std::vector<FlowDemand>(10, {.rate = offered_rate, .offered_rate = offered_rate})});
  for (int index = 0; index < 13; ++index) flows_[add_flow(1)].flow_class = FlowClass::overloaded;
  run_for(100ms);
  now_ += 40ms;
  run_for(50ms);
  const FlowId light_flow_id = add_flow(1, WireBytes{100'000});
  run_for(40ms);
  EXPECT_EQ(flows_[light_flow_id].backlog.count, 0);
}

TEST_P(FlowSchedulerTest, SmallFrameOvertakesBackloggedFlows) {
  for (int index = 0; index < 50; ++index) add_flow(1);
  for (int trial = 0; trial < 50; ++trial) {
    run_for(7ms);
    const FlowId light_flow_id = add_flow(1, WireBytes{10'000});
    run_for(700us);
    ASSERT_EQ(flows_[light_flow_id].backlog.count, 0);
  }
}

TEST_P(FlowSchedulerTest, OverloadedFlowMakesUpBriefHoldByItsPath) {
  const FlowId held_flow_id = add_flow(1);
  const FlowId other_flow_id = add_flow(1);
  flows_[held_flow_id].flow_class = FlowClass::overloaded;
  run_for(10ms);
  WireBytes deficit;
  for (int hold_index = 0; hold_index < 50; ++hold_index) {
    for (const auto& [activity, duration] : {std::pair{FlowActivity::blocked, 1ms}, {FlowActivity::ready, 5ms}}) {
      update_flow(held_flow_id, activity);
      run_for(duration);
      deficit += flows_[other_flow_id].sent - flows_[held_flow_id].sent;
    }
  }
  EXPECT_LT(deficit.count, 200'000);
}

TEST_P(FlowSchedulerTest, FlowHeldByItsPathEarnsNoLastingCredit) {
  const FlowId held_flow_id = add_flow(1);
  const FlowId other_flow_id = add_flow(1);
  update_flow(held_flow_id, FlowActivity::blocked);
  run_for(1s);
  EXPECT_EQ(flows_[held_flow_id].sent.count, 0);
  update_flow(held_flow_id);
  run_for(100ms);
  EXPECT_NEAR(flows_[held_flow_id].sent.count, flows_[other_flow_id].sent.count, 100'000);
}

TEST_P(FlowSchedulerTest, UrgentTrafficGoesFirstWhileBalanceIsSpent) {
  const FlowId flow_id = add_flow(1);
  run_for(100ms);
  FlowScheduler& scheduler = schedulers_[flows_[flow_id].shard_index];
  scheduler.update_flow(flow_id, {.activity = FlowActivity::ready, .has_urgent_traffic = true});
  EXPECT_EQ(scheduler.take_turn().value_or(Turn{}).service_class, ServiceClass::urgent);
}

TEST_P(FlowSchedulerTest, KeepsDebtWhileSocketsAreReadAfterStall) {
  const Timestamp scheduled_time = now_;
  now_ += 40ms;
  schedulers_[0].synchronize_uplink(scheduled_time, now_);
  run_for(1ms);
  add_flow(1);
  run_for(1ms);
  EXPECT_NEAR(to_milliseconds(uplink_.get_status().debt / uplink_.get_pacing_rate()), 40, 2);
}

TEST_P(FlowSchedulerTest, RejectedFrameLeavesCreditForTheNextFrame) {
  for (int index = 0; index < 10; ++index) add_flow(1);
  flows_[0].frame = {WireBytes{10'000'000}, now_ + 230ms, WireRate::from_mbps(96)};
  run_for(50ms);
  EXPECT_NEAR(flows_[1].sent.count - flows_[0].sent.count, 72'000, 32'000);
  const WireBytes deficit = flows_[1].sent - flows_[0].sent;
  flows_[0].frame = {};
  run_for(50ms);
  EXPECT_NEAR(flows_[0].sent.count - flows_[1].sent.count, deficit.count, 32'000);
}

TEST_P(FlowSchedulerTest, StreamOfSmallFramesGetsOnlyItsShare) {
  for (int index = 0; index < 9; ++index) add_flow(1);
  const FlowId flow_id = add_flow(1, {});
  WireBytes sent;
  for (int step = 0; step < 5'000; ++step) {
    flows_[flow_id].backlog = {10'000};
    update_flow(flow_id);
    run_for(200us);
    sent += flows_[flow_id].sent;
  }
  EXPECT_LT((sent / Duration{1s}).to_mbps(), 96 * 1.02);
  EXPECT_GT((sent / Duration{1s}).to_mbps(), 96 * 0.95);
}

TEST_P(FlowSchedulerTest, FrameThatWasReadLateEarnsBoundedCredit) {
  for (int index = 0; index < 50; ++index) add_flow(1);
  const FlowId late_flow_id = add_flow(1, {});
  run_for(500ms);
  flows_[late_flow_id].backlog = {1'000'000'000};
  flows_[late_flow_id].ingest_delay = 50ms;
  update_flow(late_flow_id);
  run_for(200ms);
  WireBytes other_size;
  for (const ModelFlow& flow : std::span(flows_).first(50)) other_size += flow.sent;
  // The credit is two quanta, and the new flow's first turn comes early.
  const WireBytes surplus = flows_[late_flow_id].sent - other_size / 50;
  EXPECT_GE(surplus.count, 80'000);
  EXPECT_LE(surplus.count, 140'000);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, FlowSchedulerTest, testing::Values(1, 2, 4));

}  // namespace
}  // namespace vuora
