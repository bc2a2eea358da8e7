#pragma once

#include <compare>
#include <cstdint>

#include "core/base/time.h"

namespace vuora {

/// A byte count. `Layer` keeps payload bytes and wire bytes from being mixed.
template <typename Layer>
struct ByteCount {
  std::int64_t count = 0;

  constexpr auto operator<=>(const ByteCount&) const = default;
  constexpr ByteCount operator+(ByteCount other) const { return {count + other.count}; }
  constexpr ByteCount operator-(ByteCount other) const { return {count - other.count}; }
  constexpr ByteCount operator*(std::int64_t factor) const { return {count * factor}; }
  constexpr ByteCount operator/(std::int64_t divisor) const { return {count / divisor}; }
  constexpr ByteCount& operator+=(ByteCount other) { return *this = *this + other; }
  constexpr ByteCount& operator-=(ByteCount other) { return *this = *this - other; }
};

template <typename Layer>
struct ByteRate {
  static constexpr double kBytesPerMegabit = 125'000;

  double bytes_per_second = 0;

  [[nodiscard]] static constexpr ByteRate from_mbps(double mbps) { return {mbps * kBytesPerMegabit}; }
  [[nodiscard]] constexpr double to_mbps() const { return bytes_per_second / kBytesPerMegabit; }

  constexpr auto operator<=>(const ByteRate&) const = default;
  constexpr ByteRate operator+(ByteRate other) const { return {bytes_per_second + other.bytes_per_second}; }
  constexpr ByteRate operator-(ByteRate other) const { return {bytes_per_second - other.bytes_per_second}; }
  constexpr ByteRate operator*(double factor) const { return {bytes_per_second * factor}; }
  constexpr ByteRate operator/(double divisor) const { return {bytes_per_second / divisor}; }
  constexpr double operator/(ByteRate other) const { return bytes_per_second / other.bytes_per_second; }
  constexpr ByteCount<Layer> operator*(Duration duration) const {
    return {static_cast<std::int64_t>(bytes_per_second * to_seconds(duration))};
  }
};

/// Returns the transmission time of `size` at `rate`, which must be positive.
template <typename Layer>
constexpr Duration operator/(ByteCount<Layer> size, ByteRate<Layer> rate) {
  return Duration{static_cast<std::int64_t>(static_cast<double>(size.count) * 1e9 / rate.bytes_per_second)};
}

template <typename Layer>
constexpr ByteRate<Layer> operator/(ByteCount<Layer> size, Duration duration) {
  return {static_cast<double>(size.count) / to_seconds(duration)};
}

/// Bytes that an encoder produced.
using PayloadBytes = ByteCount<struct PayloadLayer>;
using PayloadRate = ByteRate<PayloadLayer>;
/// UDP payload plus the UDP, IP and Ethernet overhead, with preamble and gap.
using WireBytes = ByteCount<struct WireLayer>;
using WireRate = ByteRate<WireLayer>;

enum class IpVersion : std::uint8_t { v4, v6 };

/// Returns the wire size of `datagram_count` datagrams whose UDP payloads total `udp_payload_size` bytes.
[[nodiscard]] constexpr WireBytes compute_wire_size(std::size_t udp_payload_size, IpVersion ip_version,
                                                    std::size_t datagram_count = 1) {
  const std::size_t overhead = 8 + (ip_version == IpVersion::v4 ? 20 : 40) + 38;
  return {static_cast<std::int64_t>(udp_payload_size + (overhead * datagram_count))};
}

}  // namespace vuora
