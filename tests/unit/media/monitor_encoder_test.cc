#include "media/monitor_encoder.h"

#include <gtest/gtest.h>

#include <random>

#include "media/video_decoder.h"

namespace vuora {
namespace {

/// The monitor is not at the desktop's origin, and its last macroblocks are partial.
constexpr PixelRectangle kMonitor{100, 10, 632, 360};
constexpr int kRowSize = (kMonitor.x + kMonitor.width) * ScreenImage::kPixelSize;
constexpr Duration kFrameInterval = 33'333us;

class MonitorEncoderTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { av_log_set_level(AV_LOG_ERROR); }

  template <typename GetColor>
  void draw_area(const PixelRectangle& area, GetColor get_color) {
    for (int y = area.y; y < area.y + area.height; ++y) {
      for (int x = area.x; x < area.x + area.width; ++x)
        desktop_[(y * kRowSize / ScreenImage::kPixelSize) + x] = get_color(x, y);
    }
    encoder_.add_damage(area);
    const PixelRectangle capture = encoder_.get_capture_area();
    if (capture.is_empty()) return;
    const std::uint32_t& first_pixel = desktop_[(capture.y * kRowSize / ScreenImage::kPixelSize) + capture.x];
    encoder_.update_picture({kRowSize, reinterpret_cast<const std::uint8_t*>(&first_pixel)});
  }

  /// Noise needs more bits than any limit allows.
  void draw_noise() {
    draw_area(kMonitor,
              [&](int /*x*/, int /*y*/) { return static_cast<std::uint32_t>(generator_() % 256) * 0x010101U; });
  }

  std::optional<EncodedPicture> encode_picture(std::int64_t bit_rate, std::optional<std::size_t> keyframe_budget = {},
                                               Duration interval = kFrameInterval) {
    if (!encoder_.needs_frame(now_ += interval) && !keyframe_budget) return std::nullopt;
    const EncodedPicture frame = encoder_.encode_picture({now_, bit_rate, max_frame_size_, keyframe_budget});
    decoded_ = decoder_.decode_picture(frame.payload);
    return frame;
  }

  void finish_refinement(std::int64_t bit_rate) {
    for (int count = 0; encoder_.get_refinement_time() != kNever; ++count) {
      ASSERT_LT(count, 200);
      ASSERT_TRUE(encode_picture(bit_rate, {}, encoder_.get_refinement_time() - now_));
    }
  }

  /// Returns the mean error of the decoded colors' components.
  [[nodiscard]] double measure_error(const PixelRectangle& area) const {
    std::vector<std::uint32_t> pixels(std::size_t{kMonitor.width} * kMonitor.height);
    convert_to_pixels(*decoded_, {0, 0, kMonitor.width, kMonitor.height},
                      reinterpret_cast<std::uint8_t*>(pixels.data()), kMonitor.width * ScreenImage::kPixelSize);
    double sum = 0;
    for (int y = area.y; y < area.y + area.height; ++y) {
      for (int x = area.x; x < area.x + area.width; ++x) {
        const std::uint32_t expected = desktop_[(y * kRowSize / ScreenImage::kPixelSize) + x];
        const std::uint32_t actual = pixels[((y - kMonitor.y) * kMonitor.width) + x - kMonitor.x];
        for (const int shift : {0, 8, 16})
          sum += std::abs(static_cast<int>((expected >> shift & 255) - (actual >> shift & 255)));
      }
    }
    return sum / (3.0 * area.width * area.height);
  }

  std::mt19937 generator_{1};
  std::vector<std::uint32_t> desktop_ =
      std::vector<std::uint32_t>(std::size_t{kRowSize} * (kMonitor.y + kMonitor.height));
  MonitorLayout layout_{.monitors = {{0, 0, 100, 100}, kMonitor}};
  MonitorEncoder encoder_{layout_, 1, AV_PIX_FMT_YUV420P};
  VideoDecoder decoder_;
  AvPointer<AVFrame> decoded_;
  Timestamp now_;
  std::size_t max_frame_size_ = 0;
};

TEST_F(MonitorEncoderTest, FollowsRateTargetDownAndUpAtAnyFrameRate) {
  draw_noise();
  std::ignore = encode_picture(8'000'000, 20'000);
  for (const auto& [target, frame_rate] : {std::pair{8e6, 30}, {2e6, 30}, {12e6, 30}, {6e6, 60}, {6e6, 15}}) {
    double bit_count = 0;
    for (int count = 0; count < frame_rate; ++count) {
      draw_noise();
      const EncodedPicture frame =
          encode_picture(static_cast<std::int64_t>(target), {}, Duration{1s} / frame_rate).value();
      EXPECT_FALSE(frame.is_keyframe);
      bit_count += 8.0 * frame.payload.size();
    }
    EXPECT_NEAR(bit_count / target, 1, 0.15) << "target " << target << " at " << frame_rate << " fps";
  }
}

TEST_F(MonitorEncoderTest, AnswersGrantWithIndependentKeyframeWithinBudget) {
  for (const std::size_t budget : {20'000, 100'000, 20'000}) {
    draw_noise();
    const EncodedPicture frame = encode_picture(25'000'000, budget).value();
    EXPECT_TRUE(frame.is_keyframe);
    EXPECT_LE(frame.payload.size(), budget);
    EXPECT_EQ(MonitorLayout::decode_sei(frame.payload), layout_);
    EXPECT_EQ(VideoDecoder().decode_picture(frame.payload)->colorspace, AVCOL_SPC_SMPTE170M);
    draw_noise();
    EXPECT_FALSE(encode_picture(25'000'000).value().is_keyframe);
  }
}

TEST_F(MonitorEncoderTest, KeepsFramesWithinTheSizeLimit) {
  std::ignore = encode_picture(10'000'000, 20'000);
  max_frame_size_ = 25'000;
  for (int count = 0; count < 10; ++count) {
    draw_noise();
    EXPECT_LE(encode_picture(10'000'000, {}, 100ms).value().payload.size(), max_frame_size_);
  }
}

TEST_F(MonitorEncoderTest, SharpensLimitedPictureAndThenSendsNothing) {
  draw_noise();
  std::ignore = encode_picture(2'000'000, 20'000);
  EXPECT_GT(measure_error(kMonitor), 30);
  finish_refinement(2'000'000);
  EXPECT_LT(measure_error(kMonitor), 10);
  draw_area({0, 0, 100, 100}, [](int /*x*/, int /*y*/) { return 0xffffffU; });
  draw_area(kMonitor, [&](int x, int y) { return desktop_[(y * kRowSize / ScreenImage::kPixelSize) + x]; });
  EXPECT_FALSE(encode_picture(2'000'000, {}, 1h));
}

TEST_F(MonitorEncoderTest, SendsSmallChangeWithoutRefiningTheRest) {
  constexpr PixelRectangle kCharacter{kMonitor.x + kMonitor.width - 10, kMonitor.y + kMonitor.height - 20, 10, 20};
  draw_noise();
  std::ignore = encode_picture(8'000'000, 20'000);
  draw_area(kCharacter, [](int /*x*/, int /*y*/) { return 0xffffffU; });
  EXPECT_LT(encode_picture(8'000'000).value().payload.size(), 1'000);
  EXPECT_LT(measure_error(kCharacter), 40);
  finish_refinement(8'000'000);
  EXPECT_LT(measure_error(kMonitor), 10);
}

TEST_F(MonitorEncoderTest, KeepsThinColoredLinesOnlyWithFullChroma) {
  const auto measure_format = [&](AVPixelFormat format) {
    encoder_ = MonitorEncoder(layout_, 1, format);
    draw_area(kMonitor, [](int x, int /*y*/) { return x % 2 == 0 ? 0xff0000U : 0x0000ffU; });
    std::ignore = encode_picture(8'000'000, 100'000);
    return measure_error(kMonitor);
  };
  EXPECT_GT(measure_format(AV_PIX_FMT_YUV420P), 50);
  EXPECT_LT(measure_format(AV_PIX_FMT_YUV444P), 5);
}

TEST(ScreenPictureTest, FindsRowsWhoseLumaOrChromaHasChanged) {
  const ScreenPicture previous(64, 64, AV_PIX_FMT_YUV420P);
  const ScreenPicture current(64, 64, AV_PIX_FMT_YUV420P);
  const AVFrame& picture = current.get_picture();
  EXPECT_TRUE(find_changed_rows(picture, &previous.get_picture()).is_empty());
  picture.data[0][(11 * picture.linesize[0]) + 63] = 1;
  EXPECT_EQ(find_changed_rows(picture, &previous.get_picture()), (PixelRectangle{0, 10, 64, 2}));
  picture.data[2][(20 * picture.linesize[2]) + 31] = 1;
  EXPECT_EQ(find_changed_rows(picture, &previous.get_picture()), (PixelRectangle{0, 10, 64, 32}));
  EXPECT_EQ(find_changed_rows(picture, nullptr), (PixelRectangle{0, 0, 64, 64}));
}

TEST_F(MonitorEncoderTest, BusyMonitorGetsTheRateThatAnotherLeaves) {
  std::vector<MonitorEncoder> monitors;
  monitors.emplace_back(layout_, 0, AV_PIX_FMT_YUV420P);
  for (int count = 0; count < 15; ++count) {
    draw_noise();
    std::ignore = encode_picture(8'000'000);
  }
  monitors.push_back(std::move(encoder_));
  EXPECT_EQ(compute_monitor_bit_rate(monitors, 1, 8'000'000, now_), 8'000'000);
  EXPECT_EQ(compute_monitor_bit_rate(monitors, 0, 8'000'000, now_), 4'000'000);
  EXPECT_EQ(compute_monitor_bit_rate(monitors, 0, 8'000'000, now_ + 1s), 8'000'000);
}

}  // namespace
}  // namespace vuora
