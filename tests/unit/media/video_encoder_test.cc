#include "media/video_encoder.h"

#include <gtest/gtest.h>

#include "media/video_decoder.h"
#include "support/random_bytes.h"

namespace vuora {
namespace {

constexpr int kWidth = 640;
constexpr int kHeight = 360;
constexpr int kRowSize = kWidth * 4;
constexpr int kFrameRate = 30;

class VideoEncoderTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { av_log_set_level(AV_LOG_ERROR); }

  /// Noise needs more bits than any limit allows.
  EncodedPicture encode_noise(std::int64_t bit_rate, std::optional<std::size_t> keyframe_budget = std::nullopt) {
    const ByteVector pixels = generate_bytes(std::size_t{kRowSize} * kHeight, generator_);
    return encoder_.encode_picture(pixels.data(), kRowSize, bit_rate, keyframe_budget);
  }

  std::mt19937 generator_{1};
  VideoEncoder encoder_{kWidth, kHeight, kFrameRate};
};

TEST_F(VideoEncoderTest, FollowsRateTargetDownAndUp) {
  std::ignore = encode_noise(8'000'000, 20'000);
  for (const double target : {8e6, 2e6, 12e6}) {
    double bit_count = 0;
    for (int count = 0; count < kFrameRate; ++count) {
      const EncodedPicture picture = encode_noise(static_cast<std::int64_t>(target));
      EXPECT_FALSE(picture.is_keyframe);
      bit_count += 8.0 * picture.payload.size();
    }
    EXPECT_NEAR(bit_count / target, 1, 0.15) << "target " << target;
  }
}

TEST_F(VideoEncoderTest, AnswersGrantWithIndependentKeyframeWithinBudget) {
  for (const std::size_t budget : {20'000, 100'000, 20'000}) {
    const EncodedPicture picture = encode_noise(25'000'000, budget);
    EXPECT_TRUE(picture.is_keyframe);
    EXPECT_LE(picture.payload.size(), budget);
    EXPECT_NE(VideoDecoder().decode_picture(picture.payload), nullptr);
    EXPECT_FALSE(encode_noise(25'000'000).is_keyframe);
  }
}

TEST_F(VideoEncoderTest, StreamStatesItsColorMatrix) {
  EXPECT_EQ(VideoDecoder().decode_picture(encode_noise(8'000'000, 20'000).payload)->colorspace, AVCOL_SPC_SMPTE170M);
}

}  // namespace
}  // namespace vuora
