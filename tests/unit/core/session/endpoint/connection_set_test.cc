#include "core/session/endpoint/common/connection_set.h"

#include <gtest/gtest.h>

#include "core/session/endpoint/client/client_side_connection.h"

namespace vuora {
namespace {

struct DialCountingIo final : EndpointIo {
  void open_connection(ConnectionHandle, const std::string&, const Token&, DialRequest) override { ++dial_count; }
  void close_connection(ConnectionHandle) override {}
  void send_stream_message(ConnectionHandle, ByteView, ByteView) override {}
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle) const override { return 0; }
  void send_datagram(ConnectionHandle, ByteView, bool) override {}

  int dial_count = 0;
};

TEST(ConnectionSetTest, RedialsAtOnceOnlyAfterFirstRelease) {
  EndpointConfig config;
  config.gateways.push_back({0, "desktop:1", "client:1"});
  DialCountingIo io;
  ConnectionSet<ClientSideConnection> connections(config, io, config.token);
  Timestamp now{1s};
  for (const int expected_dial_count : {1, 2, 2}) {
    connections.require_gateway(0, DialPolicy::Payer::needed, now);
    EXPECT_EQ(io.dial_count, expected_dial_count);
    now += 2s;
    connections.release_standbys(nullptr, now);
    connections.erase_finished_connections();
  }
}

}  // namespace
}  // namespace vuora
