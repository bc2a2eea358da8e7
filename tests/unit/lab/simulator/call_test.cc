// Voice, the camera and cursor shapes on imperfect links.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/check/messages.h"
#include "support/simulated_run.h"

namespace vuora {
namespace {

struct MessageSummary {
  double lost_percent = 0;
  double p99_delay_ms = 0;  // Of those that arrived, with the one-way delay of 20 ms.
  double max_delay_ms = 0;
  double kilobits = 0;
};

std::string format_call_scenario(int duration_s, int session_count, std::string_view details, std::string_view link) {
  return fmt::format(
      "duration_s = {}\n[[groups]]\nname = 'agent'\nsession_count = {}\ntrace = 'traces/call_center.csv'\n{}\n"
      "link = {{delay_ms = 20, {}}}",
      duration_s, session_count, details, link);
}

/// Covers the messages after the warm-up.
MessageSummary summarize_messages(const SimulatedRun& run, MessageChannel channel) {
  std::map<std::uint32_t, std::vector<MessageRow>> rows;
  for (const MessageRow& row : run.read_rows<MessageRow>()) {
    if (row.channel == channel) rows[row.session_id].push_back(row);
  }
  MessageSummary summary;
  std::vector<double> delays;
  double sent_count = 0;
  for (const auto& [session_id, session_rows] : rows) {
    for (const JoinedMessage& message : join_messages(session_rows)) {
      EXPECT_LE(message.received_count, 1);
      if (message.sent_time < 3s) continue;
      ++sent_count;
      summary.kilobits += message.size_kilobits;
      if (message.received_time != kNoTime)
        delays.push_back(to_milliseconds(message.received_time - message.sent_time));
    }
  }
  std::ranges::sort(delays);
  summary.lost_percent = 100 * (1 - (static_cast<double>(delays.size()) / sent_count));
  summary.p99_delay_ms = delays.at(delays.size() * 99 / 100);
  summary.max_delay_ms = delays.back();
  return summary;
}

std::int64_t count_wire_bytes(const SimulatedRun& run) {
  std::int64_t size = 0;
  for (const WireRow& row : run.read_rows<WireRow>()) size += row.wire_bytes;
  return size;
}

TEST(CallTest, RepairsRandomAndBurstLossInBothDirections) {
  for (const int burst_length : {1, 3}) {
    const SimulatedRun run(format_call_scenario(23, 16, "audio_hz = 50",
                                                fmt::format("loss_percent = 2, loss_burst_length = {}", burst_length)));
    EXPECT_THAT(run.get_failures(), testing::IsEmpty());
    for (const MessageChannel channel : {MessageChannel::audio_down, MessageChannel::audio_up}) {
      const MessageSummary audio = summarize_messages(run, channel);
      EXPECT_LT(audio.lost_percent, 0.1) << get_enum_name(channel) << " " << burst_length;
      EXPECT_LE(audio.p99_delay_ms, 20 + 40) << get_enum_name(channel) << " " << burst_length;
    }
  }
}

TEST(CallTest, AddsNoRedundancyOnCleanLink) {
  const std::int64_t size = count_wire_bytes(SimulatedRun(format_call_scenario(10, 1, "audio_hz = 50", "mtu = 1500"))) -
                            count_wire_bytes(SimulatedRun(format_call_scenario(10, 1, "", "mtu = 1500")));
  // One datagram of at most 330 bytes for each frame.
  EXPECT_LT(size, 10 * 50 * 330);
}

TEST(CallTest, RepairLeavesThinUpstreamToInput) {
  const SimulatedRun run(format_call_scenario(20, 2, "audio_hz = 50\ninput_hz = 30",
                                              "upstream_mbps = 0.5, loss_percent = 2, loss_burst_length = 3"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_LT(summarize_messages(run, MessageChannel::audio_up).lost_percent, 1.5);
  EXPECT_LT(summarize_messages(run, MessageChannel::input).p99_delay_ms, 20 + 150);
}

TEST(CallTest, CameraFillsUpstreamBehindInput) {
  const SimulatedRun run(
      format_call_scenario(13, 1, "audio_hz = 50\ninput_hz = 60\ncamera_mbps = 4", "upstream_mbps = 2"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  const MessageSummary camera = summarize_messages(run, MessageChannel::camera);
  EXPECT_GT(camera.kilobits / 10, 1'100);
  EXPECT_LT(camera.lost_percent, 1);
  EXPECT_LT(camera.max_delay_ms, 20 + 150);
  // One datagram takes 4.8 ms on this link.
  EXPECT_LT(summarize_messages(run, MessageChannel::input).p99_delay_ms, 20 + 18);
}

TEST(CallTest, CameraAndCursorShapesContinueAfterKill) {
  const SimulatedRun run(
      "cluster.gateway_count = 2\nevents = [{at_s = 4, action = 'kill_gateway', gateway = 0}]\n" +
      format_call_scenario(13, 1, "gateway = 0\ncamera_mbps = 1\ncursor_shape_hz = 2", "mtu = 1500"));
  EXPECT_THAT(run.get_failures(), testing::IsEmpty());
  EXPECT_LT(summarize_messages(run, MessageChannel::camera).lost_percent, 5);
  const MessageSummary shapes = summarize_messages(run, MessageChannel::cursor_shape);
  EXPECT_EQ(shapes.lost_percent, 0);
  EXPECT_LT(shapes.max_delay_ms, 500);
}

}  // namespace
}  // namespace vuora
