#include "platform/io/address.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "core/base/error.h"
#include "core/base/parse_number.h"
#include "platform/io/file_descriptor.h"

namespace vuora {
namespace {

constexpr std::size_t kMappedIpv4Offset = 12;
constexpr std::size_t kMaxHostSize = 255;
constexpr std::uint8_t kLoopbackNetwork = 127;

/// Appends the results of getaddrinfo to `results`, and returns its status.
int look_up_host(const HostAndPort& address, addrinfo hints, std::vector<SocketAddress>& results) {
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* entries = nullptr;
  const int status = ::getaddrinfo(address.host.c_str(), nullptr, &hints, &entries);
  if (status != 0) return status;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    sockaddr_storage storage{};
    std::memcpy(&storage, entry->ai_addr, entry->ai_addrlen);
    results.emplace_back(decode_sockaddr(storage)).port = address.port;
  }
  ::freeaddrinfo(entries);
  return 0;
}

}  // namespace

HostAndPort split_address(std::string_view text) {
  const std::size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const std::string_view port_text = text.substr(separator == std::string_view::npos ? text.size() : separator + 1);
  const std::optional<std::uint16_t> port = parse_number<std::uint16_t>(port_text);
  const bool is_host_valid = !host.empty() && host.size() <= kMaxHostSize &&
                             std::ranges::all_of(host, [](unsigned char character) { return character > ' '; });
  if (!port || !is_host_valid || (!has_brackets && host.find(':') != std::string_view::npos)) {
    throw InputError(fmt::format("address \"{}\" must be host:port or [ipv6]:port, with a port from 0 to 65535", text));
  }
  return {.host = std::string(host), .port = *port};
}

std::optional<SocketAddress> parse_numeric_address(const HostAndPort& address) {
  std::vector<SocketAddress> results;
  if (look_up_host(address, {.ai_flags = AI_NUMERICHOST}, results) != 0) return std::nullopt;
  return results.front();
}

SocketAddress resolve_address(std::string_view text) {
  std::vector<SocketAddress> results;
  const int status = look_up_host(split_address(text), {}, results);
  if (status != 0)
    throw std::runtime_error(fmt::format("cannot resolve address \"{}\": {}", text, ::gai_strerror(status)));
  return results.front();
}

std::vector<SocketAddress> look_up_addresses(const std::string& host, IpVersion ip_version) {
  std::vector<SocketAddress> results;
  look_up_host({.host = host}, {.ai_family = ip_version == IpVersion::v4 ? AF_INET : AF_INET6}, results);
  return results;
}

bool is_loopback_address(const SocketAddress& address) {
  return address.ip_version == IpVersion::v4 ? address.ip[0] == kLoopbackNetwork
                                             : std::ranges::equal(address.ip, in6addr_loopback.s6_addr);
}

bool is_loopback_address(std::string_view host_and_port) { return is_loopback_address(resolve_address(host_and_port)); }

std::string format_address(const SocketAddress& address) {
  const bool is_ipv4 = address.ip_version == IpVersion::v4;
  std::array<char, INET6_ADDRSTRLEN> host{};
  ::inet_ntop(is_ipv4 ? AF_INET : AF_INET6, address.ip.data(), host.data(), host.size());
  return is_ipv4 ? fmt::format("{}:{}", host.data(), address.port) : fmt::format("[{}]:{}", host.data(), address.port);
}

SocketAddress decode_sockaddr(const sockaddr_storage& storage) {
  SocketAddress address;
  if (storage.ss_family == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, &storage, sizeof(ipv4));
    std::memcpy(address.ip.data(), &ipv4.sin_addr, sizeof(in_addr));
    address.port = ntohs(ipv4.sin_port);
    return address;
  }
  sockaddr_in6 ipv6{};
  std::memcpy(&ipv6, &storage, sizeof(ipv6));
  address.port = ntohs(ipv6.sin6_port);
  if (IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) {
    std::memcpy(address.ip.data(), &ipv6.sin6_addr.s6_addr[kMappedIpv4Offset], sizeof(in_addr));
  } else {
    std::memcpy(address.ip.data(), &ipv6.sin6_addr, sizeof(in6_addr));
    address.ip_version = IpVersion::v6;
  }
  return address;
}

socklen_t encode_sockaddr(const SocketAddress& address, sockaddr_storage& storage) {
  if (address.ip_version == IpVersion::v4) {
    sockaddr_in ipv4{.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&ipv4.sin_addr, address.ip.data(), sizeof(in_addr));
    std::memcpy(&storage, &ipv4, sizeof(ipv4));
    return sizeof(ipv4);
  }
  sockaddr_in6 ipv6{.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
  std::memcpy(&ipv6.sin6_addr, address.ip.data(), sizeof(in6_addr));
  std::memcpy(&storage, &ipv6, sizeof(ipv6));
  return sizeof(ipv6);
}

SocketAddress get_local_address(int socket) {
  sockaddr_storage storage{};
  socklen_t length = sizeof(storage);
  check_system_call(::getsockname(socket, reinterpret_cast<sockaddr*>(&storage), &length), "get socket address");
  return decode_sockaddr(storage);
}

}  // namespace vuora
