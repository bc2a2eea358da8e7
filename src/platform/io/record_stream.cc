#include "platform/io/record_stream.h"

#include "platform/io/os.h"
#include "platform/io/tcp_socket.h"

namespace vuora {

RecordStream::RecordStream(FileDescriptor socket, const ChannelSecrets& secrets, std::size_t max_body_size,
                           BufferPool& pool, std::unique_ptr<StreamLayer> layer)
    : socket_(std::move(socket)),
      layer_(std::move(layer)),
      pool_(&pool),
      writer_(secrets.send),
      reader_(secrets.receive, max_body_size, pool) {}

void RecordStream::queue_message(ByteView message, ByteView payload) {
  const std::size_t size = RecordWriter::get_message_record_size(message.size() + payload.size());
  writer_.write_message(message, payload, append_buffer(size));
}

void RecordStream::queue_datagram(ByteView datagram) {
  RecordWriter::write_datagram(datagram, append_buffer(kRecordHeaderSize + datagram.size()));
}

void RecordStream::send_output(bool uses_small_segments) {
  const std::size_t max_size = uses_small_segments ? kMinTcpPayloadSize : SIZE_MAX;
  while (get_unsent_size() > 0) {
    boost::container::static_vector<ByteView, kMaxBuffersPerSend> buffers;
    std::size_t offered_size = 0;
    for (std::size_t index = 0; index < std::min(output_queue_.size(), kMaxBuffersPerSend); ++index) {
      const MutableByteView bytes = output_queue_[index].get_bytes().subspan(index == 0 ? output_offset_ : 0);
      buffers.push_back(bytes.first(std::min(bytes.size(), max_size - offered_size)));
      offered_size += buffers.back().size();
      if (offered_size == max_size) break;
    }
    const std::span<const ByteView> offered(buffers.data(), buffers.size());
    const TransferResult result = layer_                ? layer_->send_bytes(offered)
                                  : uses_small_segments ? send_tcp_segment(socket_.get(), offered)
                                                        : send_to_socket(socket_.get(), offered);
    if (result.status == TransferStatus::success) {
      remove_sent_bytes(result.size);
    } else if (result.status != TransferStatus::would_block) {
      shut_down_socket(socket_.get(), ShutdownMode::both);  // Makes the socket readable, whatever the error was.
      remove_sent_bytes(unsent_size_);
    }
    if (result.status == TransferStatus::would_block || result.size < offered_size) return;
  }
}

std::size_t RecordStream::discard_unsent_datagrams() {
  std::size_t discarded_count = 0;
  for (; output_queue_.size() > (output_offset_ > 0 ? 1 : 0); ++discarded_count) {
    unsent_size_ -= output_queue_.back().get_bytes().size();
    output_queue_.pop_back();
  }
  return discarded_count;
}

MutableByteView RecordStream::append_buffer(std::size_t size) {
  unsent_size_ += size;
  return output_queue_.emplace_back(pool_->acquire_buffer(size)).get_bytes();
}

void RecordStream::remove_sent_bytes(std::size_t size) {
  unsent_size_ -= size;
  output_offset_ += size;
  auto buffer = output_queue_.begin();
  for (; buffer != output_queue_.end() && output_offset_ >= buffer->get_bytes().size(); ++buffer) {
    output_offset_ -= buffer->get_bytes().size();
  }
  output_queue_.erase(output_queue_.begin(), buffer);
}

ByteView RecordStream::receive_bytes(MutableByteView scratch) {
  const TransferResult result = layer_ ? layer_->receive_bytes(scratch) : receive_from_socket(socket_.get(), scratch);
  if (result.size == 0 && result.status != TransferStatus::would_block) has_ended_ = true;
  return scratch.first(result.size);
}

}  // namespace vuora
