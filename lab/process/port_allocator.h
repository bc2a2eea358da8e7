#pragma once

#include <cstdint>
#include <vector>

#include "core/base/socket_address.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// Reserves ports for other processes to bind, and to bind again after a restart. It claims a block of ports outside
/// the ephemeral range by listening on the block's first port, so concurrent allocators never return the same port.
class PortAllocator {
 public:
  PortAllocator() = default;
  /// The allocator claims the free blocks of `saved_ports`, and returns those ports first, unchecked. It then searches
  /// from a random port above those that other allocators start at, so that the ports are likely to be free again at a
  /// later start.
  explicit PortAllocator(std::vector<std::uint16_t> saved_ports);

  /// Returns a loopback address whose port is free for TCP and UDP. Throws std::runtime_error if none is left.
  [[nodiscard]] SocketAddress allocate_address(IpVersion ip_version = IpVersion::v4);
  /// Returns the saved ports and those allocated since.
  [[nodiscard]] const std::vector<std::uint16_t>& get_ports() const { return ports_; }

 private:
  [[nodiscard]] std::uint16_t find_free_port(IpVersion ip_version);

  std::vector<std::uint16_t> ports_;
  std::size_t returned_count_ = 0;
  /// Low ports pass more firewalls between hosts. Well-known services use the ones below.
  std::uint16_t next_port_ = 10'240;
  std::vector<FileDescriptor> block_locks_;
};

}  // namespace vuora
