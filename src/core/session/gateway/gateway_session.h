#pragma once

#include <boost/container/static_vector.hpp>

#include "core/session/gateway/video_flow.h"

namespace vuora {

struct SessionSchedule {
  FlowState flow;
  Timestamp wake_time = kNever;
};

/// One session at one gateway: it pairs the newest desktop with the newest client, and forwards between them.
/// It is a standby until the desktop activates it.
class GatewaySession {
 public:
  GatewaySession(ShardContext& context, SessionId session_id, FlowId flow_id, Timestamp now);

  void handle_stream_opened(StreamId stream_id, const TokenClaims& claims, const ChannelSecrets& secrets,
                            Timestamp now);
  void handle_stream_message(StreamId stream_id, PooledBuffer message, Timestamp now);
  void handle_stream_closed(StreamId stream_id, Timestamp now);
  void handle_datagram(const DatagramArrival& arrival, Timestamp now);
  void close_session(CloseReason reason, Timestamp now);
  /// Closes the connections that the access policy refuses.
  void check_access(Timestamp now);

  /// Fires the timers that are due and returns what to schedule. Call it after any other change, and at `wake_time`.
  [[nodiscard]] SessionSchedule advance_session(Timestamp now);

  /// Writes the burst of one turn, and its ledger intent. Unless the burst is empty, commit_burst must follow.
  [[nodiscard]] OutgoingBurst write_burst(bool is_urgent, MutableByteView output, Timestamp now);
  void commit_burst(std::size_t accepted_count, Timestamp return_time);
  /// Returns the bulk traffic that was pending at the last advance_session.
  [[nodiscard]] WireBytes get_backlog() const { return backlog_; }

  [[nodiscard]] bool is_empty() const { return peers_.empty(); }
  [[nodiscard]] SessionId get_id() const { return session_id_; }
  /// Returns null on a standby.
  [[nodiscard]] VideoFlow* get_flow() const { return flow_.get(); }
  [[nodiscard]] SessionStatus get_status() const;
  void list_hot_memory(PrefetchList& list, PrefetchList& feedback_list) const;

 private:
  enum class PeerState : std::uint8_t { awaiting_hello, attached, closing };

  struct Peer {
    PeerStream stream;
    ChannelSecrets secrets;
    PeerState state = PeerState::awaiting_hello;
    bool accepts_handovers = false;  // While closing, if an endpoint asked for the close.
    Timestamp close_time = kNever;   // When a draining desktop, or a peer that owes its final records, is closed.
    std::unique_ptr<ClientConnection> connection;
  };

  [[nodiscard]] Peer& get_peer(StreamId stream_id);
  /// These return false for a message that breaks the protocol.
  [[nodiscard]] bool handle_desktop_message(Peer& peer, PooledBuffer record, Timestamp now);
  [[nodiscard]] bool handle_client_message(Peer& peer, ByteView record, Timestamp now);
  template <typename Variant>
  [[nodiscard]] bool handle_common_message(Peer& peer, const Variant& message, std::size_t size, Timestamp now);

  void attach_peer(Peer& peer, const Hello& hello, Timestamp now);
  /// Closes one of two peers in the same role, or asks `peer` to repeat its Hello. Returns whether `peer` may attach.
  [[nodiscard]] bool replace_peer(Peer& current, Peer& peer, Timestamp now);
  [[nodiscard]] bool open_connection(Peer& peer, Timestamp now);
  void handle_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now);
  void coalesce_timers(Duration echo_slack, Timestamp now);
  void activate_flow(const Activate& request, Timestamp now);
  [[nodiscard]] bool forward_message(Peer& sender, const PeerMessage& message, Timestamp now);
  void send_session_update(Timestamp now);

  void close_peer(Peer& peer, CloseReason reason, Timestamp now);
  void detach_desktop(CloseReason reason, Timestamp now);
  void detach_client(CloseReason reason, Role closing_role, Timestamp now);
  void maintain_peers(Timestamp now);
  void run_periodic_checks(Timestamp now);
  [[nodiscard]] SessionSchedule compute_schedule(Timestamp now);
  [[nodiscard]] WireBytes get_turn_size() const;

  ShardContext& context_;
  Peer* desktop_ = nullptr;
  Peer* client_ = nullptr;
  ClientConnection* connection_ = nullptr;  // Of `client_`.
  Timestamp update_time_ = kNever;
  Timestamp maintenance_time_;
  WireBytes backlog_;
  TokenBucket urgent_limit_;
  boost::container::static_vector<std::unique_ptr<Peer>, 8> peers_;
  std::unique_ptr<VideoFlow> flow_;
  std::optional<DesktopHeartbeat> heartbeat_;
  Timestamp last_update_time_;
  Timestamp periodic_check_time_;
  Epoch answered_epoch_ = 0;
  bool has_requested_move_ = false;
  SessionId session_id_;
  FlowId flow_id_;
};

}  // namespace vuora
