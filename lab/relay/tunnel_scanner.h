#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "core/protocol/stream_record.h"
#include "platform/io/udp_socket.h"

namespace vuora {

/// Finds the tunnelled datagrams in one direction of a TCP connection, from its cleartext record headers.
class TunnelScanner {
 public:
  /// Calls `handle_datagram` with the size and arrival time of each datagram that `reads` complete. The socket was
  /// empty at `empty_time`. TCP gives all the segments that it merges in a receive queue the last one's timestamp, so
  /// bytes with one timestamp are spread evenly over the time in which they can have arrived. That invents no burst.
  void scan_reads(std::span<const ReceivedSegments> reads, Timestamp empty_time,
                  std::invocable<std::size_t, Timestamp> auto handle_datagram) {
    for (auto read = reads.begin(); read != reads.end();) {
      const Timestamp end_time = read->arrival_time;
      const auto end = std::find_if(read, reads.end(), [&](const auto& next) { return next.arrival_time != end_time; });
      const Timestamp start_time = std::max(empty_time, std::exchange(last_arrival_time_, end_time));
      const Duration read_interval = std::max(end_time - start_time, 0ns) / (end - read);
      for (; read != end; ++read) {
        const Timestamp arrival_time = end_time - ((end - read - 1) * read_interval);
        scan_bytes(read->bytes, [&](std::size_t size) { handle_datagram(size, arrival_time); });
      }
    }
  }

  /// Consumes the next bytes of the stream, and calls `handle_datagram` with the size of each datagram that they
  /// complete.
  void scan_bytes(ByteView bytes, std::invocable<std::size_t> auto handle_datagram) {
    while (!bytes.empty()) {
      const std::size_t end_offset = record_offset_ < kTlsHeaderSize ? kTlsHeaderSize : get_tls_record_size();
      const std::size_t size = std::min(bytes.size(), end_offset - record_offset_);
      if (record_offset_ < kRecordHeaderSize) {
        std::copy_n(bytes.data(), std::min(size, kRecordHeaderSize - record_offset_), &header_[record_offset_]);
      }
      bytes = bytes.subspan(size);
      record_offset_ += size;
      if (record_offset_ != get_tls_record_size()) continue;
      if (is_datagram_record()) handle_datagram(record_offset_ - kRecordHeaderSize);
      record_offset_ = 0;
    }
  }

 private:
  [[nodiscard]] std::size_t get_tls_record_size() const {
    return kTlsHeaderSize + boost::endian::load_big_u16(&header_[3]);
  }

  /// The ciphertext of another TLS record matches with a probability of 2^-40.
  [[nodiscard]] bool is_datagram_record() const {
    return get_tls_record_size() >= kRecordHeaderSize &&
           header_ == encode_record_header(RecordType::datagram, get_tls_record_size() - kRecordHeaderSize);
  }

  RecordHeader header_{};
  std::size_t record_offset_ = 0;
  Timestamp last_arrival_time_;
};

}  // namespace vuora
