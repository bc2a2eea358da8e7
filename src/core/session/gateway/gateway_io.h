#pragma once

#include <span>

#include "core/session/gateway/segment_counts.h"
#include "core/transport/path_sender.h"

namespace vuora {

/// Names one authenticated TCP connection within a shard. Never reused.
using StreamId = std::uint64_t;

struct OutgoingBurst {
  Burst burst;
  StreamId stream_id = 0;          // The client's stream, which carries the burst if its route is tunnelled.
  std::size_t accepted_count = 0;  // Set by send_bursts: the leading datagrams that the kernel accepted.
  bool has_send_error = false;     // Set by send_bursts if the others failed for any cause but a full buffer.
};

/// The outputs of a GatewayShard. A worker thread implements them with sockets, and the simulator in memory.
/// No method calls back into the shard.
class GatewayIo {
 public:
  virtual ~GatewayIo() = default;

  /// Sends the bursts in order, and returns the time after the send call returned.
  virtual Timestamp send_bursts(std::span<OutgoingBurst> bursts) = 0;
  virtual void send_stream_message(StreamId stream_id, ByteView message) = 0;
  /// Sends a datagram from the desktop port to the desktop of `stream_id`. It may be lost.
  virtual void send_ingest_datagram(StreamId /*stream_id*/, const SocketAddress& /*address*/, ByteView /*datagram*/) {}
  /// Returns whether the stream would take a tunnelled burst without queueing it behind unsent bytes.
  [[nodiscard]] virtual bool is_stream_writable(StreamId stream_id) = 0;
  /// A driver without addresses need not override it.
  [[nodiscard]] virtual SocketAddress get_peer_address(StreamId /*stream_id*/) { return {}; }
  /// A driver without kernel sockets counts no segments.
  [[nodiscard]] virtual SegmentCounts read_segment_counts(StreamId /*stream_id*/) { return {}; }
  /// Returns what the connection has added to its counters since the previous call. It sends only in send_bursts.
  [[nodiscard]] virtual QuicControlCounters take_quic_control(QuicId /*quic_id*/) { return {}; }
  /// Hints that a flow can send nothing until `size` more bytes are read from the stream.
  virtual void expect_input(StreamId /*stream_id*/, std::size_t /*size*/) {}
  /// Closes the stream after the messages sent so far. The shard gets no further event for it.
  virtual void close_stream(StreamId stream_id) = 0;
};

}  // namespace vuora
