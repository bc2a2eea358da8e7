#pragma once

#include "core/base/token_bucket.h"
#include "core/session/gateway/desktop_control.h"
#include "core/session/gateway/message_forwarder.h"
#include "core/session/gateway/observer_relay.h"
#include "core/session/gateway/session_sender.h"

namespace vuora {

/// One session at one gateway. It decodes the messages of both ends, and passes them and the timers to its parts.
/// It is a standby until the desktop activates it.
class GatewaySession {
 public:
  GatewaySession(ShardContext& context, SessionId session_id, FlowId flow_id, Timestamp now);

  void handle_stream_message(StreamId stream_id, PooledBuffer message, Timestamp now);
  void handle_datagram(const DatagramArrival& arrival, Timestamp now);
  /// Returns the desktop's stream, unless the datagram was rejected.
  std::optional<StreamId> handle_ingest_datagram(const DatagramArrival& arrival, Timestamp now);

  /// Fires the timers that are due and returns what to schedule. Call it after any other change, and at `wake_time`.
  [[nodiscard]] SessionSchedule advance_session(Timestamp now);

  /// Writes the burst of one turn, and its ledger intent. Unless the burst is empty, commit_burst must follow.
  [[nodiscard]] OutgoingBurst write_burst(bool is_urgent, MutableByteView output, Timestamp now) {
    return sender_.write_burst(get_flow(), is_urgent, output, now);
  }
  void commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time);
  /// Returns the bulk traffic that was pending at the last advance_session.
  [[nodiscard]] WireBytes get_backlog() const { return sender_.get_backlog(); }

  [[nodiscard]] SessionEndpoints& get_endpoints() { return endpoints_; }
  [[nodiscard]] ObserverRelay& get_relay() { return relay_; }
  [[nodiscard]] bool is_empty() const { return endpoints_.is_empty(); }
  [[nodiscard]] SessionId get_id() const { return endpoints_.get_session_id(); }
  /// Returns null on a standby.
  [[nodiscard]] VideoFlow* get_flow() const { return control_.get_flow(); }
  [[nodiscard]] SessionStatus get_status() const;
  /// Starts loading what VideoFlow::collect_load reads.
  void prefetch_load_state() const;
  void list_hot_memory(SessionMemory& memory) const;

 private:
  /// Handles `message` unless it is empty, and then the messages that it has released. `storage` holds it.
  void deliver_desktop_messages(SessionEndpoint& endpoint, PooledBuffer storage, ByteView message, Timestamp now);
  void reject_endpoint(SessionEndpoint& endpoint, Timestamp now);
  /// These return false for a message that breaks the protocol.
  [[nodiscard]] bool handle_desktop_message(SessionEndpoint& endpoint, PooledBuffer record, ByteView bytes,
                                            Timestamp now);
  [[nodiscard]] bool handle_client_message(SessionEndpoint& endpoint, ByteView record, Timestamp now);
  template <typename Variant>
  [[nodiscard]] bool handle_common_message(SessionEndpoint& endpoint, const Variant& message, std::size_t size,
                                           Timestamp now);

  void coalesce_timers(Timestamp now);
  void run_periodic_checks(Timestamp now);

  ShardContext& context_;
  Timestamp periodic_check_time_;
  TokenBucket datagram_bucket_;  // Each authentic datagram from the client costs one unit.
  DesktopControl control_;
  SessionEndpoints endpoints_;
  SessionSender sender_;
  ObserverRelay relay_{context_, endpoints_};
  MessageForwarder forwarder_;
};

}  // namespace vuora
