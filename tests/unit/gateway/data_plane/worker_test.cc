#include "gateway/data_plane/worker.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/tcp_socket.h"
#include "support/gateway_fakes.h"
#include "support/raw_endpoint.h"

namespace vuora {
namespace {

class WorkerTest : public testing::Test {
 protected:
  /// Runs an iteration after each call of `send_input`, and returns the number of events that count for moderation.
  std::size_t count_events(int input_count, const std::function<void()>& send_input) {
    std::size_t event_count = 0;
    for (int index = 0; index < input_count; ++index) {
      send_input();
      event_count += worker.run_iteration().get_total();
    }
    return event_count;
  }

  void send_forged_datagrams(std::size_t count) {
    const ByteVector datagram(100);
    std::vector batch(count, OutgoingSegments{datagram, datagram.size(), udp_address});
    UdpSender().send_batch(open_udp_socket(bind_address, {}).get(), batch);
    ASSERT_TRUE(wait_for_socket(worker.get_deferrable_descriptor(), POLLIN, get_monotonic_time() + kTestTimeout));
  }

  FakePolicy policy;
  FakeLedger ledger;
  GatewayCoreConfig config;
  GatewayCore core{config, policy, ledger, get_monotonic_time()};
  SocketAddress bind_address = resolve_address("127.0.0.1:0");
  FileDescriptor udp_socket = open_udp_socket(bind_address, {});
  SocketAddress udp_address = get_local_address(udp_socket.get());
  Worker worker{core, 0, std::move(udp_socket), open_udp_socket(bind_address, {}), nullptr};
};

TEST_F(WorkerTest, ExcludesRejectedDatagramsFromModeration) {
  EXPECT_EQ(count_events(10, [&] { send_forged_datagrams(4); }), 0U);
}

TEST_F(WorkerTest, AlternatesBetweenADatagramFloodAndOtherWork) {
  send_forged_datagrams(200);
  worker.run_iteration();
  EXPECT_TRUE(wait_for_socket(worker.get_deferrable_descriptor(), POLLIN, get_monotonic_time() + kTestTimeout));
  EXPECT_EQ(worker.get_wake_time(), Worker::kNoWait);
  count_events(3, [] {});
  EXPECT_EQ(worker.get_wake_time(), kNever);
}

TEST_F(WorkerTest, LimitsOneStreamsContributionToModeration) {
  const FileDescriptor listener = open_tcp_listener(bind_address);
  BufferPool pool;
  RecordStream desktop(start_tcp_connect(get_local_address(listener.get())), {}, 0, pool);
  ASSERT_TRUE(wait_for_socket(listener.get(), POLLIN, get_monotonic_time() + kTestTimeout));
  worker.add_connection({.socket = FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)),
                         .claims = FakePolicy::create_token(1, Role::desktop).claims});
  Encoder encoder;
  desktop.queue_message(encoder.encode_message(DesktopToGateway{Hello{}}));

  const Timestamp start_time = get_monotonic_time();
  const std::size_t event_count = count_events(1'000, [&] {
    desktop.queue_message(encoder.encode_message(DesktopToGateway{CursorUpdate{}}));
    desktop.flush_output();
  });
  EXPECT_GE(event_count, 32U);
  EXPECT_LE(event_count, 40 + static_cast<std::size_t>((get_monotonic_time() - start_time) / 2ms));
}

}  // namespace
}  // namespace vuora
