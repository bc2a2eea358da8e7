// Expected failures, each with a control that lacks only its trigger. journal/open-rate-limits.md has their causes.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

/// Returns the longest burst beyond 1.25 times the link's final 1 Mbps, from 4 s after the link has that rate.
double measure_light_flow_burst_ms(double initial_mbps, std::uint64_t seed) {
  constexpr WireRate kFinalCapacity = WireRate::from_mbps(1);
  TestPath path({.capacity = WireRate::from_mbps(initial_mbps), .jitter = 10ms}, {}, seed);
  const auto stream_light_flow = [&](Duration duration) {
    for (const Timestamp end_time = path.now + duration; path.now < end_time; path.advance_time(100ms))
      path.send_frame(2'500);
  };
  path.connect_path();
  stream_light_flow(6s);
  path.conditions.capacity = kFinalCapacity;
  stream_light_flow(4s);
  path.sent_datagrams.clear();
  stream_light_flow(24s);

  Timestamp idle_time;
  Duration longest_burst{};
  for (const WireDatagram& datagram : path.sent_datagrams) {
    idle_time = std::max(idle_time, datagram.send_time);
    longest_burst = std::max(longest_burst, idle_time - datagram.send_time);
    idle_time += datagram.get_wire_size() / (kFinalCapacity * 1.25);
  }
  return to_milliseconds(longest_burst);
}

TEST(KnownRateLimitsTest, KnownBugLightFlowBurstsLongAfterItsJitteryLinkFell) {
  double control_burst_ms = 0;
  double burst_ms = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    control_burst_ms = std::max(control_burst_ms, measure_light_flow_burst_ms(1, seed));
    burst_ms = std::max(burst_ms, measure_light_flow_burst_ms(10, seed));
  }

  EXPECT_LE(control_burst_ms, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(burst_ms, 5), "burst_ms");
}

/// A proxy's socket towards the client. With Nagle's algorithm, as Linux has it, a partial segment waits while an
/// earlier partial one is unacknowledged. The client reads a datagram once the segment with its last byte has arrived.
class ProxySocket {
 public:
  ProxySocket(TestPath& path, bool uses_nagle) : path_(path), uses_nagle_(uses_nagle) {}

  void write_datagram(const WireDatagram& datagram) {
    written_size_ += datagram.bytes.size() + kRecordOverhead;
    datagrams_.emplace_back(written_size_, datagram);
  }

  void send_segments() {
    sent_size_ += (written_size_ - sent_size_) / kSegmentSize * kSegmentSize;
    if (sent_size_ < written_size_ && (!uses_nagle_ || path_.now >= acknowledgment_time_)) {
      sent_size_ = written_size_;
      acknowledgment_time_ = path_.now + (2 * path_.conditions.delay);
    }
    for (; !datagrams_.empty() && datagrams_.front().first <= sent_size_; datagrams_.pop_front())
      path_.forward_datagram(datagrams_.front().second);
  }

 private:
  static constexpr std::size_t kSegmentSize = 1'448;
  static constexpr std::size_t kRecordOverhead = 27;

  TestPath& path_;
  bool uses_nagle_;
  std::deque<std::pair<std::size_t, WireDatagram>> datagrams_;  // With the stream offset of each one's end.
  std::size_t written_size_ = 0;
  std::size_t sent_size_ = 0;
  Timestamp acknowledgment_time_;
};

/// Returns the median estimate of a lossless link of 8 Mbps. It carries audio, a download of 0.3 Mbps, and up to 4 Mbps
/// from an encoder that obeys its target.
double measure_proxied_estimate_mbps(bool uses_nagle, Duration audio_offset) {
  constexpr Duration kFrameInterval = 33ms;
  TestPath path({.capacity = WireRate::from_mbps(8), .delay = 75ms, .blocks_udp = true});
  path.connect_path();
  ProxySocket socket(path, uses_nagle);
  path.conditions.intercept_datagram = [&](const WireDatagram& datagram) { socket.write_datagram(datagram); };
  const PathStatus& status = path.sender.get_status();
  std::vector<double> estimates_mbps;
  for (Duration time{}; time < 30s; time += 1ms) {
    if (time % kFrameInterval == 0ms) {
      const WireBytes target_size = status.sustainable_rate * status.payload_fraction * kFrameInterval;
      path.send_frame(std::clamp<std::int64_t>(target_size.count, 100, 16'000));
      estimates_mbps.push_back(status.estimate.capacity.to_mbps());
    }
    if (time % 40ms == audio_offset) path.sender.queue_message(ByteVector(160));
    if (time % 30ms == 3ms) path.sender.queue_bulk_message(ByteVector(1'100));
    path.advance_time(1ms);
    socket.send_segments();
  }
  std::ranges::sort(estimates_mbps);
  return estimates_mbps[estimates_mbps.size() / 2];
}

TEST(KnownRateLimitsTest, KnownBugProxyWithNaglesAlgorithmLowersEstimate) {
  double lowest_mbps = 8;
  for (const Duration audio_offset : {7ms, 17ms, 27ms}) {
    EXPECT_NEAR(measure_proxied_estimate_mbps(false, audio_offset), 8, 0.8);
    lowest_mbps = std::min(lowest_mbps, measure_proxied_estimate_mbps(true, audio_offset));
  }

  EXPECT_NONFATAL_FAILURE(EXPECT_GT(lowest_mbps, 4), "lowest_mbps");
}

}  // namespace
}  // namespace vuora
