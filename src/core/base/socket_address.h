#pragma once

#include <array>
#include <cstdint>

#include "core/base/units.h"

namespace vuora {

/// An IP address and port, independent of the operating system's types.
struct SocketAddress {
  std::array<std::uint8_t, 16> ip{};  // Network byte order. IPv4 uses the first 4 bytes and is never IPv6-mapped.
  std::uint16_t port = 0;
  IpVersion ip_version = IpVersion::v4;

  auto operator<=>(const SocketAddress&) const = default;
};

}  // namespace vuora
