#include "load.h"

#include <fmt/core.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <netpacket/packet.h>

#include <barrier>
#include <future>
#include <thread>

#include "cpu_time.h"
#include "endpoints.h"
#include "platform/io/clock.h"
#include "platform/io/socket_option.h"
#include "share_meter.h"

namespace vuora {
namespace {

/// A frame that has not arrived this long after the capture ends is lost.
constexpr Duration kDrainDuration = 1s;
/// Holds a second of the bottleneck's packets.
constexpr int kCaptureBufferBytes = 64'000'000;

/// Counts IP bytes by destination port. Whole frames are too coarse: one is a tenth of a flow's bytes in a second.
ShareMeter capture_packets(const std::string& interface, Timestamp begin, Timestamp end) {
  const FileDescriptor socket(check_system_call(::socket(AF_PACKET, SOCK_DGRAM, 0), "open packet socket"));
  set_socket_option(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, kCaptureBufferBytes);
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_IP),
                            .sll_ifindex = static_cast<int>(::if_nametoindex(interface.c_str()))};
  if (address.sll_ifindex == 0) throw std::runtime_error("--interface names no interface: " + interface);
  check_system_call(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "bind packet socket");
  ShareMeter meter(begin, end);
  struct {
    iphdr ip;
    udphdr transport;  // TCP has its ports at the same offsets.
  } headers{};
  // Polling spares the forwarding path a wake-up for each packet.
  for (; get_monotonic_time() < end; std::this_thread::sleep_for(1ms)) {
    ssize_t size = 0;
    while ((size = ::recv(socket.get(), &headers, sizeof(headers), MSG_TRUNC | MSG_DONTWAIT)) > 0) {
      meter.record_bytes(headers.transport.dest, size, get_monotonic_time());
    }
  }
  return meter;
}

double measure_cores(int pid, Timestamp begin, Timestamp end) {
  clockid_t clock{};
  if (::clock_getcpuclockid(pid, &clock) != 0) throw std::runtime_error(fmt::format("no process has the id {}", pid));
  std::this_thread::sleep_until(begin);
  const Duration initial_cpu_time = read_cpu_time(clock);
  std::this_thread::sleep_until(end);
  return to_seconds(read_cpu_time(clock) - initial_cpu_time) / to_seconds(end - begin);
}

void print_figures(const Scenario& scenario, const MeasuredSessions& sessions, double cores) {
  Distribution delays;
  PayloadBytes received_size;
  for (const SessionPlan& plan : scenario.sessions) {
    if (plan.group_index == 0) delays.add_samples(sessions[plan.session_id].compute_delays(plan));
    received_size += sessions[plan.session_id].get_received_size();
  }
  const double payload_mbps = (received_size / (scenario.duration - scenario.warmup)).to_mbps();
  fmt::print("p50_ms {}\np99_ms {}\n", delays.compute_quantile(0.5).value(), delays.compute_quantile(0.99).value());
  fmt::print("payload_mbps {}\ncores {}\ngbps_per_core {}\n", payload_mbps, cores, payload_mbps / 1'000 / cores);
}

}  // namespace

void run_load(const PeerOptions& options, int gateway_pid, const std::string& interface) {
  const Scenario& scenario = options.scenario;
  MeasuredSessions sessions;
  Timestamp start_time;
  for (const SessionPlan& plan : scenario.sessions) sessions.emplace_back(scenario, plan, start_time);

  const auto thread_count = static_cast<std::ptrdiff_t>(2 * options.shard_count) + 1;
  std::barrier barrier(thread_count, [&]() noexcept { start_time = get_monotonic_time(); });
  const StartBarrier wait_for_start = [&] {
    barrier.arrive_and_wait();
    return start_time + scenario.duration + kDrainDuration;
  };
  std::vector<std::jthread> threads;
  for (std::size_t shard_index = 0; shard_index < options.shard_count; ++shard_index) {
    for (const Role role : {Role::desktop, Role::client}) {
      threads.emplace_back(options.protocol ? run_peer_endpoints : run_product_endpoints, std::cref(options),
                           shard_index, role, std::ref(sessions), wait_for_start);
    }
  }
  wait_for_start();
  const Timestamp begin = start_time + scenario.warmup;
  const Timestamp end = start_time + scenario.duration;
  std::future<double> cores = std::async(std::launch::async, measure_cores, gateway_pid, begin, end);
  if (!interface.empty()) {
    const ShareMeter meter = capture_packets(interface, begin, end);
    fmt::print("share_error_percent {}\n", meter.compute_max_error_percent(scenario.groups.back().session_count));
  }
  threads.clear();
  print_figures(scenario, sessions, cores.get());
}

}  // namespace vuora
