#pragma once

#include <isa-l/crc.h>

#include <cstddef>
#include <cstdint>

namespace vuora {

/// Continues the CRC-32 `checksum`, which starts at 0, over `size` bytes. It is the checksum of zlib and Ethernet.
[[nodiscard]] inline std::uint32_t extend_checksum(std::uint32_t checksum, const void* bytes, std::size_t size) {
  return crc32_gzip_refl(checksum, static_cast<const unsigned char*>(bytes), size);
}

}  // namespace vuora
