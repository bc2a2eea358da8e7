#include "lab/process/port_allocator.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "platform/io/address.h"
#include "platform/io/file.h"
#include "platform/io/random.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/udp_socket.h"

namespace vuora {
namespace {

constexpr std::uint16_t kBlockSize = 64;
constexpr std::uint16_t kEndPort = 65'536 - kBlockSize;

/// An outgoing connection could take such a port between its allocation and its use.
bool is_ephemeral_block(int first_block_port) {
  static const std::string kPortRange = read_file("/proc/sys/net/ipv4/ip_local_port_range");
  int first_port = 0;
  int last_port = 0;
  std::istringstream(kPortRange) >> first_port >> last_port;
  return first_block_port + kBlockSize > first_port && first_block_port <= last_port;
}

SocketAddress get_loopback_address(IpVersion ip_version, std::uint16_t port) {
  return parse_numeric_address({ip_version == IpVersion::v4 ? "127.0.0.1" : "::1", port}).value();
}

}  // namespace

PortAllocator::PortAllocator(std::vector<std::uint16_t> saved_ports)
    : ports_(std::move(saved_ports)), next_port_(20'480 + (kBlockSize * (generate_random<std::uint8_t>() % 128))) {
  std::set<std::uint16_t> lock_ports;
  for (const std::uint16_t port : ports_) lock_ports.insert(port - (port % kBlockSize));
  for (const std::uint16_t port : ports_) lock_ports.erase(port);
  for (const std::uint16_t port : lock_ports) {
    try {
      block_locks_.push_back(open_tcp_listener(get_loopback_address(IpVersion::v4, port)));
    } catch (const std::system_error&) {
      continue;  // The saved ports may still be free, and a process that cannot bind one reports that.
    }
  }
}

SocketAddress PortAllocator::allocate_address(IpVersion ip_version) {
  if (returned_count_ == ports_.size()) ports_.push_back(find_free_port(ip_version));
  return get_loopback_address(ip_version, ports_[returned_count_++]);
}

std::uint16_t PortAllocator::find_free_port(IpVersion ip_version) {
  while (next_port_ < kEndPort) {
    const std::uint16_t port = next_port_++;
    const bool is_block_start = port % kBlockSize == 0;
    if (is_block_start && is_ephemeral_block(port)) {
      next_port_ = port + kBlockSize;
      continue;
    }
    if (std::ranges::count(ports_, port) > 0) continue;
    const SocketAddress address = get_loopback_address(is_block_start ? IpVersion::v4 : ip_version, port);
    try {
      FileDescriptor listener = open_tcp_listener(address);
      if (is_block_start) {
        block_locks_.push_back(std::move(listener));
        continue;
      }
      const FileDescriptor udp_socket = open_udp_socket(address, {});
      return port;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
      if (is_block_start) next_port_ = port + kBlockSize;
    }
  }
  throw std::runtime_error("no free port is left outside net.ipv4.ip_local_port_range");
}

}  // namespace vuora
