#pragma once

#include "core/session/endpoint/desktop/placement.h"
#include "core/session/endpoint/desktop/reroute_trigger.h"
#include "core/session/endpoint/desktop/suspended_primary.h"

namespace vuora {

/// Decides when a desktop's session starts an epoch, with which client and on which gateway, and when the epoch ends.
class EpochController {
 public:
  class Observer {
   public:
    virtual void handle_state(SessionState state, std::string_view cause, Timestamp now) = 0;
    /// `connection` is the new primary, and has a client. The observer completes `activation` and sends it. If that has
    /// a Continuation, handle_epoch_end was not called for the previous epoch.
    virtual void handle_epoch_start(DesktopSideConnection& connection, Activate activation, Timestamp now) = 0;
    virtual void handle_epoch_end() = 0;
    /// Returns whether the next epoch could have a Continuation.
    [[nodiscard]] virtual bool can_continue_epoch() const { return false; }
    /// A newer client instance has replaced the previous one.
    virtual void handle_client_change(Timestamp now) = 0;
    /// `update` has a client, and is from the current epoch. The gateway wrote it at `update_time`, on the local clock.
    virtual void handle_primary_update(const SessionUpdate& update, Timestamp update_time, Timestamp now) = 0;
    [[nodiscard]] virtual InputStreamId get_input_stream_id() const = 0;

   protected:
    ~Observer() = default;
  };

  struct ClientInstance {
    std::uint64_t id = 0;
    Timestamp start_time;
    bool has_ended = false;
  };

  EpochController(ConnectionSet<DesktopSideConnection>& connections, HandoverQueue& handovers, Observer& observer,
                  std::uint64_t instance_id, MoveCause start_cause, bool reroutes_on_silence, Timestamp now);

  /// Ignores the messages that do not concern the choice of a gateway or the ledger.
  void handle_gateway_message(DesktopSideConnection& connection, const GatewayToDesktop& message, Timestamp now);
  void handle_failure_report(const FailureReport& report, Timestamp now);
  void handle_client_end(std::uint64_t instance_id);
  void handle_client_replacement(std::uint64_t instance_id, Timestamp now);
  /// Returns whether `answer` names the first frame that the client lacks.
  [[nodiscard]] bool handle_route_answer(const DesktopSideConnection& connection, const RouteAnswer& answer,
                                         Timestamp now);
  void handle_keyframe_grant(Timestamp now) { placement_.handle_keyframe_grant(now); }

  /// Dials and marks the connections that the session needs, and moves the session if it must and can.
  void update_connections(Timestamp now);
  /// Returns when update_connections must be called at the latest, or kNever.
  [[nodiscard]] Timestamp get_next_timeout() const;
  /// Replaces update_connections in a closing session that still needs its client. It activates no gateway.
  void continue_client_search(Timestamp now);
  /// Call before a finished connection is removed.
  void retire_connection(DesktopSideConnection& connection, Timestamp now);
  /// Queues the checkpoint of `connection` for another gateway, if its own may have failed.
  void back_up_records(DesktopSideConnection& connection);

  /// Returns the cause of the current epoch, or of the next one while there is no primary.
  [[nodiscard]] MoveCause get_move_cause() const { return move_cause_; }
  /// Returns the loss reason of the frames that were in transit when the last epoch ended.
  [[nodiscard]] LossReason get_interruption_reason() const;
  [[nodiscard]] const std::optional<ClientInstance>& get_client() const { return client_; }
  /// Returns when a client was replaced by one that has not appeared yet.
  [[nodiscard]] std::optional<Timestamp> get_replacement_time() const { return replacement_time_; }

 private:
  struct PendingMove {
    MoveRequest request;
    Timestamp expiry_time;
  };

  void handle_update(DesktopSideConnection& connection, const SessionUpdate& update, Timestamp now);
  /// Keeps the youngest client instance, and detaches every other one.
  void identify_client(DesktopSideConnection& connection, const ClientInstance& instance, Timestamp now);
  void handle_final_checkpoint(DesktopSideConnection& connection, const GatewayRecord& record, Timestamp now);
  void handle_move_request(const DesktopSideConnection& connection, const MoveRequest& request, Timestamp now);
  void hand_over_checkpoint(DesktopSideConnection& connection);
  /// Returns whether `connection` is known not to share the fault that the primary may have.
  [[nodiscard]] bool is_better_than_primary(const DesktopSideConnection& connection, Timestamp now) const;
  /// Returns whether loss on ingest has left the primary's stream in TCP's back-off, and no gateway is better.
  [[nodiscard]] bool needs_new_stream(Timestamp now) const;
  /// Returns whether the primary's stream stalls far more than any other. The reports from which the gateway judges
  /// itself may then wait behind that stream's backlog.
  [[nodiscard]] bool is_primary_stalling(Timestamp now) const;
  /// Returns whether the primary's silence is shared by every gateway, as in an outage of the desktop's own link.
  [[nodiscard]] bool is_isolated() const;
  /// Updates `outage_end_time_`: the end of the primary's latest long silence during which no gateway answered.
  void track_outage(Timestamp now);
  /// Reports whether the gateways that answer are all full or draining, and returns whether any of those is full.
  bool update_refusal(const Placement::Decision& decision, MoveCause cause, Timestamp now);
  /// Returns whether the session has left so many answering gateways lately, and the others are so unsteady, that the
  /// network is the likely cause.
  [[nodiscard]] bool has_moved_too_often(Timestamp now) const;
  /// Returns whether the client has reported the primary as failed, for long enough to leave it.
  [[nodiscard]] bool is_primary_reported(Timestamp now) const;
  /// Returns why the session needs another primary, if it does.
  [[nodiscard]] std::optional<MoveCause> find_move_cause(Timestamp now) const;
  /// Asks `destination` for the slot of a planned move, and returns whether it has granted that.
  [[nodiscard]] bool prepare_move(DesktopSideConnection& destination, MoveCause cause, Timestamp now);
  void move_session(DesktopSideConnection& destination, MoveCause cause, Timestamp now);
  /// Returns whether the client has the references for an epoch that continues the current one.
  [[nodiscard]] bool can_continue_epoch() const;
  /// Activates `destination`. With a `kind`, that continues the current epoch.
  void start_epoch(DesktopSideConnection& destination, MoveCause cause, std::optional<ContinuationKind> kind,
                   Timestamp now);
  /// Moves the session from a primary whose stream was reset, and returns whether a standby was ready for that.
  bool continue_after_reset(Timestamp now);
  /// Takes the next step of a reroute, from its start to its return.
  void poll_reroute(Timestamp now);
  /// Makes the current reroute a move.
  void confirm_move(Timestamp now);
  /// Closes the gateway that the last move has left.
  void close_previous_primary(Timestamp now);
  [[nodiscard]] std::string_view get_state_cause() const;
  void end_epoch(MoveCause cause, Timestamp now);
  void announce_state(bool is_fleet_full);

  ConnectionSet<DesktopSideConnection>& connections_;
  HandoverQueue& handovers_;
  Observer& observer_;
  std::uint64_t instance_id_;
  Timestamp creation_time_;
  Placement placement_;
  DesktopSideConnection* primary_ = nullptr;
  Epoch epoch_ = 0;
  MoveCause move_cause_;
  bool is_gateway_fault_excluded_ = false;  // The primary's silence or close does not show that it has failed.
  bool is_in_outage_ = false;
  Timestamp outage_end_time_ = Timestamp::min();
  /// Set from the primary's loss of its client until its next message, which shows whether it is stopping.
  std::optional<Timestamp> disconnect_deadline_;
  std::optional<PendingMove> pending_move_;
  RerouteTrigger trigger_;
  bool reroutes_on_silence_;
  std::optional<SuspendedPrimary> suspended_;          // During a reroute.
  DesktopSideConnection* previous_primary_ = nullptr;  // Of a move, while it finishes its frames.
  Timestamp previous_close_time_;
  std::optional<ContinuationKind> continuation_kind_;  // Of the current epoch.
  Epoch chain_epoch_ = 0;                              // The last one without a Continuation.
  ConnectionId active_connection_id_ = 0;
  bool is_tunnel_open_ = false;  // The latest FailureReport had an OpenTunnel for `active_connection_id_`.
  std::optional<ClientInstance> client_;
  std::vector<std::uint64_t> replaced_client_ids_;
  std::optional<Timestamp> replacement_time_;
  Epoch highest_client_epoch_ = 0;
  std::optional<Timestamp> path_wait_deadline_;
  // Of the last moves from a gateway that still answered the desktop, newest first.
  std::array<Timestamp, 2> suspicion_move_times_{Timestamp::min(), Timestamp::min()};
  bool is_awaiting_slot_ = false;
  DesktopState state_;
};

}  // namespace vuora
