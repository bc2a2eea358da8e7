#include "gateway/data_plane/tunnel_congestion_control.h"

#include <gmock/gmock.h>
#include <linux/inet_diag.h>
#include <netinet/tcp.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "platform/io/address.h"
#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

TEST(TunnelCongestionControlTest, RestartsBbrBeforeItsMinimumRoundTripExpires) {
  const FileDescriptor listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
  if (!select_congestion_control(listener.get(), "bbr")) GTEST_SKIP() << "the kernel refuses BBR";
  const FileDescriptor sender = start_tcp_connect(get_local_address(listener.get()));
  ASSERT_TRUE(wait_for_socket(sender.get(), POLLOUT, kNever));
  const auto has_bandwidth_sample = [&] {
    const auto info = get_socket_option<tcp_bbr_info>(sender.get(), IPPROTO_TCP, TCP_CC_INFO);
    return info.bbr_bw_lo > 0 || info.bbr_bw_hi > 0;
  };
  TunnelCongestionControl control(0);
  control.update_algorithm(sender.get(), Timestamp{10s});
  const std::string payload(1'000, 'x');
  ASSERT_EQ(::send(sender.get(), payload.data(), payload.size(), 0), std::ssize(payload));
  while (has_unacknowledged_segments(sender.get())) std::this_thread::sleep_for(1ms);

  control.update_algorithm(sender.get(), Timestamp{11s});
  EXPECT_TRUE(has_bandwidth_sample());
  control.update_algorithm(sender.get(), Timestamp{14'500ms});
  EXPECT_FALSE(has_bandwidth_sample());
}

TEST(TunnelCongestionControlTest, WarnsOnceIfTheKernelLacksTheAlgorithm) {
  const FileDescriptor socket = open_tcp_listener(resolve_address("127.0.0.1:0"));
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(8);
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  for (int tunnel_index = 0; tunnel_index < 2; ++tunnel_index) {
    TunnelCongestionControl(0, "absent").update_algorithm(socket.get(), Timestamp{10s});
  }
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(sink->last_formatted(), testing::ElementsAre(testing::HasSubstr("load the module tcp_absent")));
}

}  // namespace
}  // namespace vuora
