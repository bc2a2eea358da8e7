#include "lab/link/network.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <map>

#include "lab/records/table_writer.h"
#include "support/inline_scenario.h"

namespace vuora {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::Pointwise;

constexpr Timestamp kStartTime{1h};
/// 1,000 wire bytes, which take 1 ms at 8 Mbps.
constexpr std::uint32_t kDatagramSize = 934;

auto match_times_ms(const std::vector<double>& expected) { return Pointwise(DoubleNear(0.01), expected); }

class NetworkTest : public testing::Test {
 protected:
  void load_settings(std::string_view link_keys, std::string_view top_level_keys = "") {
    scenario_ = parse_scenario(fmt::format(
        "duration_s = 100\n{}\n[[groups]]\nname = 'a'\nsession_count = 2\ntrace = 'traces/idle.csv'\nlink = {{{}}}",
        top_level_keys, link_keys));
  }

  Network& get_network() {
    if (!network_) {
      network_ = create_network(scenario_, {directory_.get_path(), "test", kStartTime,
                                            create_uplink_queues(scenario_, kStartTime), max_chunk_duration_});
    }
    return *network_;
  }

  void send_burst(Duration time, std::size_t datagram_count = 1, PacketHeader header = {}) {
    header.segment_size = kDatagramSize;
    get_network().send_packet(header, ByteVector(datagram_count * kDatagramSize), kStartTime + time);
  }

  /// Sends one datagram each millisecond, with its index as its flow id.
  void send_sequence(std::uint64_t datagram_count) {
    for (std::uint64_t index = 0; index < datagram_count; ++index) send_burst(index * 1ms, 1, {.flow_id = index});
  }

  void send_stream_bytes(Duration time, PacketHeader header = {}) {
    header.kind = PacketKind::stream_data;
    get_network().send_packet(header, ByteVector(910), kStartTime + time);  // 1,000 wire bytes.
  }

  /// Delivers every packet, and returns the due times in milliseconds.
  std::vector<double> deliver_all() {
    std::vector<double> times;
    for (Timestamp now; (now = get_network().get_next_due_time()) != kNever;) {
      get_network().deliver_packets(now - 1ns, [](const PacketHeader&, ByteView) { FAIL() << "delivered early"; });
      get_network().deliver_packets(now, [&](const PacketHeader& header, ByteView) {
        times.push_back(to_milliseconds(now - kStartTime));
        headers_.push_back(header);
      });
    }
    return times;
  }

  [[nodiscard]] std::map<RelayDropCause, std::uint32_t> count_drops() const {
    std::map<RelayDropCause, std::uint32_t> counts;
    for (const auto& row : read_table<RelayDropRow>(directory_.get_path())) counts[row.cause] += row.datagram_count;
    return counts;
  }

  TemporaryDirectory directory_;
  Scenario scenario_;
  Duration max_chunk_duration_{};
  std::unique_ptr<Network> network_;
  std::vector<PacketHeader> headers_;
};

TEST_F(NetworkTest, SpacesBurstAtCapacityAndDropsItsTail) {
  load_settings("capacity_mbps = 8, queue_ms = 3");
  send_burst(5ms, 5);

  EXPECT_THAT(deliver_all(), match_times_ms({16, 17, 18}));
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::link_queue, 2)));
  EXPECT_THAT(read_table<WireRow>(directory_.get_path()), ElementsAre(testing::FieldsAre(0, 0, 5ms, 5, 5'000)));
}

TEST_F(NetworkTest, DeliversChunkWhenItsLastDatagramIsDue) {
  load_settings("capacity_mbps = 20");
  max_chunk_duration_ = 1ms;
  send_burst(0ms, 7);
  EXPECT_THAT(deliver_all(), match_times_ms({11.2, 12.4, 12.8}));
}

TEST_F(NetworkTest, JoinsOnlyDueChunksForLateCaller) {
  load_settings("capacity_mbps = 8");
  send_burst(0ms, 5);
  std::vector<std::size_t> sizes;
  get_network().deliver_packets(kStartTime + 13'500us,
                                [&](const PacketHeader&, ByteView bytes) { sizes.push_back(bytes.size()); });
  EXPECT_THAT(sizes, ElementsAre(3 * kDatagramSize));
  EXPECT_THAT(deliver_all(), match_times_ms({14, 15}));
}

TEST_F(NetworkTest, SharesUplinkQueueBetweenLinks) {
  load_settings("capacity_mbps = 8000", "cluster = {uplink_mbps = 16, uplink_queue_ms = 1.2}");
  send_burst(0ms, 2);
  send_burst(0ms, 3, {.session_id = 1});

  EXPECT_THAT(deliver_all(), match_times_ms({10.5, 11, 11.5}));
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::uplink_queue, 2)));
}

TEST(UplinkQueueTest, LateReportUsesLinkTimeThatWasIdle) {
  UplinkQueue queue(WireRate::from_mbps(8), 5ms);
  queue.admit_burst({1'000}, {1'000}, kStartTime + 1ms);
  queue.admit_burst({1'000}, {1'000}, kStartTime + 50ms);

  const auto admission = queue.admit_burst({2'000}, {1'000}, kStartTime);
  EXPECT_EQ(admission.size.count, 2'000);
  EXPECT_EQ(admission.finish_time, kStartTime + 3ms);
  EXPECT_EQ(queue.admit_stream_bytes({1'000}, kStartTime + 50ms), kStartTime + 52ms);
}

TEST_F(NetworkTest, PolicerDropsBeyondItsBucketAndNeverQueues) {
  load_settings("capacity_mbps = 8000, policer_mbps = 8, policer_burst_kb = 3");
  send_burst(0ms, 5);
  send_burst(2ms, 5);
  send_burst(1s, 5);
  EXPECT_THAT(deliver_all(), match_times_ms({10, 10, 10, 12, 12, 1'010, 1'010, 1'010}));
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::policer, 7)));
}

TEST_F(NetworkTest, PolicerLimitsStreamToItsRate) {
  load_settings("capacity_mbps = 8000, policer_mbps = 8, policer_burst_kb = 2");
  for (int index = 0; index < 4; ++index) send_stream_bytes(0ms);
  const std::vector<double> times = deliver_all();
  EXPECT_THAT(times, match_times_ms({10, 10, 11, 12}));
}

TEST_F(NetworkTest, ShaperPassesUnusedCapacityAtOnce) {
  load_settings("capacity_mbps = 8, shaper_burst_kb = 2.5");
  send_burst(0ms, 4);
  send_burst(2'500us, 2);
  send_burst(1s, 3);
  EXPECT_THAT(deliver_all(), match_times_ms({10, 10, 10.5, 11.5, 12.5, 13.5, 1'010, 1'010, 1'010.5}));
}

TEST_F(NetworkTest, ShaperPassesNothingDuringHold) {
  load_settings("capacity_mbps = 8, shaper_burst_kb = 64, hold_ms = 100, hold_interval_ms = 1000");
  send_burst(1'010ms);
  EXPECT_THAT(deliver_all(), match_times_ms({1'110}));
}

TEST_F(NetworkTest, SlowerUplinkKeepsItsQueueSizeAndRecovers) {
  load_settings("capacity_mbps = 8000", R"(cluster = {uplink_mbps = 16, uplink_queue_ms = 1.2}
events = [{at_s = 1, action = 'set_uplink', gateway = 0, capacity_mbps = 2},
          {at_s = 1.008, action = 'set_uplink', gateway = 0, capacity_mbps = 16}])");
  send_burst(1s, 5);
  EXPECT_THAT(deliver_all(), match_times_ms({1'014, 1'018, 1'018.5}));
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::uplink_queue, 2)));
}

TEST_F(NetworkTest, UplinkLossAffectsOnlyWhatItsGatewaySends) {
  load_settings("", R"(cluster = {gateway_count = 2}
events = [{at_s = 10, action = 'set_uplink', gateway = 0, loss_percent = 20}])");
  for (Duration time{}; time < 20s; time += 1ms) {
    send_burst(time);
    send_burst(time, 1, {.gateway = 1});
    send_burst(time, 1, {.direction = Direction::to_gateway});
  }
  const std::size_t lost_count = 60'000 - deliver_all().size();
  EXPECT_NEAR(static_cast<double>(lost_count), 2'000, 150);
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::uplink_loss, lost_count)));
}

TEST_F(NetworkTest, OfficeSharesDownstreamButNotUpstream) {
  load_settings("capacity_mbps = 8, upstream_mbps = 2, sessions_per_link = 2");
  for (const SessionId session_id : {0, 1}) {
    send_burst(0ms, 1, {.session_id = session_id});
    send_burst(0ms, 1, {.direction = Direction::to_gateway, .session_id = session_id});
  }
  EXPECT_THAT(deliver_all(), match_times_ms({11, 12, 14, 14}));
}

TEST_F(NetworkTest, NewCapacityAppliesToQueuedDatagrams) {
  load_settings("capacity_mbps = 8", "events = [{at_s = 1, action = 'set_link', group = 'a', capacity_mbps = 2}]");
  send_burst(998'500us, 3);
  EXPECT_THAT(deliver_all(), match_times_ms({1'009.5, 1'012, 1'016}));
}

TEST_F(NetworkTest, CapacityTraceLoopsThroughOutages) {
  load_settings("");
  scenario_.groups[0].link.capacity_trace =
      std::make_shared<CapacityTrace>(CapacityTrace{{{0ms, WireRate::from_mbps(8)}, {100ms, {}}}, 200ms});
  send_burst(298'500us, 2);
  EXPECT_THAT(deliver_all(), match_times_ms({309.5, 410.5}));
}

TEST_F(NetworkTest, HoldDelaysWithoutLoss) {
  load_settings("capacity_mbps = 8, hold_ms = 100, hold_interval_ms = 1000");
  for (const Duration time : {10ms, 1'010ms, 1'050ms, 1'500ms, 2'099ms}) send_burst(time);
  EXPECT_THAT(deliver_all(), match_times_ms({21, 1'111, 1'112, 1'511, 2'111}));
}

TEST_F(NetworkTest, MtuCountsIpAndUdpHeaders) {
  load_settings("mtu = 1280");
  for (const std::size_t size : {1'252, 1'253}) get_network().send_packet({}, ByteVector(size), kStartTime);
  EXPECT_EQ(deliver_all().size(), 1);
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::mtu, 1)));
}

TEST_F(NetworkTest, BlockedUdpLeavesStreamsOpen) {
  load_settings("capacity_mbps = 8, block_udp = true");
  send_burst(0ms);
  send_burst(0ms, 1, {.direction = Direction::to_gateway});
  send_stream_bytes(0ms);
  EXPECT_THAT(deliver_all(), match_times_ms({11}));
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::udp_blocked, 1)));
}

TEST_F(NetworkTest, LossHasConfiguredRateAndBurstLength) {
  load_settings("loss_percent = 5, loss_burst_length = 3");
  send_sequence(100'000);
  const std::size_t lost_count = 100'000 - deliver_all().size();
  double burst_count = 0;
  for (std::size_t index = 1; index < headers_.size(); ++index) {
    if (headers_[index].flow_id != headers_[index - 1].flow_id + 1) ++burst_count;
  }
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::random_loss, lost_count)));
  EXPECT_NEAR(static_cast<double>(lost_count), 5'000, 500);
  EXPECT_NEAR(static_cast<double>(lost_count) / burst_count, 3, 0.25);
}

TEST_F(NetworkTest, JitterKeepsOrderAndDependsOnlyOnSeed) {
  const auto run_with_seed = [&](int seed) {
    network_.reset();
    headers_.clear();
    load_settings("jitter_ms = 5", fmt::format("seed = {}", seed));
    send_sequence(100);
    return deliver_all();
  };
  const std::vector<double> times = run_with_seed(1);
  EXPECT_TRUE(std::ranges::is_sorted(headers_, {}, &PacketHeader::flow_id));
  EXPECT_EQ(run_with_seed(1), times);
  EXPECT_NE(run_with_seed(2), times);
}

TEST_F(NetworkTest, ReordersAndDuplicatesWithoutLoss) {
  load_settings("reorder_percent = 10, duplicate_percent = 5");
  send_sequence(10'000);
  const std::vector<double> times = deliver_all();
  double held_count = 0;
  for (std::size_t index = 0; index < times.size(); ++index) {
    if (times[index] > static_cast<double>(headers_[index].flow_id + 15)) ++held_count;
  }
  EXPECT_NEAR(static_cast<double>(times.size()), 10'500, 100);
  EXPECT_NEAR(held_count, 1'050, 150);
  EXPECT_THAT(count_drops(), IsEmpty());
}

TEST_F(NetworkTest, CrossTrafficKeepsStandingQueue) {
  load_settings("capacity_mbps = 50, queue_ms = 50, cross_traffic_flows = 1");
  send_sequence(10'000);
  const std::vector<double> times = deliver_all();
  std::vector<double> queue_delays_ms;
  for (std::size_t index = 3'000; index < times.size(); ++index) {
    queue_delays_ms.push_back(times[index] - static_cast<double>(headers_[index].flow_id + 10));
  }
  EXPECT_GT(std::ranges::min(queue_delays_ms), 10);
  EXPECT_NEAR(std::ranges::max(queue_delays_ms), 50, 1);
  EXPECT_GT(times.size(), 9'800);  // The download backs off when the queue overflows.
}

TEST_F(NetworkTest, RebindDropsDatagramsToOldPort) {
  load_settings("", "events = [{at_s = 1, action = 'rebind', group = 'a'}]");
  send_burst(2s, 3);
  send_burst(2s, 1, {.direction = Direction::to_gateway});
  send_burst(3s, 1, {.rebind_count = 1});

  ASSERT_EQ(deliver_all().size(), 2);
  EXPECT_EQ(headers_[0].rebind_count, 1);
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::stale_address, 3)));
}

TEST_F(NetworkTest, PartitionAffectsOnlyItsSideAndDirection) {
  load_settings("capacity_mbps = 8, upstream_mbps = 8",
                "events = [{at_s = 1, action = 'partition', gateway = 0, side = 'clients', direction = 'out', "
                "duration_s = 1}]");
  send_burst(1s);
  send_stream_bytes(1s);  // Retransmitted at 1.2 s, 1.6 s and 2.4 s.
  send_stream_bytes(1s, {.peer_role = Role::desktop, .flow_id = 1});
  send_burst(1s, 1, {.direction = Direction::to_gateway});
  send_burst(2s);

  EXPECT_THAT(deliver_all(), match_times_ms({1'000, 1'011, 2'011, 2'410}));
  EXPECT_THAT(count_drops(), ElementsAre(Pair(RelayDropCause::partition, 1)));
  EXPECT_EQ(read_table<WireRow>(directory_.get_path()).size(), 2);
}

TEST_F(NetworkTest, SilentKillHidesConnectionClose) {
  load_settings("", "events = [{at_s = 1, action = 'kill_gateway', gateway = 0, silent = true}]");
  for (const Role role : kEnumValues<Role>) {
    const auto flow_id = static_cast<std::uint64_t>(role);
    get_network().send_packet({.kind = PacketKind::stream_close, .peer_role = role, .flow_id = flow_id}, {},
                              kStartTime + 1s);
  }
  EXPECT_THAT(deliver_all(), IsEmpty());
}

TEST_F(NetworkTest, StreamSharesCapacityWithDatagrams) {
  load_settings("capacity_mbps = 8");
  send_stream_bytes(0ms);
  send_burst(0ms);
  EXPECT_THAT(deliver_all(), match_times_ms({11, 12}));
}

TEST_F(NetworkTest, LossyStreamFillsItsWindowAndArrivesInOrder) {
  load_settings("capacity_mbps = 8, queue_ms = 90, loss_percent = 20");
  const PacketHeader header{.kind = PacketKind::stream_data};
  ByteVector expected_indexes;
  while (!get_network().is_stream_full(header)) {
    expected_indexes.push_back(expected_indexes.size());
    get_network().send_packet(header, ByteVector(1'000, expected_indexes.back()), kStartTime);
  }
  ByteVector indexes;
  get_network().deliver_packets(kStartTime + 1h,
                                [&](const PacketHeader&, ByteView bytes) { indexes.push_back(bytes[0]); });

  EXPECT_EQ(expected_indexes.size(), 100);
  EXPECT_EQ(indexes, expected_indexes);
  EXPECT_FALSE(get_network().is_stream_full(header));
}

TEST_F(NetworkTest, RetransmitsAllLostSegmentsOfStreamOnOneTimer) {
  load_settings("delay_ms = 10", "events = [{at_s = 0, action = 'partition', gateway = 0, duration_s = 1}]");
  send_stream_bytes(0ms);
  send_stream_bytes(300ms);
  EXPECT_THAT(deliver_all(), match_times_ms({1410, 1410}));
}

}  // namespace
}  // namespace vuora
