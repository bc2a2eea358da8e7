#pragma once

// The framing of a TCP connection after its TLS handshake. A record is one type byte, the body size as 4 big-endian
// bytes, and the body. It travels as the fragments of one or more TLS 1.3 application_data records, which it shares
// with no other record, so that a firewall that parses TLS accepts the connection.

#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/base/buffer_pool.h"
#include "core/protocol/aead.h"

namespace vuora {

enum class RecordType : std::uint8_t {
  message = 0x40,   // One message, sealed with the stream secret.
  datagram = 0x41,  // One tunnelled datagram, exactly as UDP would carry it.
  frame = 0x42,     // A message and a payload that is sealed end to end. Only kSealedPrefixSize bytes are sealed again.
};

/// Holds the message of a `frame` record, which includes the frame's descriptor.
inline constexpr std::size_t kSealedPrefixSize = 128;

/// The header of a TLS record: the content type, the legacy version and the fragment size.
inline constexpr std::size_t kTlsHeaderSize = 5;
/// The first TLS header, the type and the body size.
inline constexpr std::size_t kRecordHeaderSize = kTlsHeaderSize + 5;

using RecordHeader = std::array<std::uint8_t, kRecordHeaderSize>;

/// `body_size` includes the tag of a message.
[[nodiscard]] RecordHeader encode_record_header(RecordType type, std::size_t body_size);

class RecordWriter {
 public:
  explicit RecordWriter(const Secret& secret);

  [[nodiscard]] static std::size_t get_message_record_size(std::size_t plaintext_size);

  /// Writes the record whose plaintext is `message` followed by `payload`. `output` has the record's exact size.
  /// `payload` must be sealed end to end, because the record may neither encrypt nor authenticate its bytes.
  void write_message(ByteView message, ByteView payload, MutableByteView output);
  /// `output` has `kRecordHeaderSize + datagram.size()` bytes. `datagram` must fit in one TLS record.
  static void write_datagram(ByteView datagram, MutableByteView output);

 private:
  AeadCipher cipher_;
  std::uint64_t sequence_ = 0;
};

struct StreamRecord {
  RecordType type = RecordType::message;  // A `frame` record is returned as a `message`.
  PooledBuffer body;                      // A message followed by its payload, or the datagram.
};

class RecordReader {
 public:
  /// `max_body_size` limits StreamRecord::body, so it excludes the tag.
  RecordReader(const Secret& secret, std::size_t max_body_size, BufferPool& pool);

  /// Consumes bytes from the front of `input` and returns the next record. Returns nothing once `input` is empty or
  /// the stream has failed. Bytes go straight from `input` into the record's buffer.
  [[nodiscard]] std::optional<StreamRecord> read_record(ByteView& input);

  /// Returns whether a record had an invalid header, exceeded `max_body_size` or was not authentic.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  void list_hot_memory(PrefetchList& list) const { cipher_.list_hot_memory(list); }

 private:
  /// These two consume a header from `input` if one is due, and return whether the body can be read.
  bool read_header(ByteView& input);
  bool read_tls_header(ByteView& input);
  void read_fragment(ByteView& input);

  AeadCipher cipher_;
  std::size_t max_body_size_;
  BufferPool* pool_;
  std::uint64_t sequence_ = 0;
  boost::container::static_vector<std::uint8_t, kRecordHeaderSize> header_;
  boost::container::static_vector<std::uint8_t, kTlsHeaderSize> tls_header_;
  boost::container::static_vector<std::uint8_t, kAeadTagSize> tag_;
  StreamRecord record_;
  MutableByteView unfilled_bytes_;  // The end of `record_.body`.
  std::size_t unread_body_size_ = 0;
  std::size_t unread_sealed_size_ = 0;
  std::size_t unread_fragment_size_ = 0;
  bool has_failed_ = false;
};

}  // namespace vuora
