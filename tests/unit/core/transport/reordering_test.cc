#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

/// Streams 25 Mbps over a link of 100 Mbps, in front of which half of the datagrams take `skew` longer.
/// Returns the final estimate of the capacity.
double measure_estimate_mbps(Duration skew, std::uint64_t seed) {
  constexpr Duration kStep = 100us;
  TestPath path({.capacity = WireRate::from_mbps(100)}, {}, seed);
  std::mt19937_64 random(seed);
  std::deque<WireDatagram> delayed_datagrams;
  path.conditions.intercept_datagram = [&](WireDatagram datagram) {
    if (random() % 2 == 0) {
      delayed_datagrams.push_back(std::move(datagram));
    } else {
      path.forward_datagram(datagram);
    }
  };
  for (Duration time{}; time < 4s; time += kStep) {
    if (time == 200ms) path.activate_path();
    if (time >= 500ms && time % 17ms == 0ms) path.send_frame(53'000);
    path.advance_time(kStep);
    while (!delayed_datagrams.empty() && delayed_datagrams.front().send_time + skew <= path.now) {
      path.forward_datagram(delayed_datagrams.front());
      delayed_datagrams.pop_front();
    }
  }
  return path.sender.get_status().estimate.capacity.to_mbps();
}

TEST(ReorderingTest, MeasuresLinkBehindTwoPaths) {
  for (const Duration skew : {2ms, 5ms, 10ms, 20ms}) {
    for (std::uint64_t seed = 1; seed <= 2; ++seed) {
      SCOPED_TRACE(fmt::format("skew of {} ms, seed {}", skew / 1ms, seed));
      EXPECT_NEAR(measure_estimate_mbps(skew, seed), 100, 12);
    }
  }
}

}  // namespace
}  // namespace vuora
