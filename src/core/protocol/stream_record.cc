#include "core/protocol/stream_record.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

namespace vuora {
namespace {

/// 2^16 records of 4 MB stay under the 2^38.5 bytes that TLS 1.3 allows for one AES-GCM key.
constexpr unsigned kKeyUpdateShift = 16;

void write_header(RecordType type, MutableByteView record) {
  record[0] = static_cast<std::uint8_t>(type);
  boost::endian::store_big_u32(&record[1], record.size() - kRecordHeaderSize);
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
  std::ranges::copy(bytes, std::back_inserter(field));
  return field.size() == field.capacity();
}

}  // namespace

RecordWriter::RecordWriter(const Secret& secret) : cipher_(secret, kKeyUpdateShift) {}

void RecordWriter::write_message(ByteView message, ByteView payload, MutableByteView output) {
  write_header(RecordType::message, output);
  cipher_.start_message(AeadOperation::seal, sequence_++, output.first(kRecordHeaderSize));
  cipher_.process_bytes(message, &output[kRecordHeaderSize]);
  cipher_.process_bytes(payload, &output[kRecordHeaderSize + message.size()]);
  cipher_.write_tag(output.last(kAeadTagSize).data());
}

void RecordWriter::write_datagram(ByteView datagram, MutableByteView output) {
  write_header(RecordType::datagram, output);
  std::copy_n(datagram.data(), datagram.size(), output.data() + kRecordHeaderSize);
}

RecordReader::RecordReader(const Secret& secret, std::size_t max_body_size, BufferPool& pool)
    : cipher_(secret, kKeyUpdateShift), max_body_size_(max_body_size), pool_(&pool) {}

std::optional<StreamRecord> RecordReader::read_record(ByteView& input) {
  if (has_failed_ || input.empty() || !read_header(input) || !read_content(input)) return std::nullopt;
  if (record_.type == RecordType::message && !read_tag(input)) return std::nullopt;
  header_.clear();
  tag_.clear();
  return std::exchange(record_, {});
}

bool RecordReader::read_header(ByteView& input) {
  if (header_.size() == kRecordHeaderSize) return true;
  if (!fill_field(header_, input)) return false;
  const auto type = static_cast<RecordType>(header_[0]);
  const bool is_message = type == RecordType::message;
  const std::size_t size = boost::endian::load_big_u32(&header_[1]);
  const std::size_t tag_size = is_message ? kAeadTagSize : 0;
  has_failed_ = (!is_message && type != RecordType::datagram) || size < tag_size || size - tag_size > max_body_size_;
  if (has_failed_) return false;
  record_ = {.type = type, .body = pool_->acquire_buffer(size - tag_size)};
  unfilled_bytes_ = record_.body.get_bytes();
  if (is_message) cipher_.start_message(AeadOperation::open, sequence_++, {header_.data(), header_.size()});
  return true;
}

bool RecordReader::read_content(ByteView& input) {
  const ByteView bytes = take_bytes(input, unfilled_bytes_.size());
  if (record_.type == RecordType::message) {
    cipher_.process_bytes(bytes, unfilled_bytes_.data());
  } else {
    std::copy_n(bytes.data(), bytes.size(), unfilled_bytes_.data());
  }
  unfilled_bytes_ = unfilled_bytes_.subspan(bytes.size());
  return unfilled_bytes_.empty();
}

bool RecordReader::read_tag(ByteView& input) {
  if (!fill_field(tag_, input)) return false;
  has_failed_ = !cipher_.verify_tag(tag_.data());
  return !has_failed_;
}

}  // namespace vuora
