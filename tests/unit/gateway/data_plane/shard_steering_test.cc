#include "gateway/data_plane/shard_steering.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <random>

#include "core/protocol/datagram_prefix.h"
#include "core/session/gateway/shard_hash.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

std::size_t count_busiest_shard(std::size_t shard_count, std::uint64_t session_count, const auto& create_id) {
  std::vector<std::size_t> counts(shard_count);
  for (std::uint64_t index = 0; index < session_count; ++index)
    ++counts[compute_shard_index(create_id(index), shard_count)];
  return std::ranges::max(counts);
}

TEST(ShardSteeringTest, SpreadsIdsOfCommonForms) {
  constexpr std::uint64_t kSnowflakeBase = (std::uint64_t{500'000'000'000} << 22) | (7U << 12);
  for (const std::size_t shard_count : {2, 3, 8, 12, 16}) {
    // Random ids exceed this in fewer than one of a million trials.
    const double mean_count = 1'000.0 / static_cast<double>(shard_count);
    const double max_count = mean_count + (6 * std::sqrt(mean_count));
    for (int shift = 0; shift < 54; ++shift) {
      EXPECT_LE(count_busiest_shard(shard_count, 1'000, [&](auto index) { return kSnowflakeBase + (index << shift); }),
                max_count)
          << "shift " << shift;
      EXPECT_LE(count_busiest_shard(shard_count, 1'000, [&](auto index) { return (index << shift) | index; }),
                max_count)
          << "shift " << shift;
    }
    for (std::uint64_t step = 1; step < 2'000; ++step) {
      EXPECT_LE(count_busiest_shard(shard_count, 1'000, [&](auto index) { return index * step; }), max_count)
          << "step " << step;
    }
  }
}

TEST(ShardSteeringTest, CounterFillsShardsEvenly) { EXPECT_EQ(count_busiest_shard(8, 1'024, std::identity{}), 128U); }

TEST(ShardSteeringTest, KernelSelectsComputedShard) {
  std::vector<FileDescriptor> sockets;
  sockets.push_back(open_udp_socket(resolve_address("127.0.0.1:0"), {.reuse_port = true}));
  const SocketAddress address = get_local_address(sockets.front().get());
  while (sockets.size() < 5) sockets.push_back(open_udp_socket(address, {.reuse_port = true}));
  attach_steering_program(sockets.front().get(), sockets.size());
  const FileDescriptor sender = open_udp_socket(resolve_address("127.0.0.1:0"), {});
  UdpReceiver receiver(1);
  std::mt19937_64 random(1);
  for (int shift = 0; shift < 64; ++shift) {
    const SessionId session_id = random() >> shift;
    ByteVector bytes(kDatagramPrefixSize);
    boost::endian::store_big_u64(&bytes[kSessionIdOffset], session_id);
    OutgoingSegments segments{bytes, bytes.size(), address};
    UdpSender().send_batch(sender.get(), {&segments, 1});

    const int socket = sockets[compute_shard_index(session_id, sockets.size())].get();
    ASSERT_TRUE(wait_for_socket(socket, POLLIN, get_monotonic_time() + 10s)) << "session_id " << session_id;
    EXPECT_EQ(read_session_id(receiver.receive_batch(socket).front().bytes), session_id);
  }
}

}  // namespace
}  // namespace vuora
