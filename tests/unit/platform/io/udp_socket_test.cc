#include "platform/io/udp_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "platform/io/address.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

using testing::ElementsAre;

/// Sends three bursts of three datagrams. Each datagram is filled with its own number, from 0 to 8.
class UdpSocketTest : public testing::Test {
 protected:
  static constexpr std::size_t kSegmentSize = 1'200;

  void SetUp() override {
    for (std::uint8_t number = 0; number < 9; ++number) bytes_.insert(bytes_.end(), kSegmentSize, number);
    for (std::size_t index = 0; index < 3; ++index) {
      batch_.push_back(
          {get_segment(ByteView(bytes_), 3 * kSegmentSize, index), kSegmentSize, get_local_address(receiver_.get())});
    }
  }

  std::vector<std::size_t> send_batch(UdpSender sender) {
    sender.send_batch(sender_.get(), batch_);
    return {batch_[0].accepted_count, batch_[1].accepted_count, batch_[2].accepted_count};
  }

  std::vector<int> receive_numbers() {
    std::vector<int> numbers;
    UdpReceiver receiver(4);
    for (pollfd request{.fd = receiver_.get(), .events = POLLIN}; ::poll(&request, 1, 50) == 1;) {
      for (const ReceivedSegments& segments : receiver.receive_batch(receiver_.get())) {
        for (std::size_t index = 0; index < segments.get_datagram_count(); ++index) {
          numbers.push_back(segments.get_datagram(index).back());
        }
      }
    }
    return numbers;
  }

  SocketAddress loopback_ = resolve_address("127.0.0.1:0");
  FileDescriptor sender_ = open_udp_socket(loopback_, {.report_errors = true});
  FileDescriptor receiver_ = open_udp_socket(loopback_, {});
  ByteVector bytes_;
  std::vector<OutgoingSegments> batch_;
};

TEST_F(UdpSocketTest, ContinuesAfterPartialAcceptance) {
  UdpSender sender(
      [](int socket, mmsghdr* messages, unsigned, int flags) { return ::sendmmsg(socket, messages, 1, flags); });
  EXPECT_THAT(send_batch(std::move(sender)), ElementsAre(3, 3, 3));
  EXPECT_THAT(receive_numbers(), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8));
}

TEST_F(UdpSocketTest, SendsEachDatagramOnceWhenGsoStartsToFailAndBufferFills) {
  int accepted_message_count = 0;
  UdpSender sender([&](int socket, mmsghdr* messages, unsigned, int flags) {
    const bool refuses_gso = accepted_message_count >= 1 && messages->msg_hdr.msg_controllen != 0;
    if (refuses_gso || accepted_message_count == 6) {
      errno = refuses_gso ? EIO : EAGAIN;
      return -1;
    }
    ++accepted_message_count;
    return ::sendmmsg(socket, messages, 1, flags);
  });
  EXPECT_THAT(send_batch(std::move(sender)), ElementsAre(3, 3, 2));
  EXPECT_THAT(receive_numbers(), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
}

TEST_F(UdpSocketTest, SendsSingleDatagramsWithoutSegmentationAndStopsAtFullBuffer) {
  batch_[0].permits_segmentation = batch_[1].permits_segmentation = false;
  std::vector<std::size_t> message_sizes;
  UdpSender sender([&](int socket, mmsghdr* messages, unsigned, int flags) {
    message_sizes.push_back(messages->msg_hdr.msg_iov->iov_len / kSegmentSize);
    errno = EAGAIN;
    return message_sizes.size() == 5 ? -1 : ::sendmmsg(socket, messages, 1, flags);
  });
  EXPECT_THAT(send_batch(std::move(sender)), ElementsAre(3, 1, 3));
  EXPECT_THAT(message_sizes, ElementsAre(1, 1, 1, 1, 1, 3));
  EXPECT_THAT(receive_numbers(), ElementsAre(0, 1, 2, 3, 6, 7, 8));
}

TEST_F(UdpSocketTest, FallsBackWhenTheKernelRefusesGsoWithEinval) {
  set_socket_option(sender_.get(), SOL_SOCKET, SO_NO_CHECK, 1);
  EXPECT_THAT(send_batch(UdpSender()), ElementsAre(3, 3, 3));
  EXPECT_THAT(receive_numbers(), ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8));
}

TEST_F(UdpSocketTest, InvalidDestinationDoesNotDisableGso) {
  batch_[0].destination.port = 0;
  unsigned last_message_count = 0;
  send_batch(UdpSender([&](int socket, mmsghdr* messages, unsigned count, int flags) {
    last_message_count = count;
    return ::sendmmsg(socket, messages, count, flags);
  }));
  EXPECT_EQ(last_message_count, 2U);
}

TEST_F(UdpSocketTest, RouteThatRefusesGsoDoesNotDisableItForOthers) {
  std::vector<std::size_t> message_sizes;
  UdpSender sender([&](int socket, mmsghdr* messages, unsigned, int flags) {
    const iovec& buffer = *messages->msg_hdr.msg_iov;
    if (buffer.iov_base == bytes_.data() && buffer.iov_len > kSegmentSize) {
      errno = EIO;
      return -1;
    }
    message_sizes.push_back(buffer.iov_len / kSegmentSize);
    return ::sendmmsg(socket, messages, 1, flags);
  });
  for (int count = 0; count < 2; ++count) sender.send_batch(sender_.get(), batch_);
  EXPECT_THAT(message_sizes, ElementsAre(1, 1, 1, 3, 3, 1, 1, 1, 3, 3));
}

TEST_F(UdpSocketTest, QueueDropOnOneRouteDoesNotAffectOthers) {
  UdpSender sender([&](int socket, mmsghdr* messages, unsigned, int flags) {
    errno = ENOBUFS;
    return messages->msg_hdr.msg_iov->iov_base == bytes_.data() ? -1 : ::sendmmsg(socket, messages, 1, flags);
  });
  EXPECT_THAT(send_batch(std::move(sender)), ElementsAre(0, 3, 3));
  EXPECT_FALSE(batch_[0].has_send_error);
}

TEST_F(UdpSocketTest, SendsWithSameAddressAndDscpWhileSharedBufferIsFull) {
  constexpr int kTrafficClass = 34 << 2;
  sender_ = open_udp_socket(loopback_, {.reuse_port = true});
  set_socket_option(sender_.get(), IPPROTO_IP, IP_TOS, kTrafficClass);
  UdpSender sender([&](int socket, mmsghdr* messages, unsigned, int flags) {
    EXPECT_EQ(get_local_address(socket), get_local_address(sender_.get()));
    EXPECT_EQ(get_socket_option<int>(socket, IPPROTO_IP, IP_TOS), kTrafficClass);
    const bool is_full = socket == sender_.get() || messages->msg_hdr.msg_iov->iov_base == bytes_.data();
    errno = EAGAIN;
    return is_full ? -1 : ::sendmmsg(socket, messages, 1, flags);
  });
  sender.enable_overflow_sockets(sender_.get());
  EXPECT_THAT(send_batch(std::move(sender)), ElementsAre(0, 3, 3));
  EXPECT_THAT(receive_numbers(), ElementsAre(3, 4, 5, 6, 7, 8));
}

TEST_F(UdpSocketTest, KeepsOneOverflowSocketForEachDestinationUntilItIsIdle) {
  sender_ = open_udp_socket(loopback_, {.reuse_port = true});
  OverflowSockets sockets(sender_.get());
  const std::optional<int> first_socket = sockets.find_or_open_socket({.port = 1}, Timestamp{1s});
  EXPECT_NE(sockets.find_or_open_socket({.port = 2}, Timestamp{1s}), first_socket);
  EXPECT_EQ(sockets.find_or_open_socket({.port = 1}, Timestamp{9s}), first_socket);
  sockets.close_idle_sockets(Timestamp{10s});
  EXPECT_FALSE(sockets.is_empty());
  sockets.close_idle_sockets(Timestamp{20s});
  EXPECT_TRUE(sockets.is_empty());
}

TEST_F(UdpSocketTest, IcmpErrorOfOnePeerDoesNotAffectOthers) {
  batch_[0].destination = get_local_address(open_udp_socket(loopback_, {}).get());
  EXPECT_THAT(send_batch(UdpSender()), ElementsAre(3, 3, 3));
  EXPECT_THAT(receive_numbers(), ElementsAre(3, 4, 5, 6, 7, 8));
}

TEST_F(UdpSocketTest, SkipsDestinationThatKeepsFailing) {
  batch_[1].destination.port = 0;
  EXPECT_THAT(send_batch(UdpSender()), ElementsAre(3, 0, 3));
  EXPECT_THAT(receive_numbers(), ElementsAre(0, 1, 2, 6, 7, 8));
  EXPECT_FALSE(batch_[0].has_send_error);
  EXPECT_TRUE(batch_[1].has_send_error);
}

}  // namespace
}  // namespace vuora
