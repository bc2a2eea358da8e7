#include "core/session/gateway/desktop_channel.h"

#include <gtest/gtest.h>

#include "support/gateway_fakes.h"

namespace vuora {
namespace {

class DesktopChannelTest : public testing::Test, private GatewayIo {
 protected:
  static constexpr SocketAddress kStreamAddress{.ip = {10, 0, 0, 1}, .port = 5};

  /// Delivers an authentic probe from `source`, and returns whether it was accepted.
  bool deliver_probe(const SocketAddress& source) {
    ByteVector datagram(kIngestOverhead);
    sealer_.seal_datagram(DatagramType::ingest, ByteVector(sizeof(IngestDatagramHeader)), datagram);
    const bool is_accepted = channel_.handle_datagram({.bytes = datagram, .route = {source}}).has_value();
    channel_.get_channel().handle_timeout();
    return is_accepted;
  }

  std::vector<SocketAddress> destinations_;

 private:
  Timestamp send_bursts(std::span<OutgoingBurst> /*bursts*/) override { return context_.time; }
  void send_stream_message(StreamId /*stream_id*/, ByteView /*message*/) override {}
  void send_ingest_datagram(StreamId /*stream_id*/, const SocketAddress& address, ByteView /*datagram*/) override {
    destinations_.push_back(address);
  }
  bool is_stream_writable(StreamId /*stream_id*/) override { return true; }
  SocketAddress get_peer_address(StreamId /*stream_id*/) override { return kStreamAddress; }
  void close_stream(StreamId /*stream_id*/) override {}

  FakePolicy policy_;
  FakeLedger ledger_;
  GatewayCoreConfig config_;
  GatewayCore core_{config_, policy_, ledger_, Timestamp{1h}};
  BufferPool pool_;
  FlowScheduler scheduler_{core_.get_uplink(), 0};
  ShardContext context_{.core = core_, .io = *this, .pool = pool_, .scheduler = scheduler_, .time = Timestamp{1h}};
  DesktopChannel channel_{context_, 1, 1, {.send = {1}, .receive = {2}}};
  DatagramSealer sealer_{1, {2}};
};

TEST_F(DesktopChannelTest, AnswersOnlyTheIpAddressOfTheStream) {
  EXPECT_FALSE(deliver_probe({.ip = {10, 0, 0, 2}, .port = 6}));
  EXPECT_TRUE(destinations_.empty());

  const SocketAddress source{.ip = kStreamAddress.ip, .port = 6};
  EXPECT_TRUE(deliver_probe(source));
  EXPECT_EQ(destinations_, std::vector{source});
}

TEST_F(DesktopChannelTest, RefusesDatagramsBeyondHalfASecondOfItsRateLimit) {
  int accepted_count = 0;
  for (int index = 0; index < 12'000; ++index) accepted_count += deliver_probe(kStreamAddress) ? 1 : 0;
  EXPECT_NEAR(accepted_count, 10'000, 2);
}

}  // namespace
}  // namespace vuora
