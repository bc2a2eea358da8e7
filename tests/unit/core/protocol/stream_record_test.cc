#include "core/protocol/stream_record.h"

#include <gtest/gtest.h>

#include "support/random_bytes.h"

namespace vuora {
namespace {

constexpr Secret kRecordSecret{4, 5, 6};
constexpr std::size_t kMaxBodySize = 70'000;

class StreamRecordTest : public testing::Test {
 protected:
  using Records = std::vector<std::pair<RecordType, ByteVector>>;

  void write_record(RecordType type, std::size_t size) {
    const ByteView body = written_.emplace_back(type, generate_bytes(size, generator_)).second;
    const std::size_t offset = stream_.size();
    if (type == RecordType::message) {
      stream_.resize(offset + RecordWriter::get_message_record_size(size));
      const std::size_t message_size = generator_() % (size + 1);
      writer_.write_message(body.first(message_size), body.subspan(message_size), std::span(stream_).subspan(offset));
    } else {
      stream_.resize(offset + kRecordHeaderSize + size);
      RecordWriter::write_datagram(body, std::span(stream_).subspan(offset));
    }
  }

  Records read_records(std::size_t max_read_size = 1'000) {
    RecordReader reader(kRecordSecret, kMaxBodySize, pool_);
    Records records;
    for (ByteView remaining = stream_; !remaining.empty();) {
      ByteView input = remaining.first(std::min(remaining.size(), 1 + (generator_() % max_read_size)));
      remaining = remaining.subspan(input.size());
      while (const auto record = reader.read_record(input)) {
        const ByteView body = record->body.get_bytes();
        records.emplace_back(record->type, ByteVector(body.begin(), body.end()));
      }
    }
    has_failed_ = reader.has_failed();
    return records;
  }

  std::mt19937 generator_{1};
  BufferPool pool_;
  RecordWriter writer_{kRecordSecret};
  ByteVector stream_;
  Records written_;
  bool has_failed_ = false;
};

TEST_F(StreamRecordTest, ReadsRecordsHoweverReadsSplitThem) {
  for (const std::size_t size : {1, 15, 16, 17, 1'200, 4'097, 16'379, 16'380, 70'000, 0}) {
    write_record(RecordType::message, size);
    write_record(RecordType::datagram, size % 16'000);
  }
  for (const std::size_t max_read_size : {1, 7, 300, 1'000, 5'000, 1'000'000}) {
    EXPECT_EQ(read_records(max_read_size), written_) << "max_read_size " << max_read_size;
    EXPECT_FALSE(has_failed_);
  }
}

TEST_F(StreamRecordTest, WritesOnlyValidTls13Records) {
  for (const std::size_t base_size : {0, 16'340, 32'720}) {
    for (std::size_t size = base_size; size < base_size + 80; ++size) write_record(RecordType::message, size);
    write_record(RecordType::datagram, 1'200);
  }
  for (ByteView bytes = stream_; !bytes.empty();) {
    ASSERT_EQ(view_as_text(bytes.first(3)), "\x17\x03\x03");
    const std::size_t fragment_size = (bytes[3] * 256) + bytes[4];
    ASSERT_GE(fragment_size, 17U);
    ASSERT_LE(fragment_size, std::min<std::size_t>(16'384 + 17, bytes.size() - 5));
    bytes = bytes.subspan(5 + fragment_size);
  }
  EXPECT_EQ(read_records(), written_);
}

TEST_F(StreamRecordTest, RefusesModifiedHeaderOfLaterFragment) {
  write_record(RecordType::message, 20'000);
  for (std::uint8_t& byte : std::span(stream_).subspan(kTlsHeaderSize + 16'384, kTlsHeaderSize)) {
    byte ^= 1;
    EXPECT_TRUE(read_records().empty() && has_failed_);
    byte ^= 1;
  }
}

TEST_F(StreamRecordTest, ContinuesAcrossKeyUpdate) {
  for (int count = 0; count < 66'000; ++count) write_record(RecordType::message, 1);
  EXPECT_EQ(read_records(), written_);
}

TEST_F(StreamRecordTest, DeliversNothingAfterModifiedByte) {
  write_record(RecordType::message, 20);
  const std::size_t record_size = stream_.size();
  write_record(RecordType::message, kMaxBodySize);
  for (std::size_t index = 0; index < record_size; ++index) {
    stream_[index] ^= 0x80;
    EXPECT_TRUE(read_records().empty() && has_failed_) << "index " << index;
    stream_[index] ^= 0x80;
  }
}

TEST_F(StreamRecordTest, AuthenticatesFrameRecordExceptPayloadAfterPrefix) {
  const ByteVector message = generate_bytes(40, generator_);
  const ByteVector payload = generate_bytes(300, generator_);
  stream_.resize(RecordWriter::get_message_record_size(message.size() + payload.size()));
  writer_.write_message(message, payload, stream_);
  EXPECT_TRUE(std::ranges::search(stream_, message).empty());
  for (std::size_t index = 0; index < stream_.size(); ++index) {
    const bool is_unsealed = index >= kRecordHeaderSize + kSealedPrefixSize && index < stream_.size() - kAeadTagSize;
    stream_[index] ^= 2;  // Also turns the type `frame` into `message`.
    EXPECT_EQ(read_records().size(), is_unsealed ? 1U : 0U) << "index " << index;
    stream_[index] ^= 2;
  }
}

TEST_F(StreamRecordTest, SealsMessageLongerThanPrefix) {
  const ByteVector message(kSealedPrefixSize + 1);
  stream_.resize(RecordWriter::get_message_record_size(2 * message.size()));
  writer_.write_message(message, message, stream_);
  stream_[kRecordHeaderSize + kSealedPrefixSize] ^= 1;
  EXPECT_TRUE(read_records().empty() && has_failed_);
}

TEST_F(StreamRecordTest, RefusesReplayedRecord) {
  write_record(RecordType::message, 20);
  const ByteVector record = stream_;
  stream_.insert(stream_.end(), record.begin(), record.end());
  EXPECT_EQ(read_records(), written_);
  EXPECT_TRUE(has_failed_);
}

TEST_F(StreamRecordTest, RefusesOversizedRecordFromItsHeader) {
  write_record(RecordType::message, kMaxBodySize + 1);
  stream_.resize(kRecordHeaderSize);
  EXPECT_TRUE(read_records().empty() && has_failed_);
}

TEST_F(StreamRecordTest, RefusesMessageShorterThanTag) {
  std::ranges::copy(encode_record_header(RecordType::message, kAeadTagSize - 1), std::back_inserter(stream_));
  EXPECT_TRUE(read_records().empty() && has_failed_);
}

}  // namespace
}  // namespace vuora
