#pragma once

#include <deque>

#include "core/session/endpoint/desktop_session.h"
#include "core/session/endpoint/desktop_side_connection.h"
#include "core/session/endpoint/held_frames.h"
#include "core/session/endpoint/loss_map.h"
#include "core/session/endpoint/peer_cipher.h"

namespace vuora {

/// Numbers a desktop's frames and gives each index to the primary, in order, as a frame or a LossNotice.
/// It remembers every loss until the client has confirmed its outcome, so that the next gateway can report it.
class FrameSender {
 public:
  FrameSender(FrameIndex next_index, PeerCipher& cipher, DesktopObserver& observer)
      : cipher_(cipher), observer_(observer), next_index_(next_index), unconfirmed_index_(next_index) {}

  FrameIndex submit_frame(const EncodedFrame& frame, Timestamp now);
  [[nodiscard]] FrameIndex get_next_index() const { return next_index_; }

  /// Sends `activation` on `connection` with its frame fields set, and then a notice for each earlier index from
  /// `client_next_index` on. Those without a known reason get `interruption_reason`. Later frames go to `connection`.
  void start_epoch(DesktopSideConnection& connection, Activate activation, std::optional<FrameIndex> client_next_index,
                   LossReason interruption_reason);
  /// Waiting frames get their reason in start_epoch. Later frames are lost as `no_gateway`.
  void end_epoch();
  /// Sends the waiting frames whatever the stream's backlog.
  void flush_frames(Timestamp now);

  /// See FlowControl::batch_delay.
  void set_batch_delay(Duration delay) { batch_delay_ = delay; }
  /// Sends the frames that wait only for their batch.
  void end_batch(Timestamp now);
  [[nodiscard]] bool has_waiting_frames() const { return !queue_.empty(); }

  [[nodiscard]] HeldFrames& get_held_frames() { return held_frames_; }
  void handle_keyframe_grant() { is_keyframe_granted_ = true; }
  /// Records a loss and reports it to the application.
  void record_loss(const LossNotice& notice, Timestamp now);
  /// The client has an outcome for every frame before `index`.
  void acknowledge_outcomes(FrameIndex index);
  /// Reports each frame for which neither the client nor a notice has confirmed an outcome as `session_closed`.
  void report_unconfirmed_frames(Timestamp now);
  /// Discards the next frame index that the previous client reported.
  void reset_client_position() { client_next_index_.reset(); }
  [[nodiscard]] bool has_unacknowledged_frames() const { return client_next_index_.value_or(0) < next_index_; }
  [[nodiscard]] const LossMap& get_losses() const { return losses_; }

  [[nodiscard]] Timestamp get_next_timeout() const { return queue_.empty() ? kNever : poll_time_; }
  void handle_timeout(Timestamp now);

  /// Only the frame counters are set.
  [[nodiscard]] const SessionStatistics& get_statistics() const { return statistics_; }

 private:
  struct WaitingFrame {
    FrameDescriptor descriptor;
    std::optional<LossReason> loss_reason;
    ByteVector payload;
  };

  [[nodiscard]] std::optional<LossReason> find_loss_reason(const EncodedFrame& frame,
                                                           const FrameDescriptor& descriptor) const;
  [[nodiscard]] std::uint32_t compute_reference_distance(const EncodedFrame& frame) const;
  void send_oldest_frame(Timestamp now);
  void send_frame(const FrameDescriptor& descriptor, std::optional<LossReason> loss_reason, ByteView payload,
                  Timestamp now);

  PeerCipher& cipher_;
  DesktopObserver& observer_;
  DesktopSideConnection* connection_ = nullptr;
  FrameIndex next_index_;
  FrameIndex unconfirmed_index_;  // The first frame of this process whose outcome no client has confirmed.
  std::optional<FrameIndex> last_encoded_index_;
  std::optional<FrameIndex> last_sent_index_;
  // The last frame sent before this epoch. The client may have decoded it, but it is no longer a valid reference.
  std::optional<FrameIndex> interrupted_index_;
  LossReason interruption_reason_ = LossReason::no_gateway;
  std::optional<FrameIndex> client_next_index_;
  std::deque<WaitingFrame> queue_;
  std::size_t queued_size_ = 0;
  Timestamp poll_time_;
  Duration batch_delay_{};
  Timestamp batch_end_time_;
  HeldFrames held_frames_;
  LossMap losses_;
  LossMap reported_losses_;  // Those of `losses_` that the application knows.
  bool is_keyframe_granted_ = false;
  PayloadBytes last_keyframe_size_;
  SessionStatistics statistics_;
};

}  // namespace vuora
