#include "core/session/gateway/health_monitor.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

namespace vuora {
namespace {

/// Three clients that probe while the monitor asks for it.
class MonitoredClients {
 public:
  explicit MonitoredClients(std::uint64_t seed) : generator_(seed) { monitor_.add_session_count(true, kClientCount); }

  /// Returns whether the gateway was degraded at any time.
  bool run_for(Duration duration, double loss, double reference_loss) {
    bool was_degraded = false;
    for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += kSampleInterval / kClientCount) {
      HealthSample sample;
      sample.path.datagrams[PathDirection::downstream] = draw_deliveries(30, loss);
      if (monitor_.get_comparison_state().is_running) {
        sample.path.comparison[PathDirection::downstream] = {draw_deliveries(44, loss),
                                                             draw_deliveries(44, reference_loss)};
        probing_duration_ += kSampleInterval / kClientCount;
      }
      monitor_.add_sample(sample, 0, now_);
      was_degraded = was_degraded || monitor_.is_degraded(now_);
    }
    return was_degraded;
  }

  [[nodiscard]] std::optional<DegradationCause> find_degradation() const { return monitor_.find_degradation(now_); }
  [[nodiscard]] Duration get_probing_duration() const { return probing_duration_; }

 private:
  static constexpr int kClientCount = 3;
  static constexpr Duration kSampleInterval = 200ms;

  DeliveryCounts draw_deliveries(std::uint32_t count, double loss) {
    return {count, std::binomial_distribution<std::uint32_t>(count, 1 - loss)(generator_)};
  }

  std::mt19937_64 generator_;
  HealthMonitor monitor_;
  Timestamp now_;
  Duration probing_duration_{};
};

TEST(HealthMonitorTest, FindsUplinkLossAndItsEnd) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    MonitoredClients clients(seed);
    EXPECT_FALSE(clients.run_for(5s, 0.01, 0.01)) << seed;
    EXPECT_TRUE(clients.run_for(2500ms, 0.11, 0.01)) << seed;
    clients.run_for(30s, 0.11, 0.01);
    EXPECT_EQ(clients.find_degradation(), DegradationCause::uplink_loss) << seed;
    clients.run_for(kRecoveryDelay + 1s, 0.01, 0.01);
    EXPECT_EQ(clients.find_degradation(), std::nullopt) << seed;
  }
}

TEST(HealthMonitorTest, AttributesEqualLossToClientsAndRarelyProbesThem) {
  for (const double loss : {0.02, 0.05, 0.1, 0.3, 0.6}) {
    MonitoredClients clients(1);
    EXPECT_FALSE(clients.run_for(1h, loss, loss)) << loss;
    EXPECT_LT(clients.get_probing_duration(), 8min) << loss;
  }
}

TEST(HealthMonitorTest, SeparatesOwnStallsFromThoseOfStreams) {
  const auto find_cause = [](double stall_ratio, double process_stall_fraction, bool is_repeated = true) {
    HealthMonitor monitor;
    monitor.add_sample({.stream = {20, stall_ratio, true, 300ms}}, process_stall_fraction, {});
    monitor.add_sample({.stream = {20, stall_ratio, is_repeated, 300ms}}, process_stall_fraction, Timestamp{1s});
    return monitor.find_degradation(Timestamp{1s});
  };
  EXPECT_EQ(find_cause(5, 0, false), std::nullopt);
  EXPECT_EQ(find_cause(0, 0.15), std::nullopt);
  EXPECT_EQ(find_cause(5, 0.3), DegradationCause::process_stalls);
  EXPECT_EQ(find_cause(5, 0), DegradationCause::ingest_stalls);
}

TEST(HealthMonitorTest, FindsLastingSegmentLossButNotOneCut) {
  const auto find_cause = [](double loss, Duration duration) {
    HealthMonitor monitor;
    for (Timestamp now; now < Timestamp{2s}; now += 20ms)
      monitor.add_sample({.segments = {{{now < Timestamp{duration} ? 3 * loss : 0, 3}}}}, 0, now);
    return monitor.find_degradation(Timestamp{2s});
  };
  EXPECT_EQ(find_cause(0.1, 1200ms), DegradationCause::ingest_stalls);
  EXPECT_EQ(find_cause(0.02, 2s), std::nullopt);
  EXPECT_EQ(find_cause(1, 700ms), std::nullopt);
}

TEST(HealthMonitorTest, IgnoresFalseReportsOfOneSessionInHundred) {
  HealthMonitor monitor;
  for (int index = 0; index < 10'000; ++index) {
    const StreamSample stream =
        index % 100 == 99 ? StreamSample{1'000'000, 1e9, true, 1h} : StreamSample{12, 0, true, 200ms};
    PathLossSample path;
    path.datagrams[PathDirection::downstream] =
        index % 100 == 99 ? DeliveryCounts{1'000'000, 0} : DeliveryCounts{12, 12};
    path.comparison[PathDirection::downstream] = {path.datagrams[PathDirection::downstream], {12, 12}};
    const Timestamp now{index * 2ms};
    monitor.add_sample({path, stream}, 0, now);
    ASSERT_FALSE(monitor.is_degraded(now));
  }
}

/// Returns the verdict after 5 s, in which the first `bad_count` of four sessions report `bad_sample`.
std::optional<DegradationCause> judge_four_sessions(const HealthSample& good_sample, const HealthSample& bad_sample,
                                                    SampleSourceId bad_count) {
  HealthMonitor monitor;
  monitor.add_session_count(true, 4);
  for (int index = 0; index < 500; ++index) {
    const auto source_id = static_cast<SampleSourceId>(index % 4);
    HealthSample sample = source_id < bad_count ? bad_sample : good_sample;
    sample.source_id = source_id;
    monitor.add_sample(sample, 0, Timestamp{index * 10ms});
  }
  return monitor.find_degradation(Timestamp{5s});
}

TEST(HealthMonitorTest, AttributesOneStreamsLossToItsDesktop) {
  const HealthSample good_sample{.stream = {2, 0, false, 40ms}, .segments = {{{0, 2}, {0, 2}}}};
  const HealthSample bad_sample{.stream = {2, 8, true, 40ms}, .segments = {{{2, 20}, {1, 20}}}};
  EXPECT_EQ(judge_four_sessions(good_sample, bad_sample, 1), std::nullopt);
  EXPECT_EQ(judge_four_sessions(good_sample, bad_sample, 4), DegradationCause::ingest_stalls);
}

TEST(HealthMonitorTest, KnownBugTwoLossyDesktopsAmongFourDegradeTheirGateway) {
  const HealthSample good_sample{.stream = {2, 0, false, 40ms}, .segments = {{{0, 2}, {0, 2}}}};
  const HealthSample bad_sample{.stream = {2, 8, true, 40ms}, .segments = {{{2, 20}, {1, 20}}}};
  const bool is_degraded = judge_four_sessions(good_sample, bad_sample, 2).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_degraded), "is_degraded");
}

TEST(HealthMonitorTest, AttributesOneClientsExcessLossToItsLink) {
  const auto create_sample = [](std::uint32_t received_count) {
    HealthSample sample;
    sample.path.datagrams[PathDirection::downstream] = {10, received_count};
    sample.path.comparison[PathDirection::downstream] = {{10, received_count}, {10, 10}};
    return sample;
  };
  EXPECT_EQ(judge_four_sessions(create_sample(10), create_sample(5), 1), std::nullopt);
  EXPECT_EQ(judge_four_sessions(create_sample(10), create_sample(9), 4), DegradationCause::uplink_loss);
}

/// Clients that reach no second gateway report no comparison, so their own links' loss cannot be subtracted.
TEST(HealthMonitorTest, KnownBugClientsOwnLossCountsAsUplinkLossWithoutSecondGateway) {
  HealthMonitor monitor;
  monitor.add_session_count(true, 4);
  for (int index = 0; index < 300; ++index) {
    HealthSample sample{.source_id = static_cast<SampleSourceId>(index % 4)};
    sample.path.datagrams[PathDirection::downstream] = {25, 23};
    monitor.add_sample(sample, 0, Timestamp{index * 10ms});
  }
  const double uplink_loss = monitor.estimate_uplink_loss(0.08, Timestamp{3s});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(uplink_loss, 0.01), "uplink_loss");
}

TEST(HealthMonitorTest, IgnoresShortOverflowOfItsOnlyClientsQueue) {
  HealthMonitor monitor;
  monitor.add_session_count(true, 1);
  for (Timestamp now; now < Timestamp{4s}; now += 40ms) {
    const DeliveryCounts counts{10, now < Timestamp{800ms} ? 4U : 10U};
    HealthSample sample{.path = {.may_be_congested = true, .overloads_link = now < Timestamp{1s}}};
    sample.path.datagrams[PathDirection::downstream] = counts;
    sample.path.comparison[PathDirection::downstream] = {counts, {10, 10}};
    monitor.add_sample(sample, 0, now);
    ASSERT_FALSE(monitor.is_degraded(now));
  }
}

TEST(HealthMonitorTest, ReportsOneLossyStreamOnlyToItsOwnDesktop) {
  HealthMonitor monitor;
  for (int index = 0; index < 200; ++index) {
    const auto source_id = static_cast<SampleSourceId>(index % 2);
    monitor.add_sample(
        {.stream = {2, 0, false, 40ms}, .segments = {{{source_id == 0 ? 1.0 : 0.0, 10}}}, .source_id = source_id}, 0,
        Timestamp{index * 20ms});
  }
  EXPECT_TRUE(monitor.has_stalling_streams(0) && monitor.is_stream_lossy(0));
  EXPECT_FALSE(monitor.has_stalling_streams(1) || monitor.is_stream_lossy(1));
}

/// Known failure: without a second stream, the desktop's loss and the gateway's give the same samples.
TEST(HealthMonitorTest, DoesNotBlameItselfForTheLossOfItsOnlyDesktop) {
  HealthMonitor monitor;
  for (Timestamp now; now < Timestamp{3s}; now += 40ms) monitor.add_sample({.segments = {{{1, 10}}}}, 0, now);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(monitor.is_degraded(Timestamp{3s})), "is_degraded");
}

}  // namespace
}  // namespace vuora
