#include "platform/io/record_stream.h"

#include <gtest/gtest.h>

#include "platform/io/socket_option.h"
#include "platform/io/socket_pair.h"
#include "support/random_bytes.h"

namespace vuora {
namespace {

class RecordStreamTest : public testing::Test {
 protected:
  RecordStreamTest() {
    auto sockets = open_socket_pair();
    set_socket_option(sockets[0].get(), SOL_SOCKET, SO_SNDBUF, 4'096);
    sender_.emplace(std::move(sockets[0]), ChannelSecrets{.send = {1}, .receive = {2}}, kMaxBodySize, pool_);
    receiver_.emplace(std::move(sockets[1]), ChannelSecrets{.send = {2}, .receive = {1}}, kMaxBodySize, pool_);
  }

  std::vector<ByteVector> transfer_records() {
    std::vector<ByteVector> bodies;
    ByteVector scratch(1'000);
    for (bool has_input = true; has_input || sender_->get_unsent_size() > 0;) {
      sender_->flush_output();
      has_input = receiver_->receive_records(scratch, [&](const StreamRecord& record) {
        bodies.emplace_back(record.body.get_bytes().begin(), record.body.get_bytes().end());
      });
    }
    EXPECT_FALSE(receiver_->has_failed());
    return bodies;
  }

  static constexpr std::size_t kMaxBodySize = 20'000;

  std::mt19937 generator_{1};
  BufferPool pool_;
  std::optional<RecordStream> sender_;
  std::optional<RecordStream> receiver_;
};

TEST_F(RecordStreamTest, KeepsRecordsIntactAcrossPartialSends) {
  std::vector<ByteVector> messages(200);
  for (ByteVector& message : messages) {
    message = generate_bytes(generator_() % kMaxBodySize, generator_);
    sender_->queue_message(message);
    sender_->flush_output();
  }
  EXPECT_GT(sender_->get_unsent_size(), 0);
  EXPECT_EQ(transfer_records(), messages);
}

TEST_F(RecordStreamTest, DiscardsOnlyDatagramsThatHaveNotStarted) {
  std::vector<ByteVector> bodies(50);
  for (ByteVector& datagram : bodies) {
    datagram = generate_bytes(1'200, generator_);
    sender_->queue_datagram(datagram);
  }
  sender_->flush_output();
  const std::size_t discarded_count = sender_->discard_unsent_datagrams();
  EXPECT_GT(discarded_count, 0);
  bodies.resize(bodies.size() - discarded_count);
  sender_->queue_message(bodies.emplace_back(10, 0xab));
  EXPECT_EQ(transfer_records(), bodies);
}

TEST_F(RecordStreamTest, ReportsClosedPeerAfterItsLastRecordWithoutSigpipe) {
  receiver_->queue_message(view_as_bytes("close"));
  receiver_->flush_output();
  receiver_.reset();
  sender_->queue_message(view_as_bytes("frame"));
  sender_->flush_output();
  EXPECT_EQ(sender_->get_unsent_size(), 0);
  ByteVector scratch(1'000);
  int record_count = 0;
  for (int count = 0; count < 2; ++count) {
    sender_->receive_records(scratch, [&](const StreamRecord&) { ++record_count; });
  }
  EXPECT_EQ(record_count, 1);
  EXPECT_TRUE(sender_->has_failed());
}

}  // namespace
}  // namespace vuora
