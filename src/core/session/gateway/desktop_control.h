#pragma once

#include "core/session/gateway/health_sampler.h"
#include "core/session/gateway/move_planner.h"
#include "core/session/gateway/session_endpoints.h"
#include "core/session/gateway/video_flow.h"

namespace vuora {

/// The gateway's side of the control protocol with one session's desktop: heartbeats, session updates, activation and
/// move requests. It owns the video flow, which exists while this gateway is the primary, and until a suspended one
/// has finished.
class DesktopControl final : public SessionEndpoints::Observer {
 public:
  /// `endpoints` is not used before the constructor returns.
  DesktopControl(ShardContext& context, SessionEndpoints* endpoints, Timestamp now)
      : context_(context),
        endpoints_(*endpoints),
        account_(context.core),
        last_update_time_(now),
        health_(context.core, now),
        moves_(context.core) {}

  void handle_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now);
  void reserve_slot(const ReservationRequest& request, Timestamp now);
  void activate_flow(const Activate& request, Timestamp now);
  void confirm_reroute(const ConfirmReroute& confirmation);
  /// Reports a frame that arrived after the end of the flow as lost.
  void refuse_frame(FrameIndex index);
  /// Asks the desktop to move if the gateway is draining or its uplink limits the session. Call it once a second.
  void request_move_if_needed(Timestamp now);
  /// Follows the account that the tokens name, and its settings. Call it once a second.
  void update_account(Timestamp now);

  /// Sends a SessionUpdate if one is due.
  void poll_update(Timestamp now);
  /// Makes the next SessionUpdate due at `time` at the latest, if a desktop is attached.
  void request_update(Timestamp time) {
    if (endpoints_.get_desktop() != nullptr) update_time_ = std::min(update_time_, time);
  }
  [[nodiscard]] Timestamp get_update_time() const { return update_time_; }
  /// Returns whether the gateway has so many sessions that their updates matter. Each update then follows the frame's
  /// burst, and counts it, so that fewer suffice.
  [[nodiscard]] bool saves_updates() const { return health_.is_on_busy_gateway(); }

  /// Returns null on a standby.
  [[nodiscard]] VideoFlow* get_flow() const { return flow_.get(); }
  void record_datagram(const SocketAddress& source, Timestamp now) { health_.record_datagram(source, now); }
  [[nodiscard]] bool has_stalled_stream(Timestamp now) const { return health_.has_stalled_stream(now); }
  [[nodiscard]] bool has_lossy_stream(Timestamp now) const { return health_.has_lossy_stream(now); }
  [[nodiscard]] bool has_standby() const { return heartbeat_ && heartbeat_->has_standby; }

 private:
  [[nodiscard]] bool is_active() const override { return flow_ != nullptr; }
  [[nodiscard]] bool is_settled() const override { return !flow_ || flow_->is_settled(); }
  void handle_desktop_attached(Timestamp now) override {
    update_account(now);
    send_update(now);
  }
  void handle_desktop_detached() override;
  void handle_client_detaching(CloseReason reason, Role closing_role, Timestamp now) override;
  [[nodiscard]] Availability get_availability(Timestamp now) const;
  [[nodiscard]] Duration choose_checkpoint_interval(ClientConnection& connection, Timestamp now) const;
  void send_update(Timestamp now);
  void record_move(MoveCause cause);
  /// Removes a suspended flow. The client's connection stays open as a standby.
  void end_suspended_flow(Timestamp now);

  ShardContext& context_;
  SessionEndpoints& endpoints_;
  SessionAccount account_;
  std::unique_ptr<VideoFlow> flow_;
  std::optional<LossReason> flow_end_reason_;  // Of the attached desktop's last activation.
  Timestamp update_time_ = kNever;
  Timestamp last_update_time_;
  std::optional<DesktopHeartbeat> heartbeat_;
  Epoch answered_epoch_ = 0;
  bool is_rerouted_ = false;      // The flow began with a reroute that has not become a move.
  bool has_batch_delay_ = false;  // In the last update. The desktop then delays its acknowledgments too.
  Timestamp heartbeat_arrival_time_;
  EnumArray<DiscardCause, Traffic> checkpoint_discards_;  // In the last update.
  HealthSampler health_;
  MovePlanner moves_;
};

}  // namespace vuora
