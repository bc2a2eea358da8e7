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

struct EarlierMessage {
  std::uint32_t count = 0;
};

struct LaterMessage {
  std::uint32_t count = 0;
  std::string name = "default";
  std::optional<Duration> delay;
};

using EarlierMessages = MessageVariant<EarlierMessage>;
using LaterMessages = MessageVariant<LaterMessage, LossNotice, CursorUpdate>;

TEST(CodecTest, EarlierReleaseSkipsAddedMembersAndMessages) {
  for (const std::size_t name_size : {0, 120, 127, 128, 16'380, 16'384}) {
    ByteVector bytes;
    encode_value(LaterMessages{LaterMessage{7, std::string(name_size, 'x'), 1s}}, bytes);
    encode_value(LaterMessages{CursorUpdate{1, view_as_bytes("cursor")}}, bytes);
    encode_value(LaterMessages{LaterMessage{8}}, bytes);

    Decoder decoder(bytes);
    EXPECT_EQ(std::get<EarlierMessage>(decoder.decode_value<EarlierMessages>().value()).count, 7U);
    EXPECT_TRUE(std::holds_alternative<UnknownMessage>(decoder.decode_value<EarlierMessages>().value()));
    EXPECT_EQ(std::get<EarlierMessage>(decoder.decode_value<EarlierMessages>().value()).count, 8U);
    EXPECT_TRUE(decoder.get_remaining_bytes().empty());
    EXPECT_EQ(std::get<LaterMessage>(Decoder(bytes).decode_value<LaterMessages>().value()).name.size(), name_size);
  }
}

TEST(CodecTest, LaterReleaseGivesAbsentMembersTheirDefaults) {
  ByteVector bytes = encode_to_vector(EarlierMessages{EarlierMessage{7}});
  encode_value(EarlierMessages{EarlierMessage{8}}, bytes);

  const auto message = std::get<LaterMessage>(Decoder(bytes).decode_value<LaterMessages>().value());
  EXPECT_EQ(message.count, 7U);
  EXPECT_EQ(message.name, "default");
  EXPECT_EQ(message.delay, std::nullopt);
}

TEST(CodecTest, OmitsUnsetOptionalsAtEndOfMessage) {
  EXPECT_EQ(encode_to_vector(LaterMessages{LaterMessage{7, "", std::nullopt}}), (ByteVector{0, 2, 7, 0}));
}

TEST(CodecTest, RefusesMemberThatCrossesEndOfItsMessage) {
  EXPECT_FALSE(Decoder(ByteVector{0, 3, 7, 2, 'a', 'b'}).decode_value<LaterMessages>());
  EXPECT_FALSE(Decoder(ByteVector{9, 3, 7, 2}).decode_value<LaterMessages>());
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
