#pragma once

#include "core/session/gateway/echo_responder.h"
#include "core/session/gateway/replication_window.h"
#include "core/session/gateway/shard_context.h"

namespace vuora {

/// One client connection's datagram path, heartbeat echo and ledger records.
class ClientConnection final : private PathSender::Observer {
 public:
  ClientConnection(ShardContext& context, const ConnectionIdentity& identity, std::string account,
                   std::unique_ptr<LedgerSlot> slot, const ChannelSecrets& secrets, Timestamp now);

  /// `frame_observer` gets the path's released frames, and must live for as long as the path holds any.
  void activate_connection(const Activate& request, PathSender::Observer& frame_observer, Timestamp now);
  /// The record is published with its next change.
  void mark_as_observer() { record_.activations.value.is_observer = true; }
  /// Makes the connection a standby again, which may still finish its frames.
  void suspend_connection() { is_primary_ = false; }
  [[nodiscard]] bool is_primary() const { return is_primary_; }
  /// Books the current epoch's reroute as a move.
  void record_move(MoveCause cause);
  /// Books the connection to `account`, unless it has one.
  void adopt_account(const std::string& account);
  void set_desktop_attached(bool is_attached, Timestamp now);
  void handle_desktop_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now);
  /// Returns whether a desktop is attached, and its heartbeat is not overdue.
  [[nodiscard]] bool is_desktop_heard(Timestamp now) const;
  /// Closes the gateway's record. No datagram is sent afterwards.
  void close_record(CloseReason reason);

  void handle_status(const ClientStatus& status, Timestamp arrival_time, Timestamp now);
  void handle_client_record(const ClientRecord& record);

  /// Queues an urgent message, or records it as discarded if the path's queue is full.
  /// Returns false if the queue is full.
  bool send_message(const GatewayDatagramMessage& message);
  /// Returns the wire size of the desktop's messages that were queued since the last call, each as one datagram.
  [[nodiscard]] WireBytes take_forwarded_size() { return std::exchange(forwarded_size_, {}); }
  void record_discard(DiscardCause cause, Traffic traffic);
  void record_upstream_channel(Traffic traffic) {
    record_.upstream_channels.value += traffic;
    publish_record();
  }
  /// Counts one second.
  void record_bottleneck(Bottleneck bottleneck) {
    bottleneck_ = bottleneck;
    ++record_.bottleneck_seconds[bottleneck];
  }

  /// Brackets the send call of a burst that the path wrote.
  void write_intent(const Burst& burst) {
    slot_->write_intent(burst.traffic);
    written_quic_id_ = burst.route.quic_id;
  }
  void commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time);

  /// Returns the state for the desktop, and remembers its record as a checkpoint to be acknowledged.
  [[nodiscard]] AttachedClient create_checkpoint(Timestamp now);
  [[nodiscard]] bool has_changed_since_checkpoint() const { return record_.version != checkpoint_version_; }
  /// Returns whether the client must be given the record now, because no desktop keeps a copy of it.
  [[nodiscard]] bool poll_client_checkpoint(Timestamp now);

  [[nodiscard]] Timestamp get_next_timeout() const {
    return std::min({is_echo_held_ ? kNever : echoes_.get_echo_time(), echoes_.get_probe_time(),
                     client_checkpoint_time_, replication_window_.get_receipt_deadline(), path_.get_next_timeout()});
  }
  void handle_timeout(Timestamp now);

  /// Returns whether the client's address is validated and it has requested an echo.
  [[nodiscard]] bool is_attached() const { return echoes_.get_request_count() > 0 && path_.get_status().is_validated; }
  /// Returns whether the client has accepted this connection's epoch and has not moved on to a later one.
  [[nodiscard]] bool is_epoch_confirmed() const { return status_.highest_epoch == record_.identity.epoch; }
  /// Returns whether the client has not moved on. What follows the activation's echo needs no confirmation of it.
  [[nodiscard]] bool is_epoch_current() const { return status_.highest_epoch <= record_.identity.epoch; }
  [[nodiscard]] bool may_send_frames(Timestamp now) const {
    return is_epoch_confirmed() || ((is_epoch_current() || !is_primary_) && !is_silent(now));
  }
  [[nodiscard]] EchoResponder& get_echoes() { return echoes_; }
  /// Returns the time since the last ClientStatus, or since the activation if that is later.
  [[nodiscard]] Duration get_silence(Timestamp now) const { return now - status_arrival_time_; }
  [[nodiscard]] const ClientStatus& get_client_status() const { return status_; }
  [[nodiscard]] const GatewayRecord& get_gateway_record() const { return record_; }
  [[nodiscard]] const ClientRecord& get_client_record() const { return client_record_; }
  [[nodiscard]] ReplicationWindow& get_replication_window() { return replication_window_; }
  [[nodiscard]] PathSender& get_path() { return path_; }

  void list_hot_memory(SessionMemory& memory) const;
  /// Returns whether the client's silence is longer than the loss of a few heartbeats explains.
  [[nodiscard]] bool is_silent(Timestamp now) const;
  /// Returns by how much timeouts are extended, because the client reports that its echoes are late.
  [[nodiscard]] Duration get_tolerance() const {
    return compute_tolerance(status_.lateness.value_or(ShortDuration{}).to_duration());
  }

 private:
  void handle_frame_sent(const FrameTransfer& transfer) override { frame_observer_->handle_frame_sent(transfer); }
  void handle_frame_released(const FrameTransfer& transfer) override {
    if (transfer.loss_reason) publish_record();  // The path has counted its unsent datagrams as discarded.
    frame_observer_->handle_frame_released(transfer);
  }
  void publish_record();
  void send_echo(Timestamp now);

  ShardContext& context_;
  std::string account_;
  std::unique_ptr<LedgerSlot> slot_;
  PathSender::Observer* frame_observer_ = nullptr;
  EchoResponder echoes_;
  std::uint64_t checkpoint_version_ = 0;
  Timestamp status_arrival_time_;
  FrameIndex first_frame_index_ = 0;
  bool has_ledger_account_ = !account_.empty();
  bool has_status_ = false;
  QuicId written_quic_id_ = 0;  // Of the latest burst's route.
  bool is_primary_ = false;
  bool is_echo_held_ = false;                 // By the replication window.
  Bottleneck bottleneck_ = Bottleneck::none;  // Of the newest second.
  Timestamp client_checkpoint_time_ = kNever;
  Timestamp last_client_checkpoint_time_ = Timestamp::min();
  std::int64_t client_checkpoint_count_ = 0;         // The datagrams that the client's last checkpoint counts.
  std::optional<Timestamp> desktop_heartbeat_time_;  // When the next one is due. Unset without a desktop.
  ClientStatus status_;
  WireBytes forwarded_size_;
  GatewayRecord record_;
  ReplicationWindow replication_window_;
  PathSender path_;
  ClientRecord client_record_;
  std::optional<Continuation> continuation_;
};

}  // namespace vuora
