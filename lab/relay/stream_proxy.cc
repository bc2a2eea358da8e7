#include "lab/relay/stream_proxy.h"

#include <poll.h>

#include "platform/io/clock.h"
#include "platform/io/socket_option.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

/// Keeps the kernel from hiding the modelled TCP window behind a large buffer.
constexpr int kStreamBufferBytes = 200'000;
/// The in-flight limit of a 50 Mbps flow. Beyond it, a tunnel gets back-pressure.
constexpr std::size_t kMaxHeldTunnelSize = 1'000'000;
constexpr Duration kTunnelPollInterval = 250us;
/// Longer than the interval of a standby's echoes.
constexpr Duration kTunnelIdleTimeout = 1s;

Direction reverse_direction(Direction direction) {
  return direction == Direction::to_gateway ? Direction::from_gateway : Direction::to_gateway;
}

bool is_towards_client(const PacketHeader& header) {
  return header.peer_role == Role::client && header.direction == Direction::from_gateway;
}

/// Returns how many bytes were written, or discarded because the connection has failed.
std::ptrdiff_t write_bytes(int socket, ByteView bytes) {
  if (bytes.empty()) return 0;
  const ssize_t size = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) return size;
  return errno == EAGAIN ? 0 : std::ssize(bytes);
}

/// A late relay may not have read the end of the stream yet.
bool has_peer_closed(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  return ::poll(&request, 1, 0) == 1;
}

}  // namespace

StreamProxy::~StreamProxy() {
  for (const auto& [key, end] : ends_) record_undelivered_datagrams(end);
}

void StreamProxy::add_stream(IncomingStream stream, Timestamp now) {
  End& end = add_end(std::move(stream.socket), stream.header);
  send_packet(end, PacketKind::stream_open, {}, now);
  update_end(end);
}

void StreamProxy::deliver_packet(const PacketHeader& header, ByteView bytes) {
  if (header.kind == PacketKind::stream_open && header.direction == Direction::to_gateway) {
    pending_connections_.push_back(header);
    return;
  }
  End* end = find_end(header.flow_id, reverse_direction(header.direction));
  if (end == nullptr) {
    // Only a close can follow an unanswered `stream_open`.
    std::erase_if(pending_connections_, [&](const PacketHeader& entry) { return entry.flow_id == header.flow_id; });
    return;
  }
  end->is_write_closed = header.kind == PacketKind::stream_close;
  if (end->unsent_bytes.empty()) unflushed_ends_.emplace_back(header.flow_id, end->header.direction);
  end->unsent_bytes.insert(end->unsent_bytes.end(), bytes.begin(), bytes.end());
  end->is_open = true;
}

void StreamProxy::flush_writes() {
  for (const auto& [flow_id, direction] : unflushed_ends_) {
    End* end = find_end(flow_id, direction);
    if (end == nullptr) continue;
    write_socket(*end);
    update_end(*end);
  }
  unflushed_ends_.clear();
}

Timestamp StreamProxy::get_poll_deadline() const {
  const Timestamp poll_time = dispatcher_.get_last_poll_time();
  if (!pending_connections_.empty()) return poll_time;
  return poll_time - last_tunnel_time_ < kTunnelIdleTimeout ? poll_time + kTunnelPollInterval : kNever;
}

void StreamProxy::resume_sender(const PacketHeader& header) {
  if (End* end = find_end(header.flow_id, header.direction)) update_end(*end);
}

StreamProxy::End* StreamProxy::find_end(std::uint64_t flow_id, Direction direction) {
  const auto entry = ends_.find({flow_id, direction});
  return entry == ends_.end() ? nullptr : &entry->second;
}

StreamProxy::End& StreamProxy::add_end(FileDescriptor socket, const PacketHeader& header) {
  set_socket_option(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (header.peer_role == Role::client) set_socket_option(socket.get(), SOL_SOCKET, SO_RCVBUF, kStreamBufferBytes);
  return ends_[{header.flow_id, header.direction}] = {std::move(socket), header};
}

void StreamProxy::connect_next_stream(Timestamp now) {
  if (pending_connections_.empty()) return;
  PacketHeader header = pending_connections_.front();
  pending_connections_.pop_front();
  header.direction = Direction::from_gateway;
  // If the gateway refuses the connection, the first read reports the end of the stream.
  End& end =
      add_end(start_tcp_connect(config_.gateways[header.gateway].ports[header.peer_role].gateway_address), header);
  end.is_open = true;
  send_packet(end, PacketKind::stream_open, {}, now);
  update_end(end);
}

void StreamProxy::send_packet(const End& end, PacketKind kind, ByteView bytes, Timestamp send_time) {
  PacketHeader header = end.header;
  header.kind = kind;
  router_.route_packet(header, bytes, send_time);
}

void StreamProxy::handle_events(End& end, std::uint32_t events) {
  if (!end.is_open) {  // The peer abandoned its connection attempt.
    send_packet(end, PacketKind::stream_close, {}, get_monotonic_time());
    end.is_read_closed = end.is_write_closed = true;
  }
  if (end.is_write_blocked) write_socket(end);
  if (events != EPOLLOUT && can_read(end)) read_socket(end);
  update_end(end);
}

void StreamProxy::read_socket(End& end) {
  const bool is_to_client = is_towards_client(end.header);
  UdpReceiver& receiver = is_to_client ? tunnel_receiver_ : bulk_receiver_;
  const std::span<const ReceivedSegments> reads = receiver.receive_batch(end.socket.get());
  // A socket that was shut down while it connected fails every read with ENOTCONN.
  end.is_read_closed = reads.empty() ? errno != EAGAIN : reads.back().bytes.empty();
  end.has_read_bytes = end.has_read_bytes || !reads.empty();
  if (is_to_client) {
    const bool was_drained = std::exchange(end.is_drained, reads.size() < kTunnelReadCount);
    end.scanner.scan_reads(reads, was_drained ? dispatcher_.get_last_poll_time() : Timestamp{},
                           [&](std::size_t size, Timestamp arrival_time) {
                             last_tunnel_time_ = arrival_time;
                             network_.record_tunnelled_datagram(end.header, size, arrival_time);
                             if (End* client_end = find_end(end.header.flow_id, Direction::to_gateway)) {
                               client_end->undelivered_datagrams.emplace_back(size, arrival_time);
                             }
                           });
  }
  const bool must_wait = !end.held_reads.empty() || !can_forward(end);
  const auto add_read = [&](ByteView bytes) {
    if (must_wait) {
      end.held_reads.emplace_back(bytes.begin(), bytes.end());
      end.held_size += bytes.size();
    } else {
      forward_read(end, bytes);
    }
  };
  for (const ReceivedSegments& read : reads) {
    if (!read.bytes.empty()) add_read(read.bytes);
  }
  if (end.is_read_closed) add_read({});
}

/// Bytes that waited for the handshake or the window enter the network only now.
void StreamProxy::forward_read(End& end, ByteView bytes) {
  send_packet(end, bytes.empty() ? PacketKind::stream_close : PacketKind::stream_data, bytes, get_monotonic_time());
}

void StreamProxy::forward_held_reads(End& end) {
  for (; !end.held_reads.empty() && can_forward(end); end.held_reads.pop_front()) {
    end.held_size -= end.held_reads.front().size();
    forward_read(end, end.held_reads.front());
  }
}

void StreamProxy::write_socket(End& end) {
  ByteVector& queue = end.unsent_bytes;
  auto& undelivered = end.undelivered_datagrams;
  const bool is_client_reading = !undelivered.empty() && !has_peer_closed(end.socket.get());
  const std::ptrdiff_t written_size = write_bytes(end.socket.get(), queue);
  if (end.header.peer_role == Role::client && end.header.direction == Direction::to_gateway) {
    std::ptrdiff_t datagram_count = 0;
    end.scanner.scan_bytes(ByteView(queue).first(written_size), [&](std::size_t /*size*/) { ++datagram_count; });
    if (is_client_reading) undelivered.erase(undelivered.begin(), undelivered.begin() + datagram_count);
  }
  queue.erase(queue.begin(), queue.begin() + written_size);
  // The dials that endpoints abandon during a gateway's pause would otherwise use up the relay's descriptors.
  const bool is_unanswered_dial = end.header.direction == Direction::from_gateway && !end.has_read_bytes;
  if (end.is_write_closed && queue.empty()) ::shutdown(end.socket.get(), is_unanswered_dial ? SHUT_RDWR : SHUT_WR);
  const bool was_blocked = std::exchange(end.is_write_blocked, !queue.empty());
  if (was_blocked && queue.empty()) {
    resume_sender({.direction = reverse_direction(end.header.direction), .flow_id = end.header.flow_id});
  }
}

void StreamProxy::record_undelivered_datagrams(const End& end) {
  for (const auto& [size, arrival_time] : end.undelivered_datagrams) {
    network_.record_drop(end.header, size, RelayDropCause::client_absent, arrival_time);
  }
}

/// A tunnel is read ahead of the window, because TCP merges the timestamps of the datagrams that wait in the socket.
bool StreamProxy::can_read(const End& end) {
  if (!end.is_open || end.is_read_closed) return false;
  return is_towards_client(end.header) ? end.held_size < kMaxHeldTunnelSize : can_forward(end);
}

bool StreamProxy::can_forward(const End& end) {
  if (network_.is_stream_full(end.header)) return false;
  const End* receiver = find_end(end.header.flow_id, reverse_direction(end.header.direction));
  return receiver == nullptr || !receiver->is_write_blocked;
}

void StreamProxy::update_end(End& end) {
  forward_held_reads(end);
  if (end.is_read_closed && end.held_reads.empty() && end.is_write_closed && end.unsent_bytes.empty()) {
    dispatcher_.watch_descriptor(end.socket.get(), 0);
    record_undelivered_datagrams(end);
    ends_.erase({end.header.flow_id, end.header.direction});
    return;
  }
  std::uint32_t events = 0;
  if (!end.is_open) events |= EPOLLRDHUP;
  if (can_read(end)) events |= EPOLLIN;
  end.is_drained = end.is_drained && (events & EPOLLIN) != 0;
  if (end.is_write_blocked) events |= EPOLLOUT;
  dispatcher_.watch_descriptor(end.socket.get(), events,
                               [this, &end](std::uint32_t ready) { handle_events(end, ready); });
}

}  // namespace vuora
