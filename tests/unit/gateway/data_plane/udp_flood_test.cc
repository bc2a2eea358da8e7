#include <gtest/gtest.h>

#include "core/protocol/datagram_prefix.h"
#include "gateway/data_plane/flood_filter.h"
#include "platform/io/address.h"

namespace vuora {
namespace {

struct FloodAddresses {
  std::string bind_address;
  std::string client_address;
  std::string flood_address;
};

class UdpFloodTest : public testing::Test {
 protected:
  static constexpr SessionId kClientSessionId = 0x1234'5678'9abc'def0;
  static constexpr int kClientDatagramCount = 10;

  void open_receiver(const FloodAddresses& addresses) {
    receiver_ = open_udp_socket(resolve_address(addresses.bind_address), {.receive_buffer_bytes = 200'000});
    filter_.emplace(receiver_.get(), now_);
    client_address_ = resolve_address(addresses.client_address);
    flood_address_ = resolve_address(addresses.flood_address);
  }

  void send_datagrams(const SocketAddress& source, SessionId session_id, bool is_authentic, int datagram_count) {
    ByteVector bytes(kDatagramPrefixSize);
    bytes[0] = is_authentic ? 1 : 0;
    boost::endian::store_big_u64(&bytes[kSessionIdOffset], session_id);
    SocketAddress destination = source;
    destination.port = get_local_address(receiver_.get()).port;
    std::vector<OutgoingSegments> batch(datagram_count, {bytes, bytes.size(), destination});
    UdpSender().send_batch(open_udp_socket(source, {}).get(), batch);
  }

  /// Sends the flood and then the client's datagrams, and returns how many of the latter arrive.
  int run_interval(SessionId flood_session_id, int flood_count = 4'000) {
    for (int count = 0; count < 4; ++count) {
      read_datagrams();
      send_datagrams(flood_address_, flood_session_id, false, flood_count / 4);
    }
    send_datagrams(client_address_, kClientSessionId, true, kClientDatagramCount);
    const int authentic_count = read_datagrams();
    now_ += FloodFilter::kUpdateInterval;
    filter_->update_filter(rejected_count_, now_);
    return authentic_count;
  }

  int read_datagrams() {
    int authentic_count = 0;
    UdpReceiver reader(1'024, 64);
    for (const ReceivedSegments& datagram : reader.receive_batch(receiver_.get())) {
      authentic_count += datagram.bytes[0];
      rejected_count_ += 1 - datagram.bytes[0];
      if (filter_->is_active()) filter_->record_datagram(datagram, datagram.bytes[0] == 1);
    }
    return authentic_count;
  }

  FileDescriptor receiver_;
  std::optional<FloodFilter> filter_;
  SocketAddress client_address_;
  SocketAddress flood_address_;
  std::uint64_t rejected_count_ = 0;
  Timestamp now_;
};

TEST_F(UdpFloodTest, OneSourceCannotFillTheReceiveBuffer) {
  for (const auto& addresses :
       {FloodAddresses{"0.0.0.0:0", "127.0.0.3:0", "127.0.0.2:0"},
        FloodAddresses{"[::]:0", "127.0.0.3:0", "127.0.0.2:0"}, FloodAddresses{"[::]:0", "[::1]:0", "[::1]:0"}}) {
    SCOPED_TRACE(addresses.bind_address + " " + addresses.client_address);
    open_receiver(addresses);
    const SessionId flood_session_id = client_address_ == flood_address_ ? 1 : kClientSessionId;
    EXPECT_EQ(run_interval(flood_session_id), 0);
    for (SessionId offset = 0; offset < 1'000; ++offset)
      filter_->add_client(client_address_, kClientSessionId + offset);
    run_interval(flood_session_id);
    EXPECT_EQ(run_interval(flood_session_id), kClientDatagramCount);
    EXPECT_EQ(run_interval(flood_session_id), kClientDatagramCount);

    run_interval(flood_session_id, 0);
    send_datagrams(flood_address_, 1, true, kClientDatagramCount);
    EXPECT_EQ(read_datagrams(), kClientDatagramCount);
  }
}

TEST_F(UdpFloodTest, PassesSourceOfAuthenticDatagramsAndNotKnownClientThatFloods) {
  open_receiver({"0.0.0.0:0", "127.0.0.3:0", "127.0.0.2:0"});
  EXPECT_EQ(run_interval(1), 0);
  filter_->add_client(flood_address_, 1);
  for (int count = 0; count < 40; ++count) {
    send_datagrams(flood_address_, 1, false, 100);
    read_datagrams();
  }
  run_interval(1, 0);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(run_interval(1), kClientDatagramCount);
}

}  // namespace
}  // namespace vuora
