#pragma once

#include "core/session/endpoint/client/echo_loss_counter.h"
#include "core/session/endpoint/client/upstream_mtu_monitor.h"
#include "core/session/endpoint/common/end_to_end_messages.h"
#include "core/session/endpoint/common/gateway_connection.h"
#include "core/transport/path_receiver.h"

namespace vuora {

/// A client's connection to one gateway: its stream, its datagram path and its ledger record.
class ClientSideConnection final : public GatewayConnection, private PathReceiver::Observer {
 public:
  using Incoming = GatewayToClient;
  static constexpr Role kRole = Role::client;

  /// What one datagram held or completed.
  struct Delivery {
    ByteVector encoded_messages;
    std::vector<PooledBuffer> frame_bodies;
  };

  /// When a desktop instance started, on three independent clocks.
  struct DesktopStartTimes {
    Duration client_age{};  // Too high by the delay of the desktop's message.
    WallTime wall_time;     // Of the desktop's host.
    std::optional<WallTime> gateway_wall_time;

    /// Returns whether the client's clock and one other agree on that order.
    [[nodiscard]] bool is_before(const DesktopStartTimes& other) const {
      return client_age < other.client_age &&
             (wall_time < other.wall_time || (gateway_wall_time && gateway_wall_time < other.gateway_wall_time));
    }
  };

  using GatewayConnection::GatewayConnection;

  void open_path(SessionId session_id, const ChannelSecrets& secrets, BufferPool& pool, Timestamp now);
  /// The result is valid until the next call. Callbacks run after PathReceiver has returned, so they may send.
  [[nodiscard]] Delivery& receive_datagram(const DatagramArrival& arrival, Timestamp now);
  /// The connection stays open until it has covered `close.sent`, or briefly if the last datagrams were lost.
  void handle_close(const Close& close, Timestamp now);
  void finish_if_drained(Timestamp now);
  /// The connection stays open briefly, because the stream's reset may have overtaken datagrams.
  void handle_stream_failure(Timestamp now);

  [[nodiscard]] ConnectionId get_connection_id() const { return get_welcomed_connection_id(); }
  [[nodiscard]] Epoch get_epoch() const { return record_.identity.epoch; }
  /// Adds the frames that overtook the activation's echo to the current Delivery.
  void set_epoch(Epoch epoch);
  /// Returns whether the connection has had an activation, and has not become a standby again.
  [[nodiscard]] bool is_activated() const { return is_activated_; }
  void mark_standby() { is_activated_ = false; }
  [[nodiscard]] bool has_received_since(Timestamp time) const { return datagram_time_ > time; }
  /// Call for each echo, also a repeated one.
  void record_gateway_health(const ClientEcho& echo);
  [[nodiscard]] bool is_degraded() const { return is_degraded_; }
  /// Returns how the gateway asks to be compared with another one, if it does.
  [[nodiscard]] const std::optional<ComparisonPlan>& get_requested_plan() const { return requested_plan_; }
  void set_probe_schedule(const std::optional<ProbeSchedule>& schedule) { probe_schedule_ = schedule; }
  [[nodiscard]] EchoLossCounter& get_losses() { return losses_; }
  /// Call for each new echo, directly after the receive_datagram that delivered it.
  void confirm_upstream_delivery(const ClientEcho& echo, Timestamp now);
  /// Call for each new echo. `unanswered_time` is the silence that it ended.
  void set_desktop_attached(bool is_attached, Duration unanswered_time, Timestamp now);
  /// Returns for how long the stream may have delivered nothing. Echoes resume as soon as a cut ends, but the stream
  /// stays in TCP's back-off. A desktop that was cut too replaces its own stream, and the gateway's Close would wait
  /// there.
  [[nodiscard]] Duration get_stall_duration(Timestamp now) const;
  [[nodiscard]] bool is_desktop_attached() const { return is_desktop_attached_; }
  /// The instance id in the newest key share from this gateway.
  void set_desktop_id(std::uint64_t instance_id) { desktop_id_ = instance_id; }
  [[nodiscard]] std::optional<std::uint64_t> get_desktop_id() const { return desktop_id_; }
  void set_desktop_start(const std::optional<DesktopStartTimes>& start) { desktop_start_ = start; }
  [[nodiscard]] const std::optional<DesktopStartTimes>& get_desktop_start() const { return desktop_start_; }
  void set_desktop_state(const DesktopState& state) { desktop_state_ = state; }
  /// Returns the last one from this gateway.
  [[nodiscard]] std::optional<DesktopState> get_desktop_state() const { return desktop_state_; }
  [[nodiscard]] bool reaches_counterpart() const { return is_responsive() && is_desktop_attached_; }
  /// Returns whether the desktop should stop using this connection.
  [[nodiscard]] bool has_failed(Timestamp now) const;
  /// Returns whether a primary's tunnel is stalled, or datagrams arrive over UDP while the stream or the upstream is
  /// dead.
  [[nodiscard]] bool needs_new_stream(Timestamp now) const;
  void request_new_stream() { is_new_stream_requested_ = true; }
  [[nodiscard]] bool may_recover(Timestamp now) const;
  [[nodiscard]] Timestamp get_redial_time() const { return redial_time_; }
  void set_redial_time(Timestamp time) { redial_time_ = time; }
  /// Returns whether datagrams still arrive although no echo does, as behind an overflowing queue.
  [[nodiscard]] bool loses_only_echoes(Timestamp now) const;
  void select_tunnel() { receiver_->select_tunnel(); }
  [[nodiscard]] bool is_lossy() const { return receiver_ && receiver_->is_lossy(); }
  [[nodiscard]] bool is_tunnelled() const { return receiver_ && receiver_->is_tunnelled(); }

  /// Returns the SessionEvent's cause for the end of this connection.
  [[nodiscard]] std::string_view explain_end() const;
  [[nodiscard]] LossReason explain_missing_frame(FrameIndex index, Timestamp now) const;
  [[nodiscard]] Timestamp get_reordering_deadline(FrameIndex index) const {
    return receiver_->get_reordering_deadline(index) + read_delay_;
  }
  void release_frames_before(FrameIndex index);

  [[nodiscard]] Timestamp get_feedback_time() const;
  /// Returns whether the client should probe all its gateways because of this one.
  [[nodiscard]] bool needs_probes(Timestamp /*now*/) const { return is_overdue(); }
  [[nodiscard]] Timestamp get_heartbeat_time() const;
  /// Adds `message` to the datagram that the next send_status writes.
  void queue_message(const ClientDatagramMessage& message) { encode_value(message, outgoing_messages_); }
  void queue_end_to_end_message(EndToEndChannel channel, const ClientToDesktop& message);
  /// Sets the heartbeat and cursor fields of `status`, and sends it with the feedback and the queued messages.
  void send_status(ClientStatus status, Timestamp now);
  /// Returns whether `update` is the newest on this connection.
  [[nodiscard]] bool accept_cursor(const CursorUpdate& update);

  [[nodiscard]] bool is_record_due(Timestamp now) const;
  /// Starts a new version of the record, with the current datagram counters.
  ClientRecord& update_record(Timestamp now);
  /// The same, for a record that is not sent and so does not postpone the next one.
  ClientRecord& update_counters();
  /// Keeps and acknowledges a copy of the gateway's record.
  void handle_checkpoint(const SignedCheckpoint& checkpoint);
  [[nodiscard]] std::optional<SignedCheckpoint> take_checkpoint() { return std::exchange(checkpoint_, std::nullopt); }
  void send_address_request(const AddressRequest& request) { send_record(ClientToGateway{request}); }
  void send_reliable_message(const ClientToDesktop& message);
  /// Writes the record to a stream that may have failed, because only a write reveals that. Call for each new record.
  void probe_stream(Timestamp now);
  /// Writes the record to the stream.
  void send_stream_record() { send_record(ClientToGateway{record_}); }

 private:
  /// From the start of a cut until TCP has surely retransmitted what it could not deliver then.
  struct Backoff {
    Timestamp start_time;
    Timestamp end_time = Timestamp::min();
  };

  void handle_frame_body(PooledBuffer body, Timestamp now) override;
  void handle_messages(ByteView encoded_messages, Timestamp arrival_time, Timestamp now) override;
  void send_datagram(ByteView datagram, bool is_tunnelled) override;
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] EchoRequest create_echo_request(Timestamp now);

  std::unique_ptr<PathReceiver> receiver_;
  Delivery delivery_;
  std::vector<PooledBuffer> early_frame_bodies_;
  Timestamp request_time_ = Timestamp::min();
  std::uint32_t request_count_ = 0;
  std::uint32_t status_count_ = 0;
  EchoLossCounter losses_;
  UpstreamMtuMonitor upstream_mtu_;
  bool is_last_arrival_tunnelled_ = false;
  std::optional<ComparisonPlan> requested_plan_;
  std::optional<ProbeSchedule> probe_schedule_;
  bool is_degraded_ = false;
  bool is_activated_ = false;
  ByteVector outgoing_messages_;
  Encoder end_to_end_encoder_;
  ClientRecord record_;
  std::optional<Timestamp> record_time_;
  bool is_desktop_attached_ = false;
  std::optional<std::uint64_t> desktop_id_;
  std::optional<DesktopStartTimes> desktop_start_;
  std::optional<DesktopState> desktop_state_;
  std::optional<Timestamp> cut_time_;  // The start of a silence after which no echo has shown a desktop.
  Backoff backoff_;
  std::uint64_t next_cursor_index_ = 0;
  std::optional<Traffic> final_sent_;
  std::optional<Timestamp> overflow_time_;
  bool is_overflow_unrepaired_ = false;  // No frame has arrived since, so a stalled gateway may still owe its notices.
  std::optional<Timestamp> datagram_time_;
  std::optional<Timestamp> tunnel_answer_time_;     // When the gateway last answered a trial of the tunnel.
  Timestamp udp_use_time_ = Timestamp::min();       // When a status was last sent over UDP.
  Timestamp echo_silence_time_ = Timestamp::min();  // When probe_stream last found the echoes silent.
  bool is_stream_dead_ = false;
  bool is_new_stream_requested_ = false;
  Timestamp redial_time_ = Timestamp::min();
  Duration read_delay_{};  // Of the newest datagram. After a pause, a reordered one may be next in the socket.
  std::optional<SignedCheckpoint> checkpoint_;
};

}  // namespace vuora
