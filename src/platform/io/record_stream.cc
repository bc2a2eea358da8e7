#include "platform/io/record_stream.h"

#include <sys/socket.h>

namespace vuora {
namespace {

/// One call takes a whole tunnelled burst.
constexpr std::size_t kMaxBuffersPerSend = 64;

}  // namespace

RecordStream::RecordStream(FileDescriptor socket, const ChannelSecrets& secrets, std::size_t max_body_size,
                           BufferPool& pool)
    : socket_(std::move(socket)), pool_(&pool), writer_(secrets.send), reader_(secrets.receive, max_body_size, pool) {}

void RecordStream::queue_message(ByteView message, ByteView payload) {
  const std::size_t size = RecordWriter::get_message_record_size(message.size() + payload.size());
  writer_.write_message(message, payload, append_buffer(size));
}

void RecordStream::queue_datagram(ByteView datagram) {
  RecordWriter::write_datagram(datagram, append_buffer(kRecordHeaderSize + datagram.size()));
}

void RecordStream::flush_output() {
  while (unsent_size_ > 0) {
    boost::container::static_vector<iovec, kMaxBuffersPerSend> buffers;
    std::size_t offered_size = 0;
    for (std::size_t index = 0; index < std::min(output_queue_.size(), kMaxBuffersPerSend); ++index) {
      const MutableByteView bytes = output_queue_[index].get_bytes().subspan(index == 0 ? output_offset_ : 0);
      buffers.push_back({.iov_base = bytes.data(), .iov_len = bytes.size()});
      offered_size += bytes.size();
    }
    const msghdr header{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
    const ssize_t sent_size = ::sendmsg(socket_.get(), &header, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent_size >= 0) {
      remove_sent_bytes(sent_size);
    } else if (errno != EAGAIN) {
      ::shutdown(socket_.get(), SHUT_RDWR);  // Makes the socket readable, whatever the error was.
      remove_sent_bytes(unsent_size_);
    }
    if (std::cmp_less(sent_size, offered_size)) return;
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
  const ssize_t size = ::recv(socket_.get(), scratch.data(), scratch.size(), MSG_DONTWAIT);
  if (size > 0) return scratch.first(size);
  if (size == 0 || errno != EAGAIN) has_ended_ = true;
  return {};
}

}  // namespace vuora
