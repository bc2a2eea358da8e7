#pragma once

#include "session/gateway/gateway_core.h"
#include "session/gateway/gateway_io.h"
#include "session/gateway/gateway_tracer.h"

namespace vuora {

/// The sessions of one gateway thread. Sans-I/O and not thread-safe.
/// The driver delivers all pending input, calls run_cycle, and waits for more input or the time that it returned.
class GatewayShard {
 public:
  /// `tracer` may be null. `seed` makes connection ids, so it must differ on each start.
  GatewayShard(GatewayCore& core, std::size_t shard_index, GatewayIo& io, BufferPool& pool, GatewayTracer* tracer,
               std::uint64_t seed, Timestamp now);

  /// Adds a connection whose handshake proved `claims`.
  void handle_stream_opened(StreamId stream_id, const TokenClaims& claims, const ChannelSecrets& datagram_secrets,
                            Timestamp now);
  void handle_stream_message(StreamId stream_id, PooledBuffer message, Timestamp now);
  void handle_stream_closed(StreamId stream_id, Timestamp now);
  void handle_datagram(const DatagramArrival& arrival, Timestamp now);

  /// Fires timers and sends what is due. Returns when to call it again, which may be at once. An early call is
  /// harmless.
  [[nodiscard]] Timestamp run_cycle(Timestamp now);

  /// Starts an orderly close of every connection. It completes within a second, when is_empty returns true.
  void close_sessions(Timestamp now);
  [[nodiscard]] bool is_empty() const;

  /// Adds this shard's sessions and counters to `status`, and sets its gateway-wide fields.
  void collect_status(GatewayStatus& status, Timestamp now) const;
};

}  // namespace vuora
