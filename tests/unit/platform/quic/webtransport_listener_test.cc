#include <gtest/gtest.h>

#include "support/quic_link.h"

namespace vuora {
namespace {

/// Returns the first packet of a new client that has got its Retry at `address`.
ByteVector create_validated_initial(QuicLink& link, const SocketAddress& address) {
  QuicClient client(link.now);
  link.deliver_packet({client.write_packets(link.now).at(0), address});
  client.read_packet(link.last_control_packet, link.now);
  return client.write_packets(link.now).at(0);
}

TEST(WebTransportListenerTest, KeepsNoConnectionAndSendsLittleUntilTheAddressIsProved) {
  QuicLink link;
  const ByteVector initial = link.client.write_packets(link.now).at(0);
  for (int count = 0; count < 2; ++count) link.deliver_packet({initial, link.client_address});
  link.deliver_packet({ByteView(initial).first(1'199), {.port = 2}});

  EXPECT_EQ(link.control_traffic.sent.datagram_count, 1);
  EXPECT_LT(link.last_control_packet.size(), initial.size() / 8);
  EXPECT_TRUE(link.pending_keys.empty());
  EXPECT_FALSE(link.listener.has_ready_turn());
}

TEST(WebTransportListenerTest, RefusesATokenThatIsChangedExpiredOrFromAnotherAddress) {
  QuicLink link;
  const ByteVector initial = create_validated_initial(link, link.client_address);
  ByteVector changed = initial;
  changed.at(30) ^= 1;
  link.deliver_packet({changed, link.client_address});
  link.deliver_packet({initial, {.ip = {192, 0, 2, 9}, .port = 1}});
  link.listener.handle_packet({initial, link.client_address}, link.now + 5s);
  EXPECT_EQ(link.listener.get_counters().failed_count, 3);
  EXPECT_TRUE(link.pending_keys.empty());

  link.deliver_packet({initial, link.client_address});
  EXPECT_EQ(link.pending_keys.size(), 1);
}

TEST(WebTransportListenerTest, ClosesAConnectionThatSendsNoDatagram) {
  QuicLink link;
  link.advance_time(1s);
  EXPECT_TRUE(link.client.is_open);
  EXPECT_EQ(link.pending_keys.size(), 1);
  link.advance_time(WebTransportListener::kTimeout);
  EXPECT_TRUE(link.pending_keys.empty());
  EXPECT_EQ(link.listener.get_counters().timeout_count, 1);
  EXPECT_EQ(link.listener.get_next_timeout(), kNever);
}

TEST(WebTransportListenerTest, FloodEvictsAndDelaysOnlyItsOwnHandshakes) {
  QuicLink link;
  const ByteVector initial = create_validated_initial(link, link.client_address);
  link.deliver_packet({initial, link.client_address});
  for (std::uint16_t port = 0; port < WebTransportListener::kMaxPendingCount + 9; ++port) {
    const SocketAddress address{.ip = {192, 0, 2, 0}, .port = port};
    link.deliver_packet({create_validated_initial(link, address), address});
  }
  EXPECT_EQ(link.pending_keys.size(), WebTransportListener::kMaxPendingCount);
  EXPECT_EQ(link.listener.get_counters().evicted_count, 10);
  EXPECT_TRUE(link.pending_keys.contains(read_quic_key(initial).value()));

  link.control_traffic = {};
  for (int turn = 0; turn < 2; ++turn) link.listener.run_turn(link.now);
  EXPECT_GT(link.control_traffic.delivered.datagram_count, 0);
}

}  // namespace
}  // namespace vuora
