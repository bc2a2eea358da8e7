#include "platform/io/tcp_socket.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <thread>

#include "platform/io/address.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

// A full receive window leaves the sender as a lost route does: with queued bytes, and no segment in flight.
TEST(TcpSocketTest, UnsentBytesCountAsUnacknowledged) {
  const FileDescriptor listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
  const FileDescriptor sender = start_tcp_connect(get_local_address(listener.get()));
  ASSERT_TRUE(wait_for_socket(sender.get(), POLLOUT, kNever));
  EXPECT_FALSE(has_unacknowledged_segments(sender.get()));

  const std::string payload(64'000, 'x');
  for (int attempt = 0; attempt < 100; ++attempt) {
    while (::send(sender.get(), payload.data(), payload.size(), 0) > 0) continue;
    if (get_socket_option<tcp_info>(sender.get(), IPPROTO_TCP, TCP_INFO).tcpi_unacked == 0) break;
    std::this_thread::sleep_for(5ms);
  }

  EXPECT_TRUE(has_unacknowledged_segments(sender.get()));
}

}  // namespace
}  // namespace vuora
