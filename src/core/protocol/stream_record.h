#pragma once

// The framing of a TCP connection after its TLS handshake: one type byte, the body size as 4 big-endian bytes, and
// the body. The types differ from TLS content types, so an observer can frame the whole connection.

#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/base/buffer_pool.h"
#include "core/protocol/aead.h"

namespace vuora {

enum class RecordType : std::uint8_t {
  message = 0x40,   // One message, sealed with the stream secret.
  datagram = 0x41,  // One tunnelled datagram, exactly as UDP would carry it.
};

inline constexpr std::size_t kRecordHeaderSize = 5;

class RecordWriter {
 public:
  explicit RecordWriter(const Secret& secret);

  [[nodiscard]] static constexpr std::size_t get_message_record_size(std::size_t plaintext_size) {
    return kRecordHeaderSize + plaintext_size + kAeadTagSize;
  }

  /// Writes the record whose plaintext is `message` followed by `payload`. `output` has the record's exact size.
  void write_message(ByteView message, ByteView payload, MutableByteView output);
  /// `output` has `kRecordHeaderSize + datagram.size()` bytes.
  static void write_datagram(ByteView datagram, MutableByteView output);

 private:
  AeadCipher cipher_;
  std::uint64_t sequence_ = 0;
};

struct StreamRecord {
  RecordType type = RecordType::message;
  PooledBuffer body;  // The plaintext of a message, or the datagram.
};

class RecordReader {
 public:
  /// `max_body_size` limits StreamRecord::body, so it excludes the tag.
  RecordReader(const Secret& secret, std::size_t max_body_size, BufferPool& pool);

  /// Consumes bytes from the front of `input` and returns the next record. Returns nothing once `input` is empty or
  /// the stream has failed. Bytes are decrypted straight from `input` into the record's buffer.
  [[nodiscard]] std::optional<StreamRecord> read_record(ByteView& input);

  /// Returns whether a record had an unknown type, exceeded `max_body_size` or was not authentic.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  void list_hot_memory(PrefetchList& list) const { cipher_.list_hot_memory(list); }

 private:
  /// Each of these consumes one part of the record from `input`, and returns whether the part is complete and valid.
  bool read_header(ByteView& input);
  bool read_content(ByteView& input);
  bool read_tag(ByteView& input);

  AeadCipher cipher_;
  std::size_t max_body_size_;
  BufferPool* pool_;
  std::uint64_t sequence_ = 0;
  boost::container::static_vector<std::uint8_t, kRecordHeaderSize> header_;
  boost::container::static_vector<std::uint8_t, kAeadTagSize> tag_;
  StreamRecord record_;
  MutableByteView unfilled_bytes_;  // The end of `record_.body`.
  bool has_failed_ = false;
};

}  // namespace vuora
