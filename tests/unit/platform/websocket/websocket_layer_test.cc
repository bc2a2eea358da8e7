#include "platform/websocket/websocket_layer.h"

#include <gtest/gtest.h>

#include "platform/io/record_stream.h"
#include "platform/io/socket_option.h"
#include "platform/io/socket_pair.h"
#include "platform/websocket/client_frames.h"
#include "support/random_bytes.h"

namespace vuora {
namespace {

/// A gateway's RecordStream inside a WebSocket, and the client's raw socket.
class WebSocketLayerTest : public testing::Test {
 protected:
  WebSocketLayerTest() {
    auto sockets = open_socket_pair();
    set_socket_option(sockets[0].get(), SOL_SOCKET, SO_SNDBUF, 16'384);
    auto layer = std::make_unique<WebSocketLayer>(sockets[0].get(), nullptr, view_as_bytes(kUpgradeRequest));
    layer->advance_handshake();
    stream_.emplace(std::move(sockets[0]), ChannelSecrets{kSecret, kSecret}, kMaxBodySize, pool_, std::move(layer));
    client_socket_ = std::move(sockets[1]);
    ByteVector response(1'000);
    EXPECT_GT(receive_from_socket(client_socket_.get(), response).size, 0);
  }

  /// Reads until the stream has sent everything, and returns the bodies of its records.
  std::vector<ByteVector> receive_all_records() {
    ByteVector frames;
    for (ByteVector scratch(5'000);;) {
      stream_->flush_output();
      const std::size_t size = receive_from_socket(client_socket_.get(), scratch).size;
      if (size == 0) break;
      frames.insert(frames.end(), scratch.begin(), scratch.begin() + static_cast<std::ptrdiff_t>(size));
    }
    std::vector<ByteVector> bodies;
    RecordReader reader(kSecret, kMaxBodySize, pool_);
    for (ByteView rest = frames; !rest.empty();) {
      const std::size_t header_size = rest[1] == 126 ? 4 : 2;
      ByteView payload = rest.subspan(header_size, rest[1] == 126 ? (rest[2] << 8) | rest[3] : rest[1]);
      rest = rest.subspan(header_size + payload.size());
      while (const auto record = reader.read_record(payload)) {
        bodies.emplace_back(record->body.get_bytes().begin(), record->body.get_bytes().end());
      }
    }
    return bodies;
  }

  static constexpr Secret kSecret{1};
  static constexpr std::size_t kMaxBodySize = 100'000;

  std::mt19937 generator_{1};
  BufferPool pool_;
  std::optional<RecordStream> stream_;
  FileDescriptor client_socket_;
};

TEST_F(WebSocketLayerTest, DeliversExactlyTheDatagramsThatItAccepted) {
  std::vector<ByteVector> expected_bodies;
  for (int index = 0; index < 200; ++index) {
    stream_->queue_datagram(expected_bodies.emplace_back(generate_bytes(1'400, generator_)));
  }
  stream_->flush_full_segments();
  const std::size_t discarded_count = stream_->discard_unsent_datagrams();
  EXPECT_GT(discarded_count, 100);
  EXPECT_LT(stream_->get_unsent_size(), 16'384);
  expected_bodies.resize(expected_bodies.size() - discarded_count);
  stream_->queue_message(expected_bodies.emplace_back(generate_bytes(kMaxBodySize, generator_)));
  EXPECT_EQ(receive_all_records(), expected_bodies);
  EXPECT_EQ(stream_->get_unsent_size(), 0);
}

TEST_F(WebSocketLayerTest, ReportsInputUntilAllRecordsAndTheCloseAreRead) {
  ByteVector input;
  ByteVector record(kRecordHeaderSize + 1'000);
  RecordWriter::write_datagram(ByteVector(1'000), record);
  for (int index = 0; index < 50; ++index) append_client_frame(kBinaryFrameByte, record, input);
  append_client_frame(0x88, {}, input);
  ASSERT_EQ(send_to_socket(client_socket_.get(), input).size, input.size());
  int record_count = 0;
  for (ByteVector scratch(4'096); stream_->receive_records(scratch, [&](const StreamRecord&) { ++record_count; });) {
  }
  EXPECT_EQ(record_count, 50);
  EXPECT_TRUE(stream_->has_failed());
  EXPECT_EQ(stream_->get_layer()->take_framing_size(), input.size() - (50 * record.size()));
}

}  // namespace
}  // namespace vuora
