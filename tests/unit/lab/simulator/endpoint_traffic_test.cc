// Frames on long paths, input on thin upstreams, and reliable channels.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "support/simulated_run.h"

namespace vuora {
namespace {

std::string format_office_scenario(std::string_view details, std::string_view events = "") {
  return fmt::format(
      "duration_s = 12\ncluster.gateway_count = 2\nevents = [{}]\n[[groups]]\nname = 'user'\nsession_count = 1\n"
      "gateway = 0\ntrace = 'traces/office.csv'\n{}",
      events, details);
}

std::int64_t count_frames_shown_in(const SimulatedRun& run, Duration begin, Duration end) {
  return std::ranges::count_if(run.read_rows<OutcomeRow>(), [&](const OutcomeRow& row) {
    return row.is_shown && row.time >= begin && row.time < end;
  });
}

Duration compute_p99_frame_age(const SimulatedRun& run, Duration start_time = 1s) {
  const std::vector<CapturedRow> frames = run.read_rows<CapturedRow>();
  std::vector<Duration> ages;
  for (const OutcomeRow& row : run.read_rows<OutcomeRow>()) {
    if (row.time > start_time)
      ages.push_back(row.is_shown ? row.time - frames.at(row.frame_index).capture_time : Duration::max());
  }
  std::ranges::sort(ages);
  return ages.at(ages.size() * 99 / 100);
}

/// Returns the time from the first write until `size` bytes of one stream were read.
Duration measure_transfer_time(const SimulatedRun& run, ChannelDirection direction, std::int64_t size) {
  Duration start_time = Duration::max();
  Duration end_time = Duration::max();
  for (const ChannelRow& row : run.read_rows<ChannelRow>()) {
    if (row.direction != direction) continue;
    start_time = std::min(start_time, row.time);
    if (row.stage == ChannelStage::read && row.byte_count >= size) end_time = std::min(end_time, row.time);
  }
  return end_time - start_time;
}

TEST(EndpointTrafficTest, ShowsEveryFrameAt300MillisecondsOfOneWayDelay) {
  const SimulatedRun run(format_office_scenario("link = {capacity_mbps = 20, delay_ms = 300}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_GE(count_frames_shown_in(run, 7s, 12s), 299);
}

TEST(EndpointTrafficTest, ShowsEveryFrameSoonAfterRouteBecomesLonger) {
  const SimulatedRun run(format_office_scenario("link = {capacity_mbps = 20, delay_ms = 10}",
                                                "{at_s = 3, action = 'set_link', group = 'user', delay_ms = 300}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_GE(count_frames_shown_in(run, 6s, 12s), 359);
}

TEST(EndpointTrafficTest, ShowsEveryFrameWhileEitherClockSlews) {
  for (const std::string_view role : {"client", "desktop"}) {
    for (const int offset_ms : {-400, 400}) {
      const SimulatedRun run(format_office_scenario(
          "link = {capacity_mbps = 20, delay_ms = 150}",
          fmt::format("{{at_s = 4, action = 'slew_clock', group = 'user', role = '{}', offset_ms = {}}}", role,
                      offset_ms)));
      EXPECT_THAT(run.get_failures(), testing::IsEmpty());
      EXPECT_GE(count_frames_shown_in(run, 4s, 12s), 479) << role << " " << offset_ms;
    }
  }
}

TEST(EndpointTrafficTest, FastMouseLeavesThinUpstreamToTheCall) {
  const SimulatedRun run(format_office_scenario(
      "input_hz = 1000\naudio_hz = 50\nlink = {capacity_mbps = 30, delay_ms = 20, upstream_mbps = 1}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EnumArray<MessageStage, int> counts;
  for (const MessageRow& row : run.read_rows<MessageRow>()) {
    if (row.channel == MessageChannel::audio_up) ++counts[row.stage];
  }
  EXPECT_GT(counts[MessageStage::sent], 500);
  EXPECT_GE(counts[MessageStage::received] * 100, counts[MessageStage::sent] * 99);
}

TEST(EndpointTrafficTest, ChannelCarriesTwoMegabytesOverIdleLinkInTime) {
  const SimulatedRun run(
      "duration_s = 4\n[[groups]]\nname = 'user'\nsession_count = 1\ntrace = 'traces/idle.csv'\nchannel_mbps = 1000\n"
      "link = {capacity_mbps = 20, upstream_mbps = 20, delay_ms = 10}");
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_LE(to_seconds(measure_transfer_time(run, ChannelDirection::down, 2'000'000)), 1.2);
  EXPECT_LE(to_seconds(measure_transfer_time(run, ChannelDirection::up, 2'000'000)), 1.2);
}

TEST(EndpointTrafficTest, ChannelUsesOnlyWhatVideoLeaves) {
  const std::string link = "link = {capacity_mbps = 20, upstream_mbps = 20, delay_ms = 20}";
  const SimulatedRun run(format_office_scenario("channel_mbps = 30\n" + link));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_LE(
      to_milliseconds(compute_p99_frame_age(run) - compute_p99_frame_age(SimulatedRun(format_office_scenario(link)))),
      5);
  EXPECT_LE(to_seconds(measure_transfer_time(run, ChannelDirection::down, 15'000'000)), 11);
}

TEST(EndpointTrafficTest, ChannelGetsItsReserveWhateverLimitsTheVideo) {
  for (const std::string_view limit :
       {"link.capacity_mbps = 16", "link.capacity_mbps = 16\nadaptive = false\nkeyframe_bytes = 60000",
        "adaptive = false\nkeyframe_bytes = 60000\n[cluster]\nuplink_mbps = 16"}) {
    const SimulatedRun run(
        fmt::format("duration_s = 7\n[[groups]]\nname = 'user'\nsession_count = 1\ntrace = 'traces/video.csv'\n"
                    "size_scale = 4\nchannel_mbps = 0.3\n{}",
                    limit));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty()) << limit;
    // The desktop writes these bytes in 5.3 s.
    EXPECT_LE(to_seconds(measure_transfer_time(run, ChannelDirection::down, 200'000)), 5.6) << limit;
  }
}

TEST(EndpointTrafficTest, ChannelDoesNotLowerVideoRateOnThinLink) {
  const auto compute_video_size = [](std::string_view channel) {
    const SimulatedRun run(format_office_scenario(
        fmt::format("{}link = {{capacity_mbps = 5, upstream_mbps = 1, delay_ms = 20}}", channel)));
    std::int64_t size = 0;
    for (const CapturedRow& row : run.read_rows<CapturedRow>()) size += row.size_bytes;
    return size;
  };
  EXPECT_GE(compute_video_size("channel_mbps = 30\n") * 100, compute_video_size("") * 93);
}

TEST(EndpointTrafficTest, ChannelDelaysFramesLittleOnDistantLinkWithJitter) {
  const std::string link = "link = {capacity_mbps = 20, upstream_mbps = 10, delay_ms = 150, jitter_ms = 3}";
  const SimulatedRun run(format_office_scenario("channel_mbps = 30\n" + link));
  const SimulatedRun reference_run(format_office_scenario(link));
  EXPECT_LE(to_milliseconds(compute_p99_frame_age(run, 4s) - compute_p99_frame_age(reference_run, 4s)), 5);
}

TEST(EndpointTrafficTest, ChannelContinuesThroughLossAndFailover) {
  const SimulatedRun run(format_office_scenario(
      "channel_mbps = 2\nlink = {capacity_mbps = 20, upstream_mbps = 5, delay_ms = 20, loss_percent = 2}",
      "{at_s = 4, action = 'kill_gateway', gateway = 0, silent = true}"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  for (const ChannelDirection direction : {ChannelDirection::down, ChannelDirection::up}) {
    EXPECT_LE(to_seconds(measure_transfer_time(run, direction, 2'500'000)), 11);
  }
}

}  // namespace
}  // namespace vuora
