#include "lab/relay/stream_proxy.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "lab/records/table_writer.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/tcp_socket.h"
#include "support/inline_scenario.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

/// One client's connection to its gateway. The test plays the network between the proxy's two ends.
class StreamProxyTest : public testing::Test, public PacketRouter {
 protected:
  void SetUp() override {
    proxy_->add_stream({accept_socket(), header_}, get_monotonic_time());
    proxy_->connect_next_stream(get_monotonic_time());
    gateway_ = accept_socket();
  }

  void route_packet(const PacketHeader& header, ByteView bytes, Timestamp /*send_time*/) override {
    proxy_->deliver_packet(header, bytes);
    routed_size_ += bytes.size();
  }

  [[nodiscard]] RelayConfig create_config() const {
    GatewayRoute route;
    route.ports[Role::client].gateway_address = get_local_address(listener_.get());
    return {.gateways = {route}};
  }

  FileDescriptor accept_socket() {
    EXPECT_TRUE(wait_for_socket(listener_.get(), POLLIN, get_monotonic_time() + 10s));
    return FileDescriptor(::accept(listener_.get(), nullptr, nullptr));
  }

  void tunnel_datagram(std::size_t size) {
    ByteVector record(kRecordHeaderSize + size);
    RecordWriter::write_datagram(ByteVector(size), record);
    ASSERT_EQ(::send(gateway_.get(), record.data(), record.size(), 0), record.size());
    for (routed_size_ = 0; routed_size_ < record.size();) {
      dispatcher_.wait_for_events(10s);
      ASSERT_GT(dispatcher_.dispatch_events(), 0U);
    }
    proxy_->flush_writes();
  }

  TemporaryDirectory directory_;
  Scenario scenario_ = parse_scenario(R"(duration_s = 10
                                         groups = [{name = "a", session_count = 1, trace = "traces/idle.csv"}])");
  PacketHeader header_{.direction = Direction::to_gateway, .peer_role = Role::client};
  FileDescriptor listener_ = open_tcp_listener(resolve_address("127.0.0.1:0"));
  FileDescriptor client_ = start_tcp_connect(get_local_address(listener_.get()));
  FileDescriptor gateway_;
  RelayConfig config_ = create_config();
  EventDispatcher dispatcher_;
  std::unique_ptr<Network> network_ = create_network(scenario_, {directory_.get_path(), "relay"});
  std::optional<StreamProxy> proxy_{std::in_place, config_, dispatcher_, *network_, *this};
  std::size_t routed_size_ = 0;
};

TEST_F(StreamProxyTest, RecordsTunnelledDatagramAsDroppedOnlyAfterTheClientHasClosed) {
  tunnel_datagram(100);
  ::shutdown(client_.get(), SHUT_WR);
  tunnel_datagram(200);
  proxy_.reset();
  network_.reset();
  const std::vector<RelayDropRow> drops = read_table<RelayDropRow>(directory_.get_path());
  ASSERT_EQ(drops.size(), 1U);
  EXPECT_EQ(drops.front().wire_bytes, compute_wire_size(200, IpVersion::v4).count);
}

}  // namespace
}  // namespace vuora
