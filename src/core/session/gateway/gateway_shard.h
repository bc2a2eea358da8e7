#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/base/timer_table.h"
#include "core/scheduler/flow_scheduler.h"
#include "core/session/gateway/shard_context.h"

namespace vuora {

class GatewaySession;

/// The sessions of one gateway thread. Sans-I/O and not thread-safe.
/// The driver delivers all pending input, calls run_cycle, and waits for more input or the time that it returned.
class GatewayShard {
 public:
  /// `tracer` may be null. `seed` makes connection ids, so it must differ on each start.
  GatewayShard(GatewayCore& core, std::size_t shard_index, GatewayIo& io, BufferPool& pool, GatewayTracer* tracer,
               std::uint64_t seed, Timestamp now);
  ~GatewayShard();

  /// Adds a connection whose handshake proved `claims` under the key with `key_secret`.
  void handle_stream_opened(StreamId stream_id, const TokenClaims& claims, const Secret& key_secret,
                            const ChannelSecrets& datagram_secrets, Timestamp now);
  /// Optional. Starts loading what prepare_stream_input reads, so that the misses of several streams overlap.
  void prefetch_stream_slot(StreamId stream_id) const;
  /// Optional. Starts loading the session's state, so that its cache misses overlap the caller's read.
  void prepare_stream_input(StreamId stream_id);
  void handle_stream_message(StreamId stream_id, PooledBuffer message, Timestamp now);
  void handle_stream_closed(StreamId stream_id, Timestamp now);
  /// Optional. Does the same for a datagram, which lets the misses of a batch overlap.
  void prepare_datagram_input(ByteView datagram);
  void handle_datagram(const DatagramArrival& arrival, Timestamp now);
  /// The same two for a datagram on the desktop port. The result is its desktop's stream, unless it was rejected.
  void prepare_ingest_input(ByteView datagram);
  std::optional<StreamId> handle_ingest_datagram(const DatagramArrival& arrival, Timestamp now);

  /// Fires timers and sends what is due. Returns when to call it again, which may be at once. An early call is
  /// harmless.
  [[nodiscard]] Timestamp run_cycle(Timestamp now);
  /// Returns whether the last cycle stopped only because its batch was full.
  [[nodiscard]] bool has_ready_turn() const { return has_ready_turn_; }
  /// Returns whether a pacer has recently held a frame back. Its timers then tolerate only 1 ms of lateness.
  [[nodiscard]] bool is_pacing(Timestamp now) const { return now < pacing_end_time_; }
  /// A driver whose work takes time calls it after each round of reading and sending; see IngestQueue.
  /// The pacing rate falls while a driver cannot keep up.
  void record_iteration(Duration input_delay, bool has_input_left, Timestamp now) {
    worker_meter_.record_iteration(input_delay, has_ready_turn_ || has_input_left, now);
    scheduler_.set_input_delay(input_delay);
  }

  /// Applies the access policy to one session, or to all if `session_id` is unset.
  void check_access(std::optional<SessionId> session_id, Timestamp now);
  /// Starts an orderly close of every connection. It completes within a second, when is_empty returns true.
  void close_sessions(Timestamp now);
  [[nodiscard]] bool is_empty() const;

  [[nodiscard]] std::uint64_t count_rejected_datagrams() const {
    const auto& counts = context_.counters.rejection_counts;
    return counts[Rejection::invalid_datagram] + counts[Rejection::unknown_session];
  }
  /// Adds this shard's sessions and counters to `status`, and sets its gateway-wide fields.
  void collect_status(GatewayStatus& status, Timestamp now) const;

 private:
  struct SessionSlot {
    std::unique_ptr<GatewaySession> session;
    bool is_changed = false;
    std::uint16_t visit_cycle_index = 0;  // The last cycle for which `memory.visit` was prefetched.
    std::uint16_t send_cycle_index = 0;   // The same for `memory.send`.
    Timestamp memory_expiry_time;
    SessionMemory memory;
  };

  [[nodiscard]] FlowId find_or_create_session(SessionId session_id, Timestamp now);
  [[nodiscard]] std::optional<FlowId> find_flow_id(ByteView datagram) const;
  void reject_unknown_datagram(ByteView datagram);
  void deliver_observer_notices(Timestamp now);
  /// Returns the session, and schedules its state to be read again before the next batch.
  GatewaySession& modify_session(FlowId flow_id);
  /// The same for a session that will probably send.
  GatewaySession& modify_sending_session(FlowId flow_id);
  void refresh_changed_sessions(Timestamp now);
  void publish_load(Timestamp now);
  /// Returns the time after the batch was sent.
  Timestamp send_batch(Timestamp now);

  ShardContext context_;
  std::size_t shard_index_;
  FlowScheduler scheduler_;
  std::vector<SessionSlot> slots_;  // By FlowId.
  std::vector<FlowId> free_flow_ids_;
  std::vector<FlowId> changed_flow_ids_;
  boost::unordered_flat_map<SessionId, FlowId> session_flow_ids_;
  TimerTable timers_;                                            // By FlowId.
  boost::unordered_flat_map<SessionId, int> connection_counts_;  // Opened in the second before the reset time.
  Timestamp connection_count_reset_time_;
  ByteVector batch_buffer_;
  std::vector<OutgoingBurst> batch_;
  std::vector<GatewaySession*> batch_sessions_;
  ShardLoad load_;
  WorkerMeter worker_meter_;
  Timestamp load_time_;
  Timestamp trace_time_;
  Timestamp scheduled_time_;
  Timestamp pacing_end_time_;
  std::uint32_t ingest_drop_count_ = 0;
  std::uint16_t cycle_index_ = 0;  // Of the running or next cycle. It wraps.
  bool has_ready_turn_ = false;
  bool has_published_load_ = false;
  bool is_uplink_recovering_ = false;
};

}  // namespace vuora
