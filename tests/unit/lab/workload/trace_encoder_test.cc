#include "lab/workload/trace_encoder.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "lab/scenario/trace_reader.h"
#include "lab/workload/hashing.h"

namespace vuora {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Lt;

constexpr Duration kFrameInterval = 20ms;

std::shared_ptr<FrameTrace> create_trace(const std::vector<std::int64_t>& sizes) {
  auto trace = std::make_shared<FrameTrace>();
  for (const std::int64_t size : sizes) {
    trace->frames.push_back({.time = trace->period, .size = {size}});
    trace->period += kFrameInterval;
  }
  return trace;
}

class TraceEncoderTest : public testing::Test {
 protected:
  SourceFrame start_encoder(SessionId session_id = 0, Duration time = 0s) {
    encoder = std::make_unique<TraceEncoder>(scenario, SessionPlan{.session_id = session_id}, payloads);
    encoder->handle_keyframe_grant({}, time);
    next_index = 0;
    return encode_frame();
  }

  SourceFrame encode_frame() { return encoder->encode_frame(next_index++); }

  std::vector<std::size_t> encode_sizes(std::size_t frame_count) {
    std::vector<std::size_t> sizes(frame_count);
    for (std::size_t& size : sizes) size = encode_frame().payload.size();
    return sizes;
  }

  double measure_mbps() {
    const std::vector<std::size_t> sizes = encode_sizes(1s / kFrameInterval);
    return PayloadRate{std::accumulate(sizes.begin(), sizes.end(), 0.0)}.to_mbps();
  }

  // The default trace is a constant 10 Mbps.
  Scenario scenario{.groups = {Group{.trace = create_trace({25'000}), .feedback_lag_frames = 0}}};
  Group& group = scenario.groups[0];
  PayloadGenerator payloads{1};
  std::unique_ptr<TraceEncoder> encoder;
  FrameIndex next_index = 0;
};

TEST_F(TraceEncoderTest, AdaptiveEncoderMergesTicksAboveFrameRateTarget) {
  group.trace = create_trace({10'000});
  start_encoder();
  std::vector<SourceFrame> frames;
  for (int tick_index = 0; tick_index < 100; ++tick_index) {
    if (!encoder->defer_tick(10)) frames.push_back(encode_frame());
  }
  EXPECT_NEAR(frames.size(), 20, 1);
  EXPECT_NEAR(frames.back().payload.size(), 22'361, 2);  // The square root of 5 ticks.
  EXPECT_EQ(frames.back().deferral, 4 * kFrameInterval);
  group.adaptive = false;
  EXPECT_FALSE(encoder->defer_tick(10));
}

TEST_F(TraceEncoderTest, StartsWithKeyframeAtFirstTickAfterGrant) {
  group.feedback_lag_frames = 3;
  TraceEncoder new_encoder(scenario, {}, payloads);
  EXPECT_EQ(new_encoder.get_next_tick(), kNoTick);
  new_encoder.handle_keyframe_grant({}, 1s);
  EXPECT_GE(new_encoder.get_next_tick(), 1s);
  EXPECT_LT(new_encoder.get_next_tick(), 1s + kFrameInterval);
  const SourceFrame frame = new_encoder.encode_frame(0);
  EXPECT_TRUE(frame.is_keyframe);
  EXPECT_EQ(frame.payload.size(), 300'000);
}

TEST_F(TraceEncoderTest, GivesEachSessionItsOwnOffsetAndPhaseUnlessAligned) {
  group.trace = create_trace({1'000, 2'000, 3'000});
  for (const bool is_aligned : {false, true}) {
    group.aligned = is_aligned;
    std::set<Duration> ticks;
    std::set<std::size_t> sizes;
    for (SessionId session_id = 0; session_id < 20; ++session_id) {
      start_encoder(session_id);
      ticks.insert(encoder->get_next_tick());
      sizes.insert(encode_frame().payload.size());
    }
    EXPECT_EQ(ticks.size(), is_aligned ? 1 : 20);
    EXPECT_EQ(sizes.size(), 3);
  }
}

TEST_F(TraceEncoderTest, LoopsAndScalesTrace) {
  group.trace = create_trace({1'000, 0, 3'000});
  group.size_scale = 1.5;
  start_encoder();
  const std::vector<std::size_t> first_loop = encode_sizes(3);
  EXPECT_THAT(first_loop, testing::UnorderedElementsAre(1'500, 0, 4'500));
  EXPECT_EQ(encode_sizes(3), first_loop);
}

TEST_F(TraceEncoderTest, FollowsTargetAndMaxRate) {
  group.max_rate = PayloadRate::from_mbps(8);
  start_encoder();
  EXPECT_NEAR(measure_mbps(), 8, 0.2);
  encoder->handle_rate_target(PayloadRate::from_mbps(3));
  EXPECT_NEAR(measure_mbps(), 3, 0.1);
  encoder->handle_rate_target(PayloadRate::from_mbps(50));
  EXPECT_NEAR(measure_mbps(), 8, 0.2);
}

TEST_F(TraceEncoderTest, LeavesLightSessionUntouched) {
  group.trace = std::make_shared<FrameTrace>(read_frame_trace("data/traces/call_center.csv"));
  start_encoder();
  encoder->handle_rate_target(PayloadRate::from_mbps(10));
  const std::vector<std::size_t> adaptive_sizes = encode_sizes(2'400);
  group.adaptive = false;
  start_encoder();
  EXPECT_EQ(adaptive_sizes, encode_sizes(2'400));
}

TEST_F(TraceEncoderTest, SkipsTicksWhenTargetIsBelowSmallestFrames) {
  start_encoder();
  encoder->handle_rate_target({2'000});
  EXPECT_THAT(encode_sizes(4), ElementsAre(200, 0, 0, testing::Ge(100)));
}

TEST_F(TraceEncoderTest, ObeysFeedbackAfterLag) {
  group.feedback_lag_frames = 2;
  start_encoder();
  encoder->handle_rate_target(PayloadRate::from_mbps(1));
  encoder->handle_keyframe_grant({.byte_budget = {40'000}}, 0s);
  EXPECT_THAT(encode_sizes(4), ElementsAre(25'000, 25'000, 40'000, Lt(3'000)));
}

TEST_F(TraceEncoderTest, RaisesBudgetToMinimum) {
  start_encoder();
  encoder->handle_keyframe_grant({.byte_budget = {500}}, 0s);
  EXPECT_EQ(encode_frame().payload.size(), 3'000);
}

TEST_F(TraceEncoderTest, NonAdaptiveEncoderIgnoresTargetAndBudget) {
  group.adaptive = false;
  start_encoder();
  encoder->handle_rate_target(PayloadRate::from_mbps(1));
  encoder->handle_keyframe_grant({.byte_budget = {40'000}}, 0s);
  EXPECT_THAT(encode_sizes(2), ElementsAre(300'000, 25'000));
}

TEST_F(TraceEncoderTest, RecoversFromReferenceUnlessKeyframeFollowedIt) {
  start_encoder();
  encode_sizes(18);
  const KeyframeGrant grant{.byte_budget = {200'000}, .reference_index = 10};
  encoder->handle_keyframe_grant(grant, 0s);
  const SourceFrame recovery = encode_frame();
  EXPECT_EQ(recovery.reference_index, 10);
  EXPECT_EQ(recovery.payload.size(), 75'000);

  encoder->handle_keyframe_grant({}, 0s);
  encode_frame();
  encoder->handle_keyframe_grant(grant, 0s);
  EXPECT_TRUE(encode_frame().is_keyframe);
}

TEST_F(TraceEncoderTest, AppliesOnlyItsOwnGroupsEventsAfterCaptureStarts) {
  group.aligned = true;
  scenario.events = {
      {.time = 10ms, .action = Action::force_keyframe, .group_index = 0, .keyframe_size = {111'111}},
      {.time = 110ms, .action = Action::force_keyframe, .group_index = 1, .keyframe_size = {222'222}},
      {.time = 130ms, .action = Action::force_keyframe, .group_index = 0, .keyframe_size = {4'000'001}},
      {.time = 150ms, .action = Action::set_trace, .group_index = 0, .trace = create_trace({500}), .size_scale = 2}};
  EXPECT_EQ(start_encoder(0, 100ms).payload.size(), 300'000);
  EXPECT_THAT(encode_sizes(2), ElementsAre(25'000, 4'000'001));
  EXPECT_THAT(encode_sizes(3), Each(1'000));
}

TEST_F(TraceEncoderTest, GivesEveryFrameAndEveryTailDifferentBytes) {
  std::set<std::uint64_t> checksums;
  for (SessionId session_id = 0; session_id < 2; ++session_id) {
    start_encoder(session_id);
    for (int index = 0; index < 500; ++index) {
      const ByteView payload = encode_frame().payload;
      checksums.insert({compute_checksum(payload), compute_checksum(payload.last(100))});
    }
  }
  EXPECT_EQ(checksums.size(), 2'000);
}

TEST_F(TraceEncoderTest, AnswersGrantBetweenTicksOfStaticScreen) {
  const std::shared_ptr<FrameTrace> trace = create_trace({800});
  trace->period = 1'000s;
  scenario.groups[0].trace = trace;
  std::ignore = start_encoder();
  const Duration next_tick = encoder->get_next_tick();
  encoder->handle_keyframe_grant({.byte_budget = {1'000}}, next_tick - 900ms);
  EXPECT_LE(encoder->get_next_tick(), next_tick - 700ms);
  EXPECT_EQ(encode_frame().payload.size(), kMinKeyframeBudget.count);
  EXPECT_EQ(encoder->get_next_tick(), next_tick);
}

}  // namespace
}  // namespace vuora
