#include "gateway/data_plane/tunnel_congestion_control.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

constexpr Duration kRetransmissionCheckInterval = 100ms;
/// BBR versions 2 and 3 measure the round trip after 5 s.
constexpr Duration kBbrRestartInterval = 4s;

}  // namespace

void TunnelCongestionControl::update_algorithm(int socket, Timestamp now) {
  if (now < update_time_) return;
  update_time_ = now + kRetransmissionCheckInterval;
  if (get_socket_option<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_total_retrans < min_retransmission_count_) return;
  // The kernel initializes an algorithm only if it replaces another. The congestion window is kept.
  select_unpaced_congestion_control(socket);
  if (select_congestion_control(socket, algorithm_)) {
    update_time_ = now + kBbrRestartInterval;
    return;
  }
  update_time_ = kNever;
  static std::atomic_flag has_warned;
  if (has_warned.test_and_set()) return;
  spdlog::warn("the kernel refuses the congestion control {0}, so lossy tunnels are slow; load the module tcp_{0}",
               algorithm_);
}

}  // namespace vuora
