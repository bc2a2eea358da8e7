#include "lab/process/port_allocator.h"

#include "io/address.h"
#include "io/tcp_socket.h"
#include "io/udp_socket.h"

namespace vuora {
namespace {

constexpr std::uint16_t kBlockSize = 64;
/// The default start of net.ipv4.ip_local_port_range.
constexpr std::uint16_t kFirstEphemeralPort = 32'768;

SocketAddress get_loopback_address(IpVersion ip_version, std::uint16_t port) {
  return parse_numeric_address({ip_version == IpVersion::v4 ? "127.0.0.1" : "::1", port}).value();
}

}  // namespace

SocketAddress PortAllocator::allocate_address(IpVersion ip_version) {
  while (next_port_ < kFirstEphemeralPort) {
    const std::uint16_t port = next_port_++;
    const bool is_block_start = port % kBlockSize == 0;
    const SocketAddress address = get_loopback_address(is_block_start ? IpVersion::v4 : ip_version, port);
    try {
      FileDescriptor listener = open_tcp_listener(address);
      if (is_block_start) {
        block_locks_.push_back(std::move(listener));
        continue;
      }
      const FileDescriptor udp_socket = open_udp_socket(address, {});
      return address;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) throw;
      if (is_block_start) next_port_ = port + kBlockSize;
    }
  }
  throw std::runtime_error("no free port is left below " + std::to_string(kFirstEphemeralPort));
}

}  // namespace vuora
