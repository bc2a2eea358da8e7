#pragma once

#include "core/protocol/frame.h"
#include "core/session/endpoint/common/end_to_end_messages.h"
#include "core/session/endpoint/common/gateway_connection.h"
#include "core/session/endpoint/common/loss_map.h"
#include "core/session/endpoint/desktop/reservation.h"
#include "core/session/endpoint/desktop/stream_tester.h"
#include "core/transport/ingest_channel.h"

namespace vuora {

/// A suspended primary has sent its last frames within this time, and has reported their losses.
inline constexpr Duration kHandoverTimeout = kFrameDeadline + 50ms;

/// A desktop's stream to one gateway, and what that gateway last reported.
class DesktopSideConnection final : public GatewayConnection, private IngestChannel::Output {
 public:
  using Incoming = GatewayToDesktop;
  static constexpr Role kRole = Role::desktop;

  /// What the desktop knows of the client connection at this gateway.
  struct Attachment {
    AttachedClient client;
    bool is_replaced = false;                      // A newer client instance exists.
    std::optional<Timestamp> failure_report_time;  // When the client last reported the connection as failed.
    Timestamp delivery_time = Timestamp::min();    // When a checkpoint last showed that more datagrams had arrived.
    Timestamp earliest_delivery_time = Timestamp::min();  // Of the update before that one.
    std::uint64_t announced_state_version = 0;
    bool is_end_announced = false;
    std::optional<std::uint64_t> handed_over_version;  // Of the checkpoint.

    [[nodiscard]] ConnectionId get_connection_id() const { return client.checkpoint.identity.connection_id; }
  };

  explicit DesktopSideConnection(ConnectionParameters parameters);

  /// Call when the handshake has completed. Every message in either direction then passes through the channel.
  void open_ingest(SessionId session_id, const ChannelSecrets& secrets, Timestamp now);
  /// Returns null before that.
  [[nodiscard]] IngestChannel* get_ingest() const { return ingest_.get(); }

  /// Stores the update. Returns the last checkpoint of a client connection that the gateway no longer has.
  std::optional<GatewayRecord> handle_update(const SessionUpdate& update, Timestamp now);
  void handle_close(const Close& /*close*/, Timestamp /*now*/) {
    close_datagram_path();
    set_finished();
  }
  /// Returns for how long the stream has delivered no echo.
  [[nodiscard]] Duration get_stall_duration(Timestamp /*now*/) const { return get_echoes().get_unanswered_time(); }
  void handle_stream_failure(Timestamp /*now*/) { mark_stream_failed(); }
  void handle_failure_report(const FailureReport& report, Timestamp now);

  /// Returns whether this process was paused for so long that a healthy gateway has closed the stream.
  [[nodiscard]] bool has_exceeded_idle_timeout(Timestamp now) const;
  [[nodiscard]] std::optional<Attachment>& get_attachment() { return attachment_; }
  [[nodiscard]] bool has_connection(ConnectionId connection_id) const;
  /// Returns whether the gateway is responsive and has a connection of the current client, which may be silent.
  [[nodiscard]] bool has_client() const { return is_responsive() && attachment_ && !attachment_->is_replaced; }
  /// Returns whether the gateway last reported itself as the primary of a client connection.
  [[nodiscard]] bool has_active_client() const {
    return attachment_ && attachment_->client.checkpoint.identity.epoch != 0;
  }
  /// Returns whether the client has reported here that it has entered this connection's last epoch.
  [[nodiscard]] bool is_epoch_confirmed() const {
    return has_active_client() && attachment_->client.checkpoint.identity.epoch == epoch_ &&
           attachment_->client.highest_epoch >= epoch_;
  }
  /// Returns whether the minimum round trip is the route's, and not the result of one stall.
  [[nodiscard]] bool is_route_measured() const;
  [[nodiscard]] Availability get_availability() const { return availability_; }
  [[nodiscard]] Duration get_availability_age(Timestamp now) const { return now - availability_time_; }
  [[nodiscard]] bool is_degraded() const { return availability_ == Availability::degraded; }
  /// Returns whether the gateway would accept an activation. A degraded one does, because it may be the only one.
  [[nodiscard]] bool has_session_slot() const;
  /// Returns whether the gateway is responsive and has recent feedback from the current client.
  [[nodiscard]] bool reaches_counterpart() const;
  /// Returns whether the client has reported the connection as failed, and its own feedback does not refute that.
  [[nodiscard]] bool is_reported_failed(Timestamp now) const;
  /// Returns whether the client has confirmed a datagram of this gateway after `time`.
  [[nodiscard]] bool has_delivered_since(Timestamp time) const {
    return attachment_ && attachment_->delivery_time > time;
  }
  /// Returns whether the session could be activated here now.
  [[nodiscard]] bool is_ready(Timestamp now) const;
  /// Returns whether the client should connect to this gateway.
  [[nodiscard]] bool is_candidate() const;

  /// When the connection was dialled, or last lacked nothing but a running client. Unset for a retry until then.
  [[nodiscard]] std::optional<Timestamp> get_usable_time() const { return usable_time_; }
  void mark_usable(Timestamp now) { usable_time_ = now; }
  void set_has_standby(bool has_standby) { has_standby_ = has_standby; }

  [[nodiscard]] Reservation& get_reservation() { return reservation_; }
  [[nodiscard]] const Reservation& get_reservation() const { return reservation_; }

  /// Returns whether a frame would be written without waiting behind many unsent bytes.
  [[nodiscard]] bool is_writable() const;
  /// Does nothing unless the connection is established. The notices of a static screen's ticks wait for the next frame.
  void send_message(const DesktopToGateway& message);
  void send_key_share(const KeyShare& share, const DesktopStart& start);
  /// Leaves `outcomes` with the gateway, for the client instance `client_id`.
  void defer_outcomes(std::uint64_t client_id, const FinalOutcomes& outcomes);
  void send_end_to_end_message(EndToEndChannel channel, const DesktopToClient& message);
  /// Returns whether the stream stalls or has just done so, or the gateway's others do. Probes then show whether that
  /// recurs, and if it is the primary's, whether the other streams stall too.
  [[nodiscard]] bool needs_probes(Timestamp now) const {
    return is_overdue() || (is_established() && (has_stalled(now) || has_lossy_ingest()));
  }
  [[nodiscard]] bool has_stalled(Timestamp now) const {
    return get_echoes().summarize_stalls(kHealthWindow, now).total > 0ns;
  }
  /// Returns whether the gateway is degraded, or this stream has stalled repeatedly.
  [[nodiscard]] bool is_impaired(Timestamp now) const;
  [[nodiscard]] bool has_passed_stream_test(Timestamp now) const { return stream_tester_.has_passed(now); }
  /// Returns `grant` with a budget that can cross the stream before the frame's deadline.
  [[nodiscard]] KeyframeGrant limit_grant(KeyframeGrant grant) const;
  [[nodiscard]] const GatewayHealth& get_gateway_health() const { return health_; }
  [[nodiscard]] Timestamp get_heartbeat_time() const { return std::min(acknowledgment_time_, get_probe_time()); }
  void send_heartbeat(Timestamp now);
  /// Sends a heartbeat that the gateway echoes at once.
  void send_probe(Timestamp now);
  /// Converts to the gateway's clock. It assumes that a long route is symmetric, and is a lower bound otherwise.
  [[nodiscard]] Timestamp convert_capture_time(Timestamp time, Timestamp now) const;
  /// `descriptor.capture_time` is on the desktop's clock. The frame also carries a heartbeat.
  void send_frame(FrameDescriptor descriptor, ByteView payload, Timestamp now);
  /// Lets the next send_frame carry a copy of `update`.
  void attach_cursor(const CursorUpdate& update);
  /// Returns false if a frame has carried the attached update.
  bool detach_cursor() { return std::exchange(attached_cursor_, std::nullopt).has_value(); }
  /// Sends `request` to a primary that has been given the frames before `sent_end_index`.
  void suspend_flow(const SuspendFlow& request, FrameIndex sent_end_index);
  /// Returns that index of the last suspension, or 0.
  [[nodiscard]] FrameIndex get_sent_end_index() const { return sent_end_index_; }
  /// Returns the part of the gateway's `notice` for frames that no other gateway has taken over. It may be empty.
  [[nodiscard]] LossNotice limit_notice(LossNotice notice) const;
  /// Returns whether the gateway is suspended, and still has to send frame `index`.
  [[nodiscard]] bool is_finishing_frame(FrameIndex index) const {
    return is_established() && suspension_index_ > index;
  }
  /// Tells the gateway of the static ticks so far, which otherwise wait for the next frame.
  void flush_static_ticks();
  /// Call for a frame, a cursor update or an audio packet. It changes the gateway's ledger record, which causes an
  /// update.
  void expect_update(Timestamp now);
  /// Returns when the gateway's next SessionUpdate is due, or kNever.
  [[nodiscard]] Timestamp get_update_due_time() const {
    return std::min(update_due_time_, get_echoes().get_due_time());
  }
  /// Call for each authentic datagram or record, even if an earlier message is missing.
  void record_arrival(Timestamp now) { arrival_time_ = now; }
  [[nodiscard]] Timestamp get_arrival_time() const { return arrival_time_; }
  /// Returns when the last SessionUpdate arrived.
  [[nodiscard]] Timestamp get_update_time() const { return update_time_; }
  /// Closes the attached client's connection as `replaced` if it belongs to `instance_id`.
  void detach_client(std::uint64_t instance_id);
  /// Sends `state` to the attached client, once for each version and connection.
  void announce_state(const DesktopState& state);
  /// Sends the remaining losses and SessionEnd to the attached client, once for each connection.
  void announce_end(const LossMap& losses, const SessionEnd& end);
  /// Sends the oldest of `losses` to the attached client in a datagram.
  void repeat_losses(const LossMap& losses);

 private:
  void send_encoded_message(ByteView message, ByteView payload) override;
  void close_datagram_path() override;
  void write_record(ByteView message, ByteView payload) override;
  void write_datagram(ByteView datagram) override;
  [[nodiscard]] DesktopHeartbeat create_heartbeat(Duration max_echo_delay, Timestamp now);
  [[nodiscard]] bool has_lossy_ingest() const { return is_degraded() && health_.has_stalling_streams; }
  /// A degraded gateway needs no test, whose probes would only add to the backlog of a lossy stream.
  [[nodiscard]] bool is_tested() const { return is_probed() && !is_degraded(); }
  [[nodiscard]] Timestamp get_probe_time() const;
  /// Returns whether a frame sent now may ask for an echo only within kSteadyCheckpointInterval.
  [[nodiscard]] bool is_steady(Timestamp now) const;

  std::unique_ptr<IngestChannel> ingest_;
  std::optional<CursorUpdate> attached_cursor_;
  ByteVector cursor_payload_;
  Duration next_echo_delay_ = kCheckpointInterval;   // Within which the gateway answers the next message.
  Duration frame_echo_delay_ = kCheckpointInterval;  // The same for each message, until the frames pause.
  Timestamp last_frame_time_ = Timestamp::min();
  std::optional<Attachment> attachment_;
  Availability availability_ = Availability::available;
  Timestamp availability_time_;  // Of its last change.
  std::optional<Timestamp> usable_time_;
  std::optional<LossNotice> static_ticks_;  // Those that the gateway has not been told of.
  Timestamp static_report_time_ = Timestamp::min();
  Timestamp first_echo_time_ = kNever;
  bool has_independent_echo_ = false;  // Of a heartbeat that was sent well after `first_echo_time_`.
  StreamTester stream_tester_;
  GatewayHealth health_;
  Reservation reservation_;
  Timestamp last_heartbeat_time_ = Timestamp::min();
  std::optional<Timestamp> heartbeat_gap_end_time_;  // Until a later heartbeat is echoed.
  Timestamp last_probe_time_ = Timestamp::min();
  Timestamp acknowledgment_time_ = kNever;
  Timestamp update_time_ = Timestamp::min();
  Timestamp arrival_time_ = Timestamp::min();
  Timestamp update_due_time_ = kNever;
  Epoch epoch_ = 0;                             // Of the last Activate.
  std::optional<FrameIndex> suspension_index_;  // SuspendFlow::end_index, until the next Activate.
  FrameIndex sent_end_index_ = 0;
  bool has_standby_ = false;
  Encoder end_to_end_encoder_;
};

}  // namespace vuora
