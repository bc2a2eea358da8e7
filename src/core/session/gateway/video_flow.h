#pragma once

#include "core/scheduler/flow_share.h"
#include "core/scheduler/keyframe_timing.h"
#include "core/scheduler/service_meter.h"
#include "core/session/gateway/bottleneck.h"
#include "core/session/gateway/encoder_control.h"
#include "core/session/gateway/endpoint_stream.h"
#include "core/session/gateway/flow_limiter.h"
#include "core/session/gateway/keyframe_size_monitor.h"
#include "core/session/gateway/monitor_recovery.h"
#include "core/session/gateway/repeated_messages.h"
#include "core/session/gateway/session_account.h"
#include "core/session/gateway/start_delay.h"

namespace vuora {

inline constexpr WireRate kUnlimitedRate{std::numeric_limits<double>::infinity()};

/// Carries one epoch's frames and cursor from the desktop's stream, through the frame queue, to the client's path.
class VideoFlow final : private FrameQueue::Observer, private PathSender::Observer {
 public:
  /// Activates `connection`. It, `desktop` and `account` must outlive the flow.
  VideoFlow(ShardContext& context, EndpointStream& desktop, ClientConnection& connection, const SessionAccount& account,
            const Activate& request, WireRate max_rate, Timestamp now);

  /// `body` points into `storage`. Returns false if the frame is malformed or out of order.
  [[nodiscard]] bool handle_frame(PooledBuffer storage, ByteView body, Timestamp now);
  /// Returns false if the offer is malformed or out of order.
  [[nodiscard]] bool handle_offer(const FrameOffer& offer, Timestamp now);
  void handle_desktop_loss(const LossNotice& notice, Timestamp now);
  void handle_open_monitors(const OpenMonitors& message, Timestamp now);
  void handle_cursor(const CursorUpdate& update, Timestamp now);
  /// See SuspendFlow. The flow then sends no grant and no cursor.
  void suspend_flow(const SuspendFlow& request, Timestamp now);
  [[nodiscard]] const std::optional<SuspendFlow>& get_suspension() const { return suspension_; }
  /// Returns whether the flow is suspended, and has nothing left to do.
  [[nodiscard]] bool has_finished(Timestamp now) const {
    return suspension_ && (now >= finish_deadline_ || connection_.get_client_status().next_frame_index >=
                                                          std::min(suspension_->end_index, next_frame_index_));
  }
  /// Acts on the connection's newest ClientStatus.
  void handle_client_status(Timestamp now);

  /// Expires frames, starts the next one, and sends the grants, notices and cursor that are due. Returns when to call
  /// it again. It runs about three times for each frame, so a flow without a backlog must find little to do in it.
  [[nodiscard]] Timestamp advance_flow(Timestamp now);
  /// Tells the desktop of the discards so far. They wait for its next message, with which they share a system call.
  void send_desktop_notices();
  /// Discards every frame, and returns the notices that the client has not acknowledged.
  [[nodiscard]] std::span<const LossNotice> close_flow(LossReason reason, Timestamp now);

  /// Adds the demand and the client's reports of the last `interval` to `load`.
  void collect_load(ShardLoad& load, Duration interval);
  /// Records what limited the picture. Call it once a second.
  void update_bottleneck(bool has_stalled_ingest, bool has_lossy_ingest, Timestamp now);
  void collect_status(SessionStatus& status) const;

  /// Applies the `max_rate` of the session's tokens to the forecasts and targets.
  void set_max_rate(WireRate rate) { max_rate_ = rate; }
  [[nodiscard]] WireRate get_max_rate() const { return max_rate_; }
  /// Returns whether the flow is owed its share although its path has nothing to send: it waits for a frame that the
  /// desktop holds, or for its overloaded encoder to replace the frames that were shed.
  [[nodiscard]] bool is_waiting_for_desktop() const;
  /// Sets the fields of `state` by which the scheduler ranks a ready flow. `started_size` is unsent in its path.
  void describe_flow(FlowState& state, WireBytes started_size, Timestamp now) const;
  /// Returns when the current frame has borne its part of the gateway's debt, and the previous primary has finished.
  [[nodiscard]] Timestamp get_release_time() const;
  /// Returns the limits for a SessionUpdate, and remembers them as announced.
  [[nodiscard]] FlowControl take_flow_control(Timestamp now);
  [[nodiscard]] FlowProgress take_progress(Timestamp now);
  /// Returns the lower of the client's limit and that of the last take_flow_control.
  [[nodiscard]] std::optional<FrameRate> get_frame_rate_target() const;
  /// Returns whether the client has reported an outcome for every frame received.
  [[nodiscard]] bool is_settled() const {
    return connection_.get_client_status().next_frame_index >= next_frame_index_;
  }
  [[nodiscard]] WireBytes get_queued_size() const { return queue_.get_size(); }
  /// Returns whether a SessionUpdate must not wait for its regular time.
  [[nodiscard]] bool has_urgent_update() const { return encoder_.has_urgent_rate_target(); }
  /// Returns whether the client's feedback is overdue, and the last FlowProgress did not say so.
  [[nodiscard]] bool has_new_feedback_timeout(Timestamp now) const {
    return connection_.get_path().has_tail_timeout() && !has_reported_overdue_feedback_ && is_feedback_overdue(now);
  }
  [[nodiscard]] const FlowShare& get_share() const { return share_; }
  [[nodiscard]] WireRate get_fair_share() const { return share_.get_fair_share(desktop_.get_weight()); }
  [[nodiscard]] const EncoderControl& get_encoder() const { return encoder_; }
  [[nodiscard]] EncoderControl& get_encoder() { return encoder_; }
  void list_hot_memory(SessionMemory& memory) const {
    memory.visit.add_range(this, sizeof(*this) - sizeof(ReferenceTracker) + sizeof(FrameIndex));
    queue_.list_hot_memory(memory.visit);
  }

 private:
  void handle_frame_discarded(const Frame& frame, LossReason reason, Timestamp now) override;
  void abandon_started_frame(FrameIndex index, LossReason reason, Timestamp now) override;
  void handle_frame_sent(const FrameTransfer& transfer) override { trace_frame(transfer); }
  void handle_frame_released(const FrameTransfer& transfer) override;
  void trace_frame(const FrameTransfer& transfer);
  [[nodiscard]] LossNotice create_notice(const FrameDescriptor& frame, LossReason reason) const {
    return {frame.index, 1, reason, monitors_ ? std::optional(frame.monitor_id) : std::nullopt};
  }

  [[nodiscard]] bool admit_frame(Frame frame, PayloadBytes payload_size, Timestamp now);
  void start_next_frame(Timestamp now);
  void start_frame(Frame frame, Timestamp now);
  void discard_requested_frame(LossReason reason, Timestamp now);
  void report_losses(Timestamp now);
  /// Returns whether the client may also get frame `index` from the previous primary.
  [[nodiscard]] bool is_resent(FrameIndex index) const {
    return encoder_.get_inherited_picture() != nullptr && encoder_.get_inherited_picture()->is_resent(index);
  }
  void handle_inherited_status(InheritedPicture& picture, Timestamp now);
  [[nodiscard]] ServiceForecast get_forecast(Timestamp now) const;
  /// Other workers change the shares at any time, so a caller that has tested a plan must use that one.
  [[nodiscard]] ServiceForecast get_forecast(const std::optional<ServicePlan>& plan, Timestamp now) const;
  /// The same for a delta frame, which may count on the service that the flow has lately had.
  [[nodiscard]] ServiceForecast get_delta_forecast(Timestamp now) const;
  /// Returns the rate that the flow can expect until a frame's deadline.
  [[nodiscard]] WireRate get_planned_rate() const;
  [[nodiscard]] std::optional<ServicePlan> find_plan(Timestamp now) const;
  /// Returns whether to ask for a keyframe now, or nothing if the flow has no ServicePlan.
  [[nodiscard]] std::optional<bool> decide_planned_request(Timestamp now) const;
  /// See FlowControl::stall_budget.
  [[nodiscard]] PayloadBytes get_stall_budget(Timestamp now) const;
  [[nodiscard]] Duration get_debt_delay() const;
  /// See FlowProgress.
  [[nodiscard]] bool is_feedback_overdue(Timestamp now) const;
  [[nodiscard]] bool needs_grant() const;
  /// Returns when to poll for a grant, or kNever if the flow needs none.
  [[nodiscard]] Timestamp get_grant_time() const;
  /// Returns the part of the fair share that is left for frames.
  [[nodiscard]] WireRate get_frame_share() const { return encoder_.subtract_messages(get_fair_share()); }
  /// The same for the service rate.
  [[nodiscard]] WireRate get_frame_service_rate() const {
    return encoder_.subtract_messages(std::min(share_.get_service_rate(desktop_.get_weight()), share_limit_));
  }
  [[nodiscard]] WireBytes get_started_size() const;
  [[nodiscard]] Duration get_send_budget() const;
  /// Returns the most that the path and the tokens permit.
  [[nodiscard]] WireRate get_rate_limit() const {
    return std::min(connection_.get_path().get_status().drain_rate, max_rate_);
  }

  ShardContext& context_;
  EndpointStream& desktop_;
  ClientConnection& connection_;
  const SessionAccount& account_;
  FlowShare share_;
  FlowId flow_id_;
  FrameIndex next_frame_index_;
  FrameIndex current_frame_index_;
  FrameIndex newest_keyframe_index_ = 0;
  bool is_newest_frame_missing_ = false;  // The desktop lost it.
  bool has_reported_overdue_feedback_ = false;
  bool is_path_stalled_ = false;     // As of the last advance_flow. The flow then claims no share and no grants.
  bool has_standing_queue_ = false;  // The current frame waited long for its start, and had others behind it.
  Timestamp refresh_time_ = kNever;  // When a change that the encoder has dropped needs a grant.
  ServiceMeter service_meter_;
  std::unique_ptr<MonitorRecovery> monitors_;  // Null while the desktop has only ever had its first monitor open.
  KeyframeTiming keyframe_timing_;
  std::optional<bool> is_planned_request_due_;  // As of the last advance_flow; see decide_planned_request.
  KeyframeSizeMonitor keyframe_monitor_;
  std::optional<FrameIndex> oversized_index_;
  Timestamp current_enqueue_time_;
  Timestamp current_capture_time_;
  Duration ingest_delay_{};  // Of the newest frame, from capture.
  Duration min_ingest_delay_ = kFrameDeadline;
  std::uint32_t uplink_drain_count_;
  WireRate max_rate_;
  WireRate confirmed_share_ = kUnlimitedRate;  // The fair share when the client last confirmed a datagram.
  WireRate share_limit_ = kUnlimitedRate;      // `confirmed_share_` while the shares omit this flow's demand.
  FlowLimiter limiter_;
  PathLossMeter loss_meter_;
  BottleneckSignals bottleneck_signals_;  // Since the last update_bottleneck.
  Bottleneck bottleneck_ = Bottleneck::none;
  std::vector<LossNotice> unreported_losses_;  // Collected in the path's callbacks, which must not change the path.
  std::vector<LossNotice> desktop_notices_;
  LossNoticeSender notices_;
  CursorSender cursor_;
  EncoderControl encoder_;
  StartDelay start_delay_;
  FrameIndex first_frame_index_;
  std::optional<SuspendFlow> suspension_;
  Timestamp finish_deadline_ = kNever;
  Timestamp start_time_;  // See Continuation::start_delay.
  Timestamp resume_deadline_;
  std::vector<Bottleneck> silent_seconds_;  // Recorded once the client's next report shows whether it was paused.
  Timestamp last_silent_time_;
  Duration link_limit_duration_{};  // How much longer the link's estimate limits the cursor.
  Traffic overflowed_traffic_;      // Both as of the last update_bottleneck.
  std::optional<FrameIndex> late_index_;
  std::optional<Frame> requested_frame_;  // It has left the queue, and its body has not arrived.
  std::optional<FrameIndex> newest_requested_index_;
  FrameQueue queue_;  // Last, because it ends with a large table that is not worth prefetching.
};

}  // namespace vuora
