#include "lab/direct/wire_tap.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/mman.h>

#include "core/base/error.h"
#include "core/base/overhead.h"
#include "core/protocol/datagram_prefix.h"
#include "platform/io/clock.h"
#include "platform/io/clock_pair.h"
#include "platform/io/file.h"
#include "platform/io/process_settings.h"
#include "platform/io/socket_option.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

/// The ring holds 3 s at 110,000 packets a second.
constexpr unsigned kTapBlockSize = 1 << 18;
constexpr unsigned kTapBlockCount = 256;
constexpr unsigned kTapFrameSize = 256;
/// The kernel hands over a block that is not full after this time.
constexpr Duration kTapBlockTimeout = 50ms;
constexpr std::uint32_t kIpHeaderSize = 20;
constexpr std::uint32_t kIpAndUdpHeaderSize = kIpHeaderSize + 8;
/// Holds any link header, and the packet up to its session id.
constexpr std::uint32_t kCapturedSize = 80;
/// A device without UDP segmentation gets a burst as single packets. Those within this time form one row.
constexpr Duration kMaxJoinedDuration = 20us;

/// struct virtio_net_hdr, whose header is not valid C++.
struct OffloadHeader {
  std::uint8_t flags;
  std::uint8_t segmentation_type;  // 0 for a single datagram.
  std::uint16_t header_size;
  std::uint16_t segment_size;
  std::uint16_t checksum_start;
  std::uint16_t checksum_offset;
};

template <typename Value>
Value load_value(const std::uint8_t* address) {
  Value value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

/// A packet also crosses the devices below that which has the address, such as the ports of a bond.
std::vector<int> list_ipv4_devices() {
  ifaddrs* first = nullptr;
  check_system_call(::getifaddrs(&first), "list the network devices");
  std::vector<int> indexes;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET) {
      indexes.push_back(static_cast<int>(::if_nametoindex(entry->ifa_name)));
    }
  }
  ::freeifaddrs(first);
  return indexes;
}

void attach_port_filter(int socket, std::uint16_t min_port, std::uint16_t max_port) {
  constexpr auto kMetadata = static_cast<std::uint32_t>(SKF_AD_OFF);
  constexpr auto kIpHeader = static_cast<std::uint32_t>(SKF_NET_OFF);
  auto program = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kMetadata + SKF_AD_PKTTYPE),
      BPF_JUMP(BPF_JMP | BPF_JEQ, PACKET_OUTGOING, 0, 8),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kMetadata + SKF_AD_PROTOCOL),
      BPF_JUMP(BPF_JMP | BPF_JEQ, ETH_P_IP, 0, 6),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kIpHeader + 9),
      BPF_JUMP(BPF_JMP | BPF_JEQ, IPPROTO_UDP, 0, 4),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, kIpHeader + kIpHeaderSize),
      BPF_JUMP(BPF_JMP | BPF_JGE, min_port, 0, 2),
      BPF_JUMP(BPF_JMP | BPF_JGT, max_port, 1, 0),
      BPF_STMT(BPF_RET, kCapturedSize),
      BPF_STMT(BPF_RET, 0),
  });
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{program.size(), program.data()});
}

}  // namespace

WireTap::WireTap(Config config)
    : config_(std::move(config)),
      part_name_(fmt::format("{}-{}", get_enum_name(ProcessRole::tap), config_.host_index)),
      device_indexes_(list_ipv4_devices()),
      socket_(::socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0)),
      table_(config_.run_directory, part_name_) {
  if (socket_.get() < 0)
    throw InputError("a gateway's host needs CAP_NET_RAW in this run, to count the datagrams that leave it");
  attach_port_filter(socket_.get(), config_.gateways_by_port.begin()->first, config_.gateways_by_port.rbegin()->first);
  set_socket_option<int>(socket_.get(), SOL_PACKET, PACKET_VERSION, TPACKET_V3);
  set_socket_option(socket_.get(), SOL_PACKET, PACKET_VNET_HDR, 1);
  set_socket_option(socket_.get(), SOL_PACKET, PACKET_RX_RING,
                    tpacket_req3{.tp_block_size = kTapBlockSize,
                                 .tp_block_nr = kTapBlockCount,
                                 .tp_frame_size = kTapFrameSize,
                                 .tp_frame_nr = kTapBlockSize / kTapFrameSize * kTapBlockCount,
                                 .tp_retire_blk_tov = kTapBlockTimeout / 1ms});
  ring_ = map_memory(std::size_t{kTapBlockSize} * kTapBlockCount, PROT_READ | PROT_WRITE, MAP_SHARED, socket_.get(),
                     "mmap the tap's ring");
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  check_system_call(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                    "bind the tap");
}

void WireTap::start_recording(Timestamp start_time) {
  std::packaged_task<void(std::stop_token)> task(
      [this, start_time](const std::stop_token& stop_token) { run_loop(stop_token, start_time); });
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

void WireTap::stop_recording() {
  std::this_thread::sleep_for(3 * kTapBlockTimeout);
  thread_.request_stop();
  result_.get();
}

void WireTap::run_loop(const std::stop_token& stop_token, Timestamp start_time) {
  set_thread_name("tap");
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kTapBlockTimeout)) read_blocks(start_time);
  read_blocks(start_time);
  flush_row();
  const unsigned drop_count =
      get_socket_option<tpacket_stats_v3>(socket_.get(), SOL_PACKET, PACKET_STATISTICS).tp_drops;
  if (drop_count > 0) {
    TableWriter<RigDelayRow>(config_.run_directory, part_name_)
        .append_row({.role = ProcessRole::tap,
                     .index = config_.host_index,
                     .time = get_monotonic_time() - start_time,
                     .overflow_count = drop_count});
  }
  timespec cpu_time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu_time);
  TableWriter<ProcessRow>(config_.run_directory, part_name_)
      .append_row(
          {ProcessRole::tap, config_.host_index, to_seconds((cpu_time.tv_sec * 1s) + Duration{cpu_time.tv_nsec})});
}

void WireTap::read_blocks(Timestamp start_time) {
  const ClockPair clocks = read_clock_pair(get_monotonic_time, get_wall_time);
  const WallTime wall_start_time = clocks.other_time - (clocks.monotonic_time - start_time);
  for (;; block_index_ = (block_index_ + 1) % kTapBlockCount) {
    std::uint8_t* const block = ring_.get() + (block_index_ * kTapBlockSize);
    tpacket_hdr_v1& header = reinterpret_cast<tpacket_block_desc*>(block)->hdr.bh1;
    const std::atomic_ref status(header.block_status);
    if ((status.load(std::memory_order_acquire) & TP_STATUS_USER) == 0) return;
    const std::uint8_t* packet = block + header.offset_to_first_pkt;
    for (std::uint32_t index = 0; index < header.num_pkts; ++index) {
      read_packet(packet, wall_start_time);
      packet += load_value<tpacket3_hdr>(packet).tp_next_offset;
    }
    status.store(TP_STATUS_KERNEL, std::memory_order_release);
  }
}

void WireTap::read_packet(const std::uint8_t* packet, WallTime wall_start_time) {
  const auto header = load_value<tpacket3_hdr>(packet);
  const int device_index = load_value<sockaddr_ll>(packet + TPACKET_ALIGN(sizeof(tpacket3_hdr))).sll_ifindex;
  const std::size_t headers_size = header.tp_net - header.tp_mac + kIpAndUdpHeaderSize;
  if (header.tp_snaplen < headers_size || std::ranges::count(device_indexes_, device_index) == 0) return;
  const auto gateway =
      config_.gateways_by_port.find(boost::endian::load_big_u16(packet + header.tp_net + kIpHeaderSize));
  const std::optional<SessionId> session_id =
      read_session_id({packet + header.tp_mac + headers_size, header.tp_snaplen - headers_size});
  if (gateway == config_.gateways_by_port.end() || !session_id || *session_id >= config_.session_count) return;

  const auto offload = load_value<OffloadHeader>(packet + header.tp_mac - sizeof(OffloadHeader));
  const std::size_t size = header.tp_len - headers_size;
  const std::size_t datagram_count = offload.segmentation_type == 0 ? 1 : count_segments(size, offload.segment_size);
  const Duration time = WallTime{(header.tp_sec * 1s) + Duration{header.tp_nsec}} - wall_start_time;
  if (row_.datagram_count == 0 || row_.session_id != *session_id || row_.gateway != gateway->second ||
      std::chrono::abs(time - row_start_time_) > kMaxJoinedDuration) {
    flush_row();
    row_ = {static_cast<std::uint32_t>(*session_id), gateway->second};
    row_start_time_ = time;
  }
  row_.time = time;
  row_.datagram_count += static_cast<std::uint32_t>(datagram_count);
  row_.wire_bytes += static_cast<std::uint32_t>(compute_wire_size(size, IpVersion::v4, datagram_count).count);
}

void WireTap::flush_row() {
  if (row_.datagram_count > 0) table_.append_row(std::exchange(row_, {}));
}

}  // namespace vuora
