#include <gtest/gtest-spi.h>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

bool is_pass_through(const WireDatagram& datagram) {
  return (datagram.bytes[0] & GatewayHeader::kPassThroughFlag) != 0;
}

TEST(PassThroughTest, SealsOnlyFirstFragmentOfFrameWithoutParity) {
  TestPath path;
  path.connect_path();
  const FrameIndex index = path.send_frame(50'000);
  path.drain_path();
  EXPECT_TRUE(path.frame_delays.contains(index));
  for (const WireDatagram& datagram : path.sent_datagrams) {
    EXPECT_EQ(is_pass_through(datagram), datagram.has_fragment() && !datagram.is_fragment(0));
  }
}

TEST(PassThroughTest, AuthenticatesHeadersAndSize) {
  TestPath path;
  path.connect_path();
  path.send_frame(50'000);
  path.advance_time(5ms);
  ASSERT_TRUE(is_pass_through(path.sent_datagrams.back()));
  const ByteVector datagram = path.sent_datagrams.back().bytes;
  const auto submit_datagram = [&](ByteVector bytes) {
    return path.receiver.handle_datagram({.bytes = bytes, .arrival_time = path.now}, path.now);
  };
  const std::size_t header_size = kFragmentOverhead - kAeadTagSize;
  for (std::size_t bit_index = 0; bit_index < 8 * kFragmentOverhead; ++bit_index) {
    const std::size_t offset = bit_index / 8;
    ByteVector altered = datagram;
    altered[offset < header_size ? offset : offset + datagram.size() - kFragmentOverhead] ^= 1 << (bit_index % 8);
    EXPECT_FALSE(submit_datagram(altered)) << "bit_index " << bit_index;
  }
  ByteVector shortened = datagram;
  shortened.erase(shortened.begin() + header_size);
  EXPECT_FALSE(submit_datagram(shortened));
  EXPECT_TRUE(submit_datagram(datagram));
  EXPECT_FALSE(submit_datagram(datagram));
}

TEST(PassThroughTest, SealsEveryFragmentOfFrameWithParity) {
  TestPath path({.delay = 80ms, .loss_rate = 0.03});
  path.connect_path();
  path.stream_frames(10'000, 4s);
  std::map<std::uint32_t, bool> has_pass_through;  // By frame number.
  int parity_count = 0;
  for (const WireDatagram& datagram : path.sent_datagrams) {
    if (!datagram.has_fragment()) continue;
    const auto header = load_header<FragmentHeader>(ByteView(datagram.bytes).subspan(sizeof(GatewayHeader)));
    has_pass_through[header.frame_number] |= is_pass_through(datagram);
    const FragmentLayout layout(header.body_size, datagram.bytes.size() - kFragmentOverhead);
    if (header.fragment_index < layout.get_data_count()) continue;
    ++parity_count;
    EXPECT_FALSE(has_pass_through[header.frame_number]);
  }
  EXPECT_GT(parity_count, 0);
}

TEST(PassThroughTest, EndsWhenReceiverRequiresFullSeal) {
  TestPath path;
  path.connect_path();
  path.receiver.require_full_seal();
  path.advance_time(200ms);
  const FrameIndex index = path.send_frame(50'000);
  path.drain_path();
  EXPECT_TRUE(path.frame_delays.contains(index));
  EXPECT_TRUE(std::ranges::none_of(path.sent_datagrams, is_pass_through));
}

// Expected to fail: journal/bug-changed-fragment-counts-as-delivered.md.
TEST(PassThroughTest, DropsFragmentWithChangedPayload) {
  TestPath path;
  path.connect_path();
  path.send_frame(50'000);
  path.advance_time(5ms);
  ByteVector datagram = path.sent_datagrams.back().bytes;
  datagram[datagram.size() / 2] ^= 1;
  const bool is_accepted{path.receiver.handle_datagram({.bytes = datagram, .arrival_time = path.now}, path.now)};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_accepted), "is_accepted");
}

}  // namespace
}  // namespace vuora
