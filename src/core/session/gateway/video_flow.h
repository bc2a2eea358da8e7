#pragma once

#include "core/session/gateway/encoder_control.h"
#include "core/session/gateway/keyframe_size_monitor.h"
#include "core/session/gateway/peer_stream.h"
#include "core/session/gateway/repeated_messages.h"

namespace vuora {

/// Carries one epoch's frames and cursor from the desktop's stream, through the frame queue, to the client's path.
class VideoFlow final : private FrameQueue::Observer, private PathSender::Observer {
 public:
  /// Activates `connection`. It and `desktop` must outlive the flow.
  VideoFlow(ShardContext& context, PeerStream& desktop, ClientConnection& connection, const Activate& request,
            Timestamp now);

  /// `body` points into `storage`. Returns false if the frame is malformed or out of order.
  [[nodiscard]] bool handle_frame(PooledBuffer storage, ByteView body, Timestamp now);
  void handle_desktop_loss(const LossNotice& notice, Timestamp now);
  void handle_cursor(const CursorUpdate& update, Timestamp now);
  /// Acts on the connection's newest ClientStatus.
  void handle_client_status(Timestamp now);

  /// Expires frames, starts the next one, and sends the grants, notices and cursor that are due.
  void advance_flow(Timestamp now);
  [[nodiscard]] Timestamp get_next_timeout() const;
  /// Tells the desktop of the discards so far. They wait for its next message, with which they share a system call.
  void send_desktop_notices();
  /// Discards every frame, and returns the notices that the client has not acknowledged.
  [[nodiscard]] std::span<const LossNotice> close_flow(LossReason reason, Timestamp now);

  /// Returns the demand, after folding the last `interval` into it.
  [[nodiscard]] FlowDemand update_demand(Duration interval);
  /// Records what limited the picture. Call it once a second.
  void update_bottleneck(Timestamp now);
  void collect_status(SessionStatus& status) const;

  /// Returns whether the queue is empty because frames were shed, although the encoder offers more than its share.
  [[nodiscard]] bool is_shedding(Timestamp now) const;
  /// Sets the fields of `state` by which the scheduler ranks a ready flow. `started_size` is unsent in its path.
  void rank_flow(FlowState& state, WireBytes started_size, Timestamp now) const;
  /// See SessionUpdate::stall_budget.
  [[nodiscard]] PayloadBytes get_stall_budget(Timestamp now) const;
  /// Returns the limits for a SessionUpdate, and remembers them as announced.
  [[nodiscard]] FlowControl take_flow_control(Timestamp now);
  /// Returns whether the client has reported an outcome for every frame received.
  [[nodiscard]] bool is_settled() const {
    return connection_.get_client_status().next_frame_index >= next_frame_index_;
  }
  /// Returns whether frames wait before the gateway's queue or after it.
  [[nodiscard]] bool is_delayed_outside_queue() const;
  [[nodiscard]] WireBytes get_queued_size() const { return queue_.get_size(); }
  [[nodiscard]] Timestamp get_current_enqueue_time() const { return current_enqueue_time_; }
  /// Returns whether a SessionUpdate must not wait for its regular time.
  [[nodiscard]] bool has_urgent_update() const { return encoder_.has_urgent_rate_target(); }
  [[nodiscard]] EncoderControl& get_encoder() { return encoder_; }
  void list_hot_memory(PrefetchList& list) const {
    list.add_range(this, sizeof(*this) - sizeof(ReferenceTracker) + sizeof(FrameIndex));
    queue_.list_hot_memory(list);
  }

 private:
  /// What happened since the last update_bottleneck.
  struct BottleneckSignals {
    bool has_frames = false;
    bool has_queueing = false;
    bool has_network_loss = false;
  };

  void handle_frame_discarded(const Frame& frame, LossReason reason, Timestamp now) override;
  void abandon_started_frame(FrameIndex index, LossReason reason, Timestamp now) override;
  void handle_frame_sent(const FrameTransfer& transfer) override { trace_frame(transfer); }
  void handle_frame_released(const FrameTransfer& transfer) override;
  void trace_frame(const FrameTransfer& transfer);

  void report_losses(Timestamp now);
  void set_backlogged_weight(std::uint32_t weight);
  [[nodiscard]] ServiceForecast get_forecast(Timestamp now) const;
  [[nodiscard]] bool needs_grant() const;
  [[nodiscard]] WireBytes get_started_size() const;
  [[nodiscard]] Duration get_send_budget() const;
  [[nodiscard]] Bottleneck find_bottleneck(Timestamp now) const;

  ShardContext& context_;
  PeerStream& desktop_;
  ClientConnection& connection_;
  FrameIndex next_frame_index_;
  FrameIndex current_frame_index_;
  FrameIndex newest_keyframe_index_ = 0;
  bool is_newest_frame_missing_ = false;  // The desktop lost it.
  KeyframeSizeMonitor keyframe_monitor_;
  std::optional<FrameIndex> oversized_index_;
  Timestamp current_enqueue_time_;
  Duration ingest_delay_{};  // Of the newest frame, from capture.
  Duration min_ingest_delay_ = kFrameDeadline;
  std::uint32_t backlogged_weight_ = 0;
  BottleneckSignals bottleneck_signals_;
  Bottleneck bottleneck_ = Bottleneck::none;
  std::vector<LossNotice> unreported_losses_;  // Collected in the path's callbacks, which must not change the path.
  std::vector<LossNotice> desktop_notices_;
  LossNoticeSender notices_;
  CursorSender cursor_;
  EncoderControl encoder_;
  FrameIndex first_frame_index_;
  Timestamp resume_deadline_;
  Traffic overflowed_traffic_;
  FrameQueue queue_;  // Last, because it ends with a large table that is not worth prefetching.
};

}  // namespace vuora
