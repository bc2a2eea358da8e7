#include "core/session/gateway/ingest_hold_meter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "core/session/gateway/test_gateway.h"

namespace vuora {
namespace {

/// Sessions at 60 fps on one gateway, whose desktops' datagrams are delayed from the second second on.
struct DelayedIngest {
  static constexpr int kSessionCount = 32;

  /// Returns when a datagram arrives that a desktop's host sends at `time`.
  std::function<Duration(int host_index, Duration time)> get_arrival_time;
  int host_count = 4;

  /// Returns how long the delays lasted until the gateway was degraded, or nothing if it was not within 4 s.
  [[nodiscard]] std::optional<Duration> measure_detection_time() const {
    TestGateway gateway({});
    const Timestamp start_time = gateway.get_time() + 1s;
    std::multimap<Timestamp, std::pair<SocketAddress, ByteVector>> datagrams;
    gateway.get_stream_address = [&](StreamId stream_id) {
      return SocketAddress{{static_cast<std::uint8_t>(stream_id / 2 % host_count)}};
    };
    gateway.route_ingest_datagram = [&](StreamId stream_id, ByteVector datagram) {
      const SocketAddress source = gateway.get_stream_address(stream_id);
      const Duration time = gateway.get_time() - start_time;
      datagrams.emplace(start_time + (time < 0s ? time : get_arrival_time(source.ip[0], time)),
                        std::pair(source, std::move(datagram)));
    };
    std::vector<TestSession*> sessions(kSessionCount);
    std::ranges::generate(sessions, [&] { return &gateway.add_session(); });
    for (int step = 0; gateway.get_time() < start_time + 4s; ++step) {
      gateway.run_step(520us);
      const Timestamp now = gateway.get_time();
      sessions[step % kSessionCount]->submit_frame(500, now);
      while (!datagrams.empty() && datagrams.begin()->first <= now) {
        auto [source, bytes] = std::move(datagrams.extract(datagrams.begin()).mapped());
        gateway.get_shard().handle_ingest_datagram({.bytes = bytes, .route = {source}, .arrival_time = now}, now);
      }
      if (gateway.get_core().get_health().find_degradation(now) == DegradationCause::ingest_stalls)
        return now - start_time;
    }
    return std::nullopt;
  }
};

/// Returns a network that delivers nothing for the first `duration` of each `period`.
auto create_holds(Duration duration, Duration period) {
  return [=](int /*host_index*/, Duration time) { return std::max(time, time - (time % period) + duration); };
}

TEST(IngestHoldTest, DegradesGatewayWhoseHoldsFillThirtyPercent) {
  for (const Duration duration : {9ms, 30ms, 90ms}) {
    EXPECT_LT(DelayedIngest{create_holds(duration, duration * 10 / 3)}.measure_detection_time().value_or(1h), 2s);
  }
}

TEST(IngestHoldTest, ToleratesHoldsThatPromiseFiveDoesNotPermitAMoveFor) {
  EXPECT_EQ(DelayedIngest{create_holds(30ms, 200ms)}.measure_detection_time(), std::nullopt);
  EXPECT_EQ(DelayedIngest{create_holds(300ms, 1h)}.measure_detection_time(), std::nullopt);
}

TEST(IngestHoldTest, DoesNotBlameGatewayForHoldsOfDesktopsHost) {
  const auto hold_first_host = [](int host_index, Duration time) {
    return host_index == 0 ? create_holds(60ms, 100ms)(host_index, time) : time;
  };
  for (const int host_count : {1, 2})
    EXPECT_EQ((DelayedIngest{hold_first_host, host_count}.measure_detection_time()), std::nullopt);
}

TEST(IngestHoldTest, DoesNotTakeIndependentJitterForHolds) {
  std::mt19937_64 generator(1);
  const auto add_jitter = [&](int /*host_index*/, Duration time) { return time + (generator() % 15'000 * 1us); };
  EXPECT_EQ((DelayedIngest{add_jitter, DelayedIngest::kSessionCount}.measure_detection_time()), std::nullopt);
}

TEST(IngestHoldMeterTest, CountsHoldFromWhenSecondHostWasOverdue) {
  const Timestamp now{1h};
  IngestHoldMeter meter;
  meter.record_datagram({{1}}, 200ms, now);
  meter.record_datagram({{1}}, 150ms, now);
  EXPECT_EQ(meter.compute_held_fraction(now), 0);
  meter.record_datagram({{2}}, 50ms, now);
  meter.record_datagram({{3}}, 100ms, now);
  EXPECT_DOUBLE_EQ(meter.compute_held_fraction(now), 0.05);
  EXPECT_EQ(meter.compute_held_fraction(now + kHealthWindow), 0);
}

}  // namespace
}  // namespace vuora
