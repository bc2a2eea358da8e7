#include "endpoint/address_race.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

class AddressRaceTest : public testing::Test {
 protected:
  std::optional<SocketAddress> poll_address(const ResolvedHost& host, Duration time) {
    return race_.poll_address(host, Timestamp{time});
  }

  SocketAddress ipv4_{.ip_version = IpVersion::v4};
  SocketAddress ipv6_{.ip_version = IpVersion::v6};
  ResolvedHost both_versions_{.addresses = {ipv6_, ipv4_}};
  ResolvedHost first_answer_{.addresses = {ipv4_}, .is_pending = true, .is_preferred_pending = true};
  AddressRace race_;
};

TEST_F(AddressRaceTest, StartsNextAttemptAfterConnectionAttemptDelay) {
  EXPECT_EQ(poll_address(both_versions_, 0ms), ipv6_);
  EXPECT_EQ(poll_address(both_versions_, 249ms), std::nullopt);
  EXPECT_FALSE(race_.is_exhausted(both_versions_));
  EXPECT_EQ(poll_address(both_versions_, 250ms), ipv4_);
  EXPECT_EQ(poll_address(both_versions_, 10s), std::nullopt);
  EXPECT_TRUE(race_.is_exhausted(both_versions_));
}

TEST_F(AddressRaceTest, StartsNextAttemptAtOnceAfterFailure) {
  EXPECT_EQ(poll_address(both_versions_, 0ms), ipv6_);
  race_.record_failure();
  EXPECT_EQ(poll_address(both_versions_, 1ms), ipv4_);
}

TEST_F(AddressRaceTest, WaitsOnlyResolutionDelayForPreferredVersion) {
  EXPECT_EQ(poll_address({.is_pending = true, .is_preferred_pending = true}, 0ms), std::nullopt);
  EXPECT_EQ(poll_address(first_answer_, 100ms), std::nullopt);
  EXPECT_EQ(poll_address(first_answer_, 149ms), std::nullopt);
  EXPECT_EQ(poll_address(first_answer_, 150ms), ipv4_);
  EXPECT_FALSE(race_.is_exhausted(first_answer_));
  EXPECT_EQ(poll_address(both_versions_, 400ms), ipv6_);
}

}  // namespace
}  // namespace vuora
