#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "protocol/stream_record.h"

namespace vuora {

/// Finds the tunnelled datagrams in one direction of a TCP connection, from its cleartext record headers.
class TunnelScanner {
 public:
  /// Consumes the next bytes of the stream, and calls `handle_datagram` with the size of each datagram that they
  /// complete.
  void scan_bytes(ByteView bytes, std::invocable<std::size_t> auto handle_datagram) {
    while (!bytes.empty()) {
      const bool is_in_header = record_offset_ < kRecordHeaderSize;
      const std::size_t end_offset = kRecordHeaderSize + (is_in_header ? 0 : get_body_size());
      const std::size_t size = std::min(bytes.size(), end_offset - record_offset_);
      if (is_in_header) std::ranges::copy(bytes.first(size), &header_[record_offset_]);
      bytes = bytes.subspan(size);
      record_offset_ += size;
      if (record_offset_ != kRecordHeaderSize + get_body_size()) continue;
      if (RecordType{header_[0]} == RecordType::datagram) handle_datagram(get_body_size());
      record_offset_ = 0;
    }
  }

 private:
  [[nodiscard]] std::size_t get_body_size() const {
    const bool is_tls_record = RecordType{header_[0]} < RecordType::message;
    return is_tls_record ? boost::endian::load_big_u16(&header_[3]) : boost::endian::load_big_u32(&header_[1]);
  }

  std::array<std::uint8_t, kRecordHeaderSize> header_{};
  std::size_t record_offset_ = 0;
};

}  // namespace vuora
