#include "platform/websocket/websocket_acceptor.h"

#include <gtest/gtest.h>

#include <latch>

#include "platform/io/address.h"
#include "platform/io/socket_pair.h"
#include "platform/websocket/client_frames.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

/// The acceptor's thread waits in its first upgrade until the test has added the others.
class WebSocketAcceptorTest : public testing::Test {
 protected:
  void start_acceptor(WebSocketLimits limits) {
    const auto record_upgrade = [this](FileDescriptor, const SocketAddress& address, std::unique_ptr<StreamLayer>) {
      std::unique_lock lock(mutex_);
      upgraded_ports_.push_back(address.port);
      lock.unlock();
      resume_latch_.wait();
    };
    acceptor_.emplace(CertificateFiles{}, record_upgrade, limits);
    add_connection("127.0.0.1:1");
    EXPECT_TRUE(wait_until([this] { return !get_upgraded_ports().empty(); }));
  }

  void add_connection(std::string_view peer_address) {
    auto [socket, peer_socket] = open_socket_pair();
    peer_sockets_.push_back(std::move(peer_socket));
    acceptor_->add_connection(std::move(socket), resolve_address(peer_address),
                              {kUpgradeRequest.begin(), kUpgradeRequest.end()});
  }

  std::vector<int> get_upgraded_ports() {
    const std::scoped_lock lock(mutex_);
    return upgraded_ports_;
  }

  std::mutex mutex_;
  std::vector<int> upgraded_ports_;
  std::latch resume_latch_{1};
  std::vector<FileDescriptor> peer_sockets_;
  std::optional<WebSocketAcceptor> acceptor_;
};

TEST_F(WebSocketAcceptorTest, AlternatesBetweenSources) {
  start_acceptor({.timeout = kTestTimeout});
  for (const char* address : {"127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.2:5", "127.0.0.2:6"}) {
    add_connection(address);
  }
  resume_latch_.count_down();
  EXPECT_TRUE(wait_until([this] { return get_upgraded_ports().size() == 6; }));
  EXPECT_EQ(get_upgraded_ports(), (std::vector{1, 5, 2, 6, 3, 4}));
}

TEST_F(WebSocketAcceptorTest, ServesNoConnectionBeyondItsCpuBudget) {
  start_acceptor({.timeout = 1s, .max_cpu_fraction = 1e-9});
  add_connection("127.0.0.1:2");
  resume_latch_.count_down();
  EXPECT_TRUE(wait_until([this] { return acceptor_->get_counters().timeout_count == 1; }));
  EXPECT_EQ(get_upgraded_ports(), std::vector{1});
}

TEST_F(WebSocketAcceptorTest, SupportsOnlyPlainLoopbackConnectionsWithoutCertificate) {
  const WebSocketAcceptor acceptor({}, nullptr);
  EXPECT_TRUE(acceptor.supports_connection(resolve_address("[::1]:1"), view_as_bytes("GET /")));
  EXPECT_FALSE(acceptor.supports_connection(resolve_address("192.0.2.1:1"), view_as_bytes("GET /")));
  EXPECT_FALSE(acceptor.supports_connection(resolve_address("127.0.0.1:1"), ByteVector{22, 3, 1, 0, 0}));
}

}  // namespace
}  // namespace vuora
