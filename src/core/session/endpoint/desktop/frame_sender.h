#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "core/session/endpoint/common/end_to_end_cipher.h"
#include "core/session/endpoint/common/loss_map.h"
#include "core/session/endpoint/desktop/desktop_session.h"
#include "core/session/endpoint/desktop/desktop_side_connection.h"
#include "core/session/endpoint/desktop/frame_position_store.h"
#include "core/session/endpoint/desktop/loss_reporter.h"
#include "core/session/endpoint/desktop/sent_frames.h"

namespace vuora {

/// Numbers a desktop's frames and gives each index to the primary, in order, as a frame or a LossNotice.
/// It remembers every loss until the client has confirmed its outcome, so that the next gateway can report it.
class FrameSender {
 public:
  FrameSender(const EndpointConfig& config, EndToEndCipher& cipher, LossReporter& reporter);

  FrameIndex submit_frame(const EncodedFrame& frame, Timestamp now);
  [[nodiscard]] FrameIndex get_next_index() const { return next_index_; }

  /// Sends `activation` on `connection` with its frame fields set, and then a notice for each earlier index whose
  /// outcome the attached client lacks. Those without a known reason get `interruption_reason`. Later frames go to
  /// `connection`.
  void start_epoch(DesktopSideConnection& connection, Activate activation, Timestamp client_start_time,
                   LossReason interruption_reason);
  /// Replaces end_epoch and start_epoch for an `activation` with a Continuation, whose indexes it sets. It suspends the
  /// previous primary. Call resend_frames next, when the gateway knows the open monitors.
  void continue_epoch(DesktopSideConnection& connection, Activate activation, LossReason interruption_reason,
                      Timestamp now);
  /// Gives the new primary the frames from the epoch's first index on. If they exceed what `rate` carries within their
  /// deadline, each monitor's start at its newest keyframe.
  void resend_frames(PayloadRate rate, Timestamp now);
  /// Returns whether the frames so far permit continue_epoch.
  [[nodiscard]] bool can_continue_epoch() const {
    return connection_ != nullptr && has_client_reported_ && !is_awaiting_position() &&
           last_sent_index_ >= chain_start_index_;
  }
  void set_progress(const FlowProgress& progress) { progress_ = progress; }
  /// The client lacks frame `index`, whatever the primary has sent.
  void handle_missing_frame(FrameIndex index);
  /// Waiting frames are lost as `interruption_reason`, and later frames as `no_gateway`.
  void end_epoch(LossReason interruption_reason);
  /// Returns whether no frame can be sent yet, because a predecessor's frames may have taken the next indexes.
  [[nodiscard]] bool is_awaiting_position() const { return awaited_epoch_.has_value(); }
  /// Sends the waiting frames whatever the stream's backlog.
  void flush_frames(Timestamp now);

  /// From now on, the notice of a single frame names its monitor.
  void name_monitors() { names_monitors_ = true; }

  /// See FlowControl::batch_delay.
  void set_batch_delay(Duration delay) { batch_delay_ = delay; }
  /// Sends the frames that wait only for their batch.
  void end_batch(Timestamp now);
  [[nodiscard]] bool has_waiting_frames() const { return !queue_.empty(); }

  [[nodiscard]] SentFrames& get_sent_frames() { return sent_frames_; }
  void handle_keyframe_grant() { is_keyframe_granted_ = true; }
  /// `has_flow` is whether the gateway was still the primary when the frames reached it.
  void handle_gateway_notice(const LossNotice& notice, bool has_flow, Timestamp now);
  /// `client` is from the primary.
  void handle_client_status(const AttachedClient& client, Timestamp now);
  /// The client has an outcome for every frame before `index`.
  void acknowledge_outcomes(FrameIndex index);
  /// Ends the epoch, and discards the next frame index that the previous client reported.
  void handle_client_change(Timestamp now);
  [[nodiscard]] std::optional<FrameIndex> get_client_next_index() const { return client_next_index_; }
  [[nodiscard]] bool has_unacknowledged_frames() const { return client_next_index_.value_or(0) < next_index_; }
  /// Returns the client that the state file names, unless a predecessor still runs, or has closed since the last frame.
  [[nodiscard]] std::optional<std::uint64_t> find_stored_client() const;
  /// Records whether the state file must outlast the close, for a client that may return to a successor.
  void save_end(bool has_client_ended);
  [[nodiscard]] const LossMap& get_losses() const { return losses_; }

  [[nodiscard]] Timestamp get_next_timeout() const {
    return std::min(queue_.empty() ? kNever : poll_time_, handover_deadline_);
  }
  void handle_timeout(Timestamp now);

  /// Only the frame counters are set.
  [[nodiscard]] SessionStatistics get_statistics() const;

 private:
  struct WaitingFrame {
    FrameDescriptor descriptor;
    std::optional<LossReason> loss_reason;
    ByteVector payload;
  };

  /// Leaves the next indexes to a predecessor, which takes them until a gateway replaces it.
  void skip_predecessor_indexes();
  /// Marks those of the skipped indexes as lost that `predecessor_position_` shows to be frames.
  void mark_predecessor_frames();
  /// Continues after the indexes that a running predecessor has taken since this desktop copied its state file.
  void adopt_predecessor_position(const FramePositionStore& position);
  /// Returns where the outcomes of a client that has had none begin: at its start, unless a predecessor got further.
  [[nodiscard]] FrameIndex find_first_index(Timestamp client_start_time) const;
  [[nodiscard]] std::optional<LossReason> find_loss_reason(const EncodedFrame& frame,
                                                           const FrameDescriptor& descriptor) const;
  [[nodiscard]] std::uint32_t compute_reference_distance(const EncodedFrame& frame) const;
  void send_losses(FrameIndex first_index);
  void handle_discarded_frame(const LossNotice& notice, bool has_flow, Timestamp now);
  /// Returns one past the newest index that a gateway has been given.
  [[nodiscard]] FrameIndex get_sent_end_index() const {
    return queue_.empty() ? next_index_ : queue_.front().descriptor.index;
  }
  /// Returns the index from which the next primary takes over. `is_orderly` is whether this one will finish its frame.
  [[nodiscard]] FrameIndex find_resend_index(MoveCause cause, bool is_orderly, Timestamp now) const;
  /// Gives the primary a notice for each frame that was left to its predecessor and has no outcome. The client ignores
  /// the notice of a frame that has arrived.
  void end_handover();
  void send_oldest_frame(Timestamp now);
  void send_frame(const FrameDescriptor& descriptor, std::optional<LossReason> loss_reason, ByteView payload,
                  Timestamp now);
  void discard_frame(const FrameDescriptor& descriptor, LossReason reason);

  EndToEndCipher& cipher_;
  LossReporter& reporter_;
  FramePositionStore store_;
  DesktopSideConnection* connection_ = nullptr;
  FrameIndex next_index_;
  bool is_position_certain_;      // No other desktop instance has used `next_index_` with this client.
  bool has_running_predecessor_;  // Until its indexes have been skipped, or are known.
  std::function<std::shared_ptr<std::uint8_t>()> take_predecessor_region_;
  SessionId session_id_;
  std::optional<FramePositionStore> predecessor_position_;  // At the start of the first epoch.
  std::optional<FrameIndex> first_skipped_index_;
  std::optional<Epoch> awaited_epoch_;
  std::array<std::optional<FrameIndex>, kMaxMonitorCount> last_encoded_indexes_;
  bool names_monitors_ = false;
  std::optional<FrameIndex> last_sent_index_;
  // The last frame sent before this epoch. The client may have decoded it, but it is no longer a valid reference.
  std::optional<FrameIndex> interrupted_index_;
  LossReason interruption_reason_ = LossReason::no_gateway;
  std::optional<FrameIndex> client_next_index_;
  bool has_client_reported_ = false;  // `client_next_index_` is not merely where the client was told to begin.
  FrameIndex epoch_start_index_ = 0;
  std::optional<FrameIndex> undelivered_index_;  // No frame from here on can have reached the last epoch's client.
  boost::circular_buffer<Timestamp> submit_times_{512};  // Of the newest frames.
  std::deque<WaitingFrame> queue_;
  std::size_t queued_size_ = 0;
  Timestamp poll_time_;
  Duration batch_delay_{};
  Timestamp capture_time_ = Timestamp::min();  // Of the newest tick.
  Timestamp batch_end_time_;
  SentFrames sent_frames_;
  FrameIndex chain_start_index_ = 0;                              // Of the last epoch without a Continuation.
  FlowProgress progress_;                                         // Of the primary.
  std::vector<std::optional<FrameIndex>> newest_change_indexes_;  // See Activate.
  LossReason handover_reason_ = LossReason::session_moved;        // Of a frame that neither gateway delivers.
  Timestamp handover_deadline_ = kNever;
  LossMap losses_;
  bool is_keyframe_granted_ = false;
  PayloadBytes last_keyframe_size_;
  SessionStatistics statistics_;
};

}  // namespace vuora
