#include "platform/io/host_resolver.h"

#include <gmock/gmock.h>

#include <atomic>

#include "platform/io/address.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

class HostResolverTest : public testing::Test {
 protected:
  /// A query with this answer blocks until the test ends.
  static constexpr int kLost = -1;
  static constexpr int kFailure = 0;

  /// Any other answer is the first byte of an address.
  struct FakeDns {
    std::atomic<int> ipv4_answer = 4;
    std::atomic<int> ipv6_answer = 6;
    std::atomic<int> query_count = 0;
    std::atomic<bool> has_test_ended = false;
  };

  void TearDown() override {
    dns_->has_test_ended = true;
    dns_->has_test_ended.notify_all();
  }

  ResolvedHost poll_host(Duration time) { return resolver_.poll_addresses("gateway.test", Timestamp{time}); }

  bool wait_for_answers(Duration time, const std::vector<int>& expected) {
    return wait_until([&] {
      return std::ranges::equal(poll_host(time).addresses, expected, {},
                                [](const auto& address) { return int{address.ip[0]}; });
    });
  }

  bool wait_for_queries(int count) {
    return wait_until([&] { return dns_->query_count == count; });
  }

  std::shared_ptr<FakeDns> dns_ = std::make_shared<FakeDns>();
  HostResolver resolver_{[dns = dns_](const std::string& /*host*/, IpVersion version) -> std::vector<SocketAddress> {
    const int answer = version == IpVersion::v4 ? dns->ipv4_answer : dns->ipv6_answer;
    ++dns->query_count;
    if (answer == kLost) dns->has_test_ended.wait(false);
    if (answer <= kFailure) return {};
    return {{.ip = {static_cast<std::uint8_t>(answer)}, .ip_version = version}};
  }};
};

TEST_F(HostResolverTest, ListsPreferredVersionFirstWithoutRepeatingQueries) {
  EXPECT_TRUE(wait_for_answers(0s, {6, 4}));
  resolver_.set_preferred_version(IpVersion::v4);
  EXPECT_TRUE(wait_for_answers(500ms, {4, 6}));
  EXPECT_EQ(resolver_.poll_addresses("192.0.2.1", {}).addresses.size(), 1U);
  EXPECT_EQ(dns_->query_count, 2);
}

TEST_F(HostResolverTest, RepeatsLostQueryAfter100MsAndStopsWaitingForSilentVersion) {
  dns_->ipv4_answer = dns_->ipv6_answer = kLost;
  EXPECT_TRUE(poll_host(0s).is_pending);
  ASSERT_TRUE(wait_for_queries(2));
  dns_->ipv4_answer = 4;
  EXPECT_TRUE(wait_for_answers(100ms, {4}));
  EXPECT_TRUE(poll_host(100ms).is_preferred_pending);
  EXPECT_FALSE(poll_host(1100ms).is_pending);
}

TEST_F(HostResolverTest, KeepsAddressesUntilAnAnswerReplacesThem) {
  ASSERT_TRUE(wait_for_answers(0s, {6, 4}));
  int query_count = 2;
  for (const auto& [answer, time] : {std::pair(kLost, 1h), std::pair(kFailure, 2h)}) {
    dns_->ipv4_answer = dns_->ipv6_answer = answer;
    EXPECT_FALSE(poll_host(time).is_pending);
    ASSERT_TRUE(wait_for_queries(query_count += 2));
    EXPECT_EQ(poll_host(time).addresses.size(), 2U);
  }
  dns_->ipv4_answer = 5;
  EXPECT_TRUE(wait_for_answers(3h, {6, 5}));
}

TEST_F(HostResolverTest, BoundsThreadsWhileDnsIsSilent) {
  dns_->ipv4_answer = dns_->ipv6_answer = kLost;
  for (Duration time{}; time < 60s; time += 100ms) EXPECT_TRUE(poll_host(time).is_pending);
  EXPECT_TRUE(wait_for_queries(24));
}

}  // namespace
}  // namespace vuora
