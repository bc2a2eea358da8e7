#include <gtest/gtest-spi.h>
#include <sys/socket.h>

#include "platform/io/address.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

// Expected to fail: journal/bug-udp-flood.md.
TEST(UdpFloodTest, OneSourceCannotFillTheReceiveBuffer) {
  const FileDescriptor receiver = open_udp_socket(resolve_address("127.0.0.1:0"), {.receive_buffer_bytes = 65'536});
  sockaddr_storage destination{};
  socklen_t length = sizeof(destination);
  ASSERT_EQ(::getsockname(receiver.get(), reinterpret_cast<sockaddr*>(&destination), &length), 0);
  const auto send_datagrams = [&](std::string_view source, char content, int datagram_count) {
    const FileDescriptor sender = open_udp_socket(resolve_address(source), {});
    for (int count = 0; count < datagram_count; ++count) {
      ::sendto(sender.get(), &content, 1, 0, reinterpret_cast<const sockaddr*>(&destination), length);
    }
  };
  send_datagrams("127.0.0.2:0", 'a', 1'000);
  send_datagrams("127.0.0.3:0", 'b', 1);
  bool has_second_source = false;
  for (char content = 0; ::recv(receiver.get(), &content, 1, 0) == 1;) {
    has_second_source = has_second_source || content == 'b';
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_second_source), "has_second_source");
}

}  // namespace
}  // namespace vuora
