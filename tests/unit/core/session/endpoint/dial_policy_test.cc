#include "core/session/endpoint/common/dial_policy.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

/// An end of a busy fleet that has restarted. It has found a low-ranked gateway, where the other end is not.
class RestartMeetingTest : public testing::Test {
 protected:
  RestartMeetingTest() {
    const auto entries = policy_.get_ranking().get_entries();
    for (const std::size_t rank : {0, 1}) {
      policy_.record_dial(entries[rank], DialPolicy::Payer::needed, now_ - 1min);
      policy_.record_reset(entries[rank].target, now_);
    }
    policy_.set_situation({.purpose = DialPurpose::resume}, now_);
    now_ += 4s;
    policy_.record_dial(entries[4], DialPolicy::Payer::needed, now_);
    policy_.record_answer(now_);
    policy_.record_handshake(true, now_);
    handshake_time_ = now_;
  }

  static EndpointConfig create_config() {
    EndpointConfig config;
    for (GatewayId id = 0; id < 8; ++id) config.gateways.push_back({id, "desktop:" + std::to_string(id), "client"});
    return config;
  }

  void run_overloaded_for(Duration duration) {
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      policy_.set_situation({.purpose = DialPurpose::resume,
                             .answering_count = 1,
                             .overload_start_time = handshake_time_,
                             .lateness = 500ms,
                             .has_connection = true},
                            now_);
    }
  }

  bool permits_dial(std::size_t rank, DialPolicy::Payer payer) {
    return policy_.permits_dial(policy_.get_ranking().get_entries()[rank], payer, now_);
  }

  DialPolicy policy_{create_config(), Role::desktop};
  Timestamp now_{1h};
  Timestamp handshake_time_;
};

TEST_F(RestartMeetingTest, WaitsForTheCounterpartAndDoesNotWalkMeanwhile) {
  run_overloaded_for(2s);
  EXPECT_FALSE(permits_dial(0, DialPolicy::Payer::needed));
  EXPECT_FALSE(permits_dial(5, DialPolicy::Payer::prepaid));
}

TEST_F(RestartMeetingTest, ThenDialsOnlyTheTopRankedGatewayDespiteTheOverload) {
  run_overloaded_for(3s);
  EXPECT_TRUE(permits_dial(0, DialPolicy::Payer::needed));
  EXPECT_FALSE(permits_dial(1, DialPolicy::Payer::needed));
  const auto entries = policy_.get_ranking().get_entries();
  EXPECT_EQ(std::ranges::min_element(entries, {}, &GatewayRanking::Entry::dial_time), entries.begin());
}

}  // namespace
}  // namespace vuora
