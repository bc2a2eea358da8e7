#include "core/protocol/stream_record.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace vuora {
namespace {

/// 2^16 records of 4 MB stay under the 2^38.5 bytes that TLS 1.3 allows for one AES-GCM key.
constexpr unsigned kKeyUpdateShift = 16;

/// The type and the body size, which start the first fragment.
constexpr std::size_t kRecordPrefixSize = kRecordHeaderSize - kTlsHeaderSize;
/// An AES-GCM fragment of TLS 1.3 holds at most 2^14 bytes of content, then a content type and a tag (RFC 8446, 5.2).
constexpr std::size_t kFullFragmentSize = 16'384;
constexpr std::size_t kMinFragmentSize = 1 + kAeadTagSize;

/// Returns the size of the next fragment of `remaining_size` bytes. It never leaves less than kMinFragmentSize.
constexpr std::size_t compute_fragment_size(std::size_t remaining_size) {
  return remaining_size < kFullFragmentSize + kMinFragmentSize ? remaining_size : kFullFragmentSize;
}

std::array<std::uint8_t, kTlsHeaderSize> encode_tls_header(std::size_t fragment_size) {
  std::array<std::uint8_t, kTlsHeaderSize> header{23, 3, 3};  // application_data, and the legacy version.
  boost::endian::store_big_u16(&header[3], fragment_size);
  return header;
}

/// Returns how many leading bytes of a record's content the stream secret seals.
std::size_t compute_sealed_size(RecordType type, std::size_t content_size) {
  switch (type) {
    case RecordType::message:
      return content_size;
    case RecordType::frame:
      return std::min(content_size, kSealedPrefixSize);
    case RecordType::datagram:
      break;
  }
  return 0;
}

/// Passes the first `sealed_size` bytes of `input` through `cipher`, copies the rest, and reduces `sealed_size`.
void transfer_content(AeadCipher& cipher, ByteView input, std::size_t& sealed_size, std::uint8_t* output) {
  const std::size_t size = std::min(sealed_size, input.size());
  if (size > 0) cipher.process_bytes(input.first(size), output);
  std::copy_n(input.data() + size, input.size() - size, output + size);
  sealed_size -= size;
}

/// Removes at most `max_size` bytes from the front of `input` and returns them.
ByteView take_bytes(ByteView& input, std::size_t max_size) {
  const std::size_t size = std::min(max_size, input.size());
  return std::exchange(input, input.subspan(size)).first(size);
}

/// Moves bytes from `input` to `field`, and returns whether `field` is full.
template <typename Field>
bool fill_field(Field& field, ByteView& input) {
  const ByteView bytes = take_bytes(input, field.capacity() - field.size());
  const std::size_t offset = field.size();
  field.resize(offset + bytes.size(), boost::container::default_init);
  std::copy_n(bytes.data(), bytes.size(), field.data() + offset);
  return field.size() == field.capacity();
}

}  // namespace

RecordHeader encode_record_header(RecordType type, std::size_t body_size) {
  RecordHeader header{};
  std::ranges::copy(encode_tls_header(compute_fragment_size(kRecordPrefixSize + body_size)), header.begin());
  header[kTlsHeaderSize] = static_cast<std::uint8_t>(type);
  boost::endian::store_big_u32(&header[kTlsHeaderSize + 1], body_size);
  return header;
}

RecordWriter::RecordWriter(const Secret& secret) : cipher_(secret, kKeyUpdateShift) {}

std::size_t RecordWriter::get_message_record_size(std::size_t plaintext_size) {
  const std::size_t size = kRecordPrefixSize + plaintext_size + kAeadTagSize;
  const std::size_t fragment_count = 1 + ((size - kMinFragmentSize) / kFullFragmentSize);
  return size + (fragment_count * kTlsHeaderSize);
}

void RecordWriter::write_message(ByteView message, ByteView payload, MutableByteView output) {
  std::size_t unwritten_size = message.size() + payload.size() + kAeadTagSize;
  std::size_t free_size = compute_fragment_size(kRecordPrefixSize + unwritten_size) - kRecordPrefixSize;
  const RecordType type =
      payload.empty() || message.size() > kSealedPrefixSize ? RecordType::message : RecordType::frame;
  std::size_t sealed_size = compute_sealed_size(type, message.size() + payload.size());
  const RecordHeader header = encode_record_header(type, unwritten_size);
  std::uint8_t* position = std::ranges::copy(header, output.data()).out;
  cipher_.start_message(AeadOperation::seal, sequence_++, header);
  for (ByteView plaintext : {message, payload}) {
    while (!plaintext.empty()) {
      if (free_size == 0) {
        free_size = compute_fragment_size(unwritten_size);
        position = std::ranges::copy(encode_tls_header(free_size), position).out;
      }
      const ByteView bytes = take_bytes(plaintext, free_size);
      transfer_content(cipher_, bytes, sealed_size, position);
      position += bytes.size();
      free_size -= bytes.size();
      unwritten_size -= bytes.size();
    }
  }
  cipher_.write_tag(position);
}

void RecordWriter::write_datagram(ByteView datagram, MutableByteView output) {
  std::ranges::copy(encode_record_header(RecordType::datagram, datagram.size()), output.data());
  std::copy_n(datagram.data(), datagram.size(), output.data() + kRecordHeaderSize);
}

RecordReader::RecordReader(const Secret& secret, std::size_t max_body_size, BufferPool& pool)
    : cipher_(secret, kKeyUpdateShift), max_body_size_(max_body_size), pool_(&pool) {}

std::optional<StreamRecord> RecordReader::read_record(ByteView& input) {
  if (has_failed_ || input.empty() || !read_header(input)) return std::nullopt;
  while (unread_body_size_ > 0) {
    if (input.empty() || !read_tls_header(input)) return std::nullopt;
    read_fragment(input);
  }
  has_failed_ = record_.type == RecordType::message && !cipher_.verify_tag(tag_.data());
  if (has_failed_) return std::nullopt;
  header_.clear();
  tag_.clear();
  return std::exchange(record_, {});
}

bool RecordReader::read_header(ByteView& input) {
  if (header_.size() == kRecordHeaderSize) return true;
  if (!fill_field(header_, input)) return false;
  const RecordType declared_type{header_[kTlsHeaderSize]};
  const bool is_message = declared_type == RecordType::message || declared_type == RecordType::frame;
  const RecordType type = is_message ? declared_type : RecordType::datagram;
  const std::size_t size = boost::endian::load_big_u32(&header_[kTlsHeaderSize + 1]);
  const std::size_t tag_size = is_message ? kAeadTagSize : 0;
  has_failed_ = !std::ranges::equal(header_, encode_record_header(type, size)) || size < tag_size ||
                size - tag_size > max_body_size_;
  if (has_failed_) return false;
  record_ = {.type = is_message ? RecordType::message : RecordType::datagram,
             .body = pool_->acquire_buffer(size - tag_size)};
  unfilled_bytes_ = record_.body.get_bytes();
  unread_body_size_ = size;
  unread_sealed_size_ = compute_sealed_size(type, size - tag_size);
  unread_fragment_size_ = compute_fragment_size(kRecordPrefixSize + size) - kRecordPrefixSize;
  if (is_message) cipher_.start_message(AeadOperation::open, sequence_++, {header_.data(), header_.size()});
  return true;
}

bool RecordReader::read_tls_header(ByteView& input) {
  if (unread_fragment_size_ > 0) return true;
  if (!fill_field(tls_header_, input)) return false;
  unread_fragment_size_ = compute_fragment_size(unread_body_size_);
  has_failed_ = !std::ranges::equal(tls_header_, encode_tls_header(unread_fragment_size_));
  tls_header_.clear();
  return !has_failed_;
}

void RecordReader::read_fragment(ByteView& input) {
  ByteView bytes = take_bytes(input, unread_fragment_size_);
  unread_fragment_size_ -= bytes.size();
  unread_body_size_ -= bytes.size();
  const ByteView content = take_bytes(bytes, unfilled_bytes_.size());
  transfer_content(cipher_, content, unread_sealed_size_, unfilled_bytes_.data());
  unfilled_bytes_ = unfilled_bytes_.subspan(content.size());
  fill_field(tag_, bytes);
}

}  // namespace vuora
