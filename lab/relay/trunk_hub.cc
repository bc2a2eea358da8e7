#include "lab/relay/trunk_hub.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <thread>

#include "lab/relay/host_connection.h"
#include "platform/io/clock.h"
#include "platform/io/process_settings.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

constexpr Duration kTrunkPollInterval = 1ms;
/// These bound the packet rate of a host, and the delay that a link must hide.
constexpr Duration kFlushIntervalPerTrunk = 250us;
constexpr Duration kMaxFlushInterval = 10ms;
/// One read in each poll carries 8 Gbps.
constexpr std::size_t kTrunkReadSize = 1'000'000;

}  // namespace

void TrunkHub::connect_trunks(const RelayConfig& config, const ClusterKey& key, PacketHandler handle_packet) {
  handle_packet_ = std::move(handle_packet);
  scratch_.resize(kTrunkReadSize);
  const std::vector<SocketAddress>& addresses = config.trunk_addresses;
  std::uint32_t host_index = config.host_index + 1;
  for (TlsConnection& connection : accept_hosts(addresses[config.host_index], key, host_index, addresses.size())) {
    add_trunk(host_index++, std::move(connection));
  }
  // The next lower host connects onward only after this one has reached it.
  for (host_index = config.host_index; host_index-- > 0;) {
    add_trunk(host_index, connect_host(addresses[host_index], key, config.host_index));
  }
}

Duration TrunkHub::get_flush_interval() const {
  return std::clamp(std::ssize(trunks_) * kFlushIntervalPerTrunk, kTrunkPollInterval, kMaxFlushInterval);
}

void TrunkHub::run_loop(const std::stop_token& stop_token, Timestamp start_time) {
  set_thread_name("relay-trunks");
  for (Timestamp flush_time = start_time; !stop_token.stop_requested();) {
    const Timestamp now = get_monotonic_time();
    for (auto& [host_index, trunk] : trunks_) {
      if (now >= flush_time || trunk.has_full_batch()) trunk.flush_packets();
    }
    flush_time = std::max(flush_time, now + get_flush_interval() - (now - start_time) % get_flush_interval());
    dispatcher_.dispatch_events();
    if (!dispatcher_.has_more_events()) std::this_thread::sleep_until(std::min(flush_time, now + kTrunkPollInterval));
  }
  std::uint32_t retransmission_count = 0;
  for (const auto& [host_index, trunk] : trunks_) {
    retransmission_count += get_socket_option<tcp_info>(trunk.get_socket(), IPPROTO_TCP, TCP_INFO).tcpi_total_retrans;
  }
  fmt::print(stderr, "trunks: {} TCP retransmissions\n", retransmission_count);
}

void TrunkHub::add_trunk(std::uint32_t host_index, TlsConnection connection) {
  Trunk& trunk = trunks_.try_emplace(host_index, std::move(connection), pool_).first->second;
  dispatcher_.watch_descriptor(trunk.get_socket(), EPOLLIN, [this, &trunk](std::uint32_t) {
    if (!trunk.receive_packets(scratch_, handle_packet_)) dispatcher_.watch_descriptor(trunk.get_socket(), 0);
  });
}

}  // namespace vuora
