#include "platform/io/connection_server.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "platform/io/clock.h"
#include "platform/io/os.h"
#include "platform/io/socket_pair.h"
#include "platform/io/tcp_socket.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

/// Adds a connection that calls `handle_byte` for each byte of input, and returns its other end.
FileDescriptor add_test_connection(ConnectionServer& server, const std::function<void()>& handle_byte) {
  auto sockets = open_socket_pair();
  const auto socket = std::make_shared<FileDescriptor>(std::move(sockets[0]));
  server.add_connection(socket->get(), [socket, handle_byte] {
    std::array<std::uint8_t, 1> byte{};
    if (receive_from_socket(socket->get(), byte).size == 0) return false;
    handle_byte();
    return true;
  });
  return std::move(sockets[1]);
}

TEST(ConnectionServerTest, ServesMoreConnectionsThanThreads) {
  std::atomic<int> byte_count = 0;
  ConnectionServer server(2, 1h);
  std::vector<FileDescriptor> sockets(50);
  for (FileDescriptor& socket : sockets) socket = add_test_connection(server, [&] { ++byte_count; });
  for (const FileDescriptor& socket : sockets) std::ignore = send_to_socket(socket.get(), view_as_bytes("abc"));
  EXPECT_TRUE(wait_until([&] { return byte_count == 150; }));
}

TEST(ConnectionServerTest, ClosesIdleConnectionAndServesLaterOne) {
  std::atomic<int> byte_count = 0;
  ConnectionServer server(2, 20ms);
  const FileDescriptor idle_socket = add_test_connection(server, [] {});
  EXPECT_TRUE(wait_for_socket(idle_socket.get(), POLLRDHUP, get_monotonic_time() + kTestTimeout));

  EXPECT_TRUE(wait_until([&] {
    const FileDescriptor socket = add_test_connection(server, [&] { ++byte_count; });
    std::ignore = send_to_socket(socket.get(), view_as_bytes("a"));
    return byte_count > 0;
  }));
}

}  // namespace
}  // namespace vuora
