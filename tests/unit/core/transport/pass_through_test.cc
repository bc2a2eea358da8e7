// A gateway seals each fragment in full. A client also accepts the pass-through fragments of release 0.2.0.

#include <gtest/gtest.h>

#include "core/transport/test_path.h"

namespace vuora {
namespace {

constexpr std::size_t kFragmentHeadersSize = kFragmentOverhead - kAeadTagSize;

/// Returns a fragment that `path` has sent and not yet delivered.
ByteVector send_undelivered_fragment(TestPath& path) {
  path.connect_path();
  path.send_frame(50'000);
  path.advance_time(5ms);
  return path.sent_datagrams.back().bytes;
}

ByteVector convert_to_pass_through(ByteVector datagram) {
  datagram[0] |= GatewayHeader::kPassThroughFlag;
  const PassThroughHeaders headers{load_header<GatewayHeader>(datagram),
                                   load_header<FragmentHeader>(ByteView(datagram).subspan(sizeof(GatewayHeader))),
                                   static_cast<std::uint32_t>(datagram.size() - kFragmentOverhead)};
  AeadCipher(TestPath::kClientSecrets.receive, kDatagramKeyUpdateShift)
      .seal_message(headers.gateway.nonce, headers.get_bytes(), {}, &datagram[datagram.size() - kAeadTagSize]);
  return datagram;
}

TEST(PassThroughTest, AuthenticatesHeadersAndSize) {
  TestPath path;
  const ByteVector datagram = convert_to_pass_through(send_undelivered_fragment(path));
  const auto submit_datagram = [&](ByteVector bytes) {
    return path.receiver.handle_datagram({.bytes = bytes, .arrival_time = path.now}, path.now);
  };
  for (std::size_t bit_index = 0; bit_index < 8 * kFragmentOverhead; ++bit_index) {
    const std::size_t offset = bit_index / 8;
    ByteVector altered = datagram;
    altered[offset < kFragmentHeadersSize ? offset : offset + datagram.size() - kFragmentOverhead] ^=
        1 << (bit_index % 8);
    EXPECT_FALSE(submit_datagram(altered)) << "bit_index " << bit_index;
  }
  ByteVector shortened = datagram;
  shortened.erase(shortened.begin() + kFragmentHeadersSize);
  EXPECT_FALSE(submit_datagram(shortened));
  EXPECT_TRUE(submit_datagram(datagram));
  EXPECT_FALSE(submit_datagram(datagram));
}

TEST(PassThroughTest, GatewaySealsEveryFragment) {
  for (const double loss_rate : {0.0, 0.03}) {
    TestPath path({.delay = 80ms, .loss_rate = loss_rate});
    path.connect_path();
    path.stream_frames(10'000, 4s);
    EXPECT_FALSE(path.frame_delays.empty());
    for (const WireDatagram& datagram : path.sent_datagrams) {
      ASSERT_EQ(datagram.bytes[0] & GatewayHeader::kPassThroughFlag, 0);
    }
  }
}

TEST(PassThroughTest, DropsFragmentWithChangedPayload) {
  TestPath path;
  ByteVector datagram = send_undelivered_fragment(path);
  datagram[datagram.size() / 2] ^= 1;
  const ReceiveCounters counters = path.receiver.get_counters();
  EXPECT_FALSE(path.receiver.handle_datagram({.bytes = datagram, .arrival_time = path.now}, path.now));
  EXPECT_EQ(path.receiver.get_counters(), counters);
}

}  // namespace
}  // namespace vuora
