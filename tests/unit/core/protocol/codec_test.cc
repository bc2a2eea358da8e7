#include "core/protocol/codec.h"

#include <gtest/gtest.h>

#include <random>

#include "core/protocol/messages.h"

namespace vuora {
namespace {

template <typename T>
ByteVector encode_to_vector(const T& value) {
  ByteVector bytes;
  encode_value(value, bytes);
  return bytes;
}

TEST(CodecTest, EncodesMembersAsVariableLengthIntegers) {
  const LossNotice notice{.first_index = 300, .frame_count = 2, .reason = LossReason::deadline_expired};
  EXPECT_EQ(encode_to_vector(notice), (ByteVector{0xac, 0x02, 0x02, 0x01}));
}

TEST(CodecTest, RoundTripsIntegersOfEveryWidth) {
  std::mt19937_64 random(1);
  for (int shift = 0; shift < 64; ++shift) {
    const auto value = static_cast<std::int64_t>(random()) >> shift;
    EXPECT_EQ(Decoder(encode_to_vector(value)).decode_value<std::int64_t>(), value);
  }
}

TEST(CodecTest, RefusesEveryTruncation) {
  const std::vector<GatewayAddresses> gateways{{7, "desktops:1", "clients:2"}, {900, "", "[::1]:3"}};
  const ByteVector bytes = encode_to_vector(gateways);
  EXPECT_EQ(Decoder(bytes).decode_value<std::vector<GatewayAddresses>>(), gateways);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(Decoder(ByteView(bytes).first(size)).decode_value<std::vector<GatewayAddresses>>()) << size;
  }
}

TEST(CodecTest, RefusesValuesOutsideTheirType) {
  EXPECT_FALSE(Decoder(encode_to_vector(kEnumSize<LossReason>)).decode_value<LossReason>());
  EXPECT_FALSE(Decoder(encode_to_vector(std::uint64_t{1} << 32)).decode_value<std::uint32_t>());
  EXPECT_FALSE(Decoder(encode_to_vector(kNever)).decode_value<Timestamp>());
  EXPECT_FALSE(Decoder(encode_to_vector(std::uint64_t{1} << 40)).decode_value<std::string>());
}

TEST(CodecTest, ReadsArrayWrittenBeforeItGrew) {
  const ByteVector bytes = encode_to_vector(std::array<int, 2>{4, 5});
  EXPECT_EQ((Decoder(bytes).decode_value<std::array<int, 3>>()), (std::array<int, 3>{4, 5, 0}));
  EXPECT_FALSE((Decoder(bytes).decode_value<std::array<int, 1>>()));
}

}  // namespace
}  // namespace vuora
