#include "media/clip/access_unit_parser.h"

#include <gtest/gtest.h>

namespace vuora {
namespace {

ByteVector join_nal_units(std::initializer_list<ByteVector> nal_units) {
  ByteVector bytes;
  for (const ByteVector& nal_unit : nal_units) {
    bytes.insert(bytes.end(), {0, 0, 0, 1});
    bytes.insert(bytes.end(), nal_unit.begin(), nal_unit.end());
  }
  return bytes;
}

TEST(AccessUnitParserTest, RepeatsParameterSetsBeforeKeyframeWithNewestLast) {
  const ByteVector sps{0x67, 1}, first_pps{0x68, 1}, second_pps{0x68, 2}, idr_slice{0x65, 9}, delta_slice{0x41, 9};
  AccessUnitParser parser(VideoCodec::h264);
  for (const ByteVector& bytes :
       {join_nal_units({sps, first_pps, idr_slice}), join_nal_units({second_pps, delta_slice}),
        join_nal_units({first_pps, delta_slice})}) {
    EXPECT_EQ(view_as_text(parser.parse_access_unit(bytes).payload), view_as_text(bytes));
  }
  const ClipFrame frame = parser.parse_access_unit(join_nal_units({idr_slice, idr_slice}));
  EXPECT_EQ(frame.type, ClipFrameType::keyframe);
  EXPECT_EQ(view_as_text(frame.payload),
            view_as_text(join_nal_units({sps, second_pps, first_pps, idr_slice, idr_slice})));
}

TEST(AccessUnitParserTest, DistinguishesHevcPictureTypes) {
  AccessUnitParser parser(VideoCodec::hevc);
  EXPECT_EQ(parser.parse_access_unit(join_nal_units({{19 << 1, 1}})).type, ClipFrameType::keyframe);
  EXPECT_EQ(parser.parse_access_unit(join_nal_units({{21 << 1, 1}})).type, ClipFrameType::hevc_cra);
  EXPECT_EQ(parser.parse_access_unit(join_nal_units({{1 << 1, 1}})).type, ClipFrameType::delta);
}

TEST(AccessUnitParserTest, TreatsMalformedInputAsDeltaFrame) {
  AccessUnitParser parser(VideoCodec::h264);
  for (const ByteVector& bytes : {ByteVector{}, ByteVector{0x65}, join_nal_units({{}, {0, 0}, {}})}) {
    EXPECT_EQ(parser.parse_access_unit(bytes).type, ClipFrameType::delta);
  }
}

}  // namespace
}  // namespace vuora
