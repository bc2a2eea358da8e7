#include "gateway/data_plane/ingest_socket.h"

#include <utility>

#include "platform/io/address.h"

namespace vuora {

IngestSocket::IngestSocket(FileDescriptor socket)
    : socket_(std::move(socket)), is_wildcard_bound_(get_local_address(socket_.get()).ip == SocketAddress{}.ip) {}

std::span<const ReceivedSegments> IngestSocket::receive_batch(UdpReceiver& receiver, std::size_t batch_size) {
  const std::span<const ReceivedSegments> batch = receiver.receive_batch(socket_.get());
  backlog_arrival_time_ = batch.size() == batch_size ? batch.back().arrival_time : kNever;
  if (!batch.empty())
    total_drop_count_ += batch.back().drop_count - std::exchange(drop_count_, batch.back().drop_count);
  return batch;
}

void IngestSocket::queue_datagram(ByteView datagram, const SocketAddress& destination, const SocketAddress& source) {
  queued_bytes_.insert(queued_bytes_.end(), datagram.begin(), datagram.end());
  queue_.push_back({datagram.size(), destination, source});
}

void IngestSocket::flush_datagrams() {
  if (queue_.empty()) return;
  std::size_t offset = 0;
  for (const QueuedDatagram& datagram : queue_) {
    batch_.push_back({.bytes = ByteView(queued_bytes_).subspan(offset, datagram.size),
                      .segment_size = datagram.size,
                      .destination = datagram.destination,
                      .source = is_wildcard_bound_ ? &datagram.source : nullptr});
    offset += datagram.size;
  }
  sender_.send_batch(socket_.get(), batch_);
  batch_.clear();
  queue_.clear();
  queued_bytes_.clear();
}

}  // namespace vuora
