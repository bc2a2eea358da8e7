#pragma once

#include <bitset>
#include <boost/container/flat_map.hpp>

#include "core/protocol/frame.h"
#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/common/loss_map.h"

namespace vuora {

struct FrameAge {
  Duration total{};            // An estimate, with half the round trip as the propagation delay.
  Duration max_queue_delay{};  // An upper bound on the part that counts towards the deadline.
};

/// A complete frame at the client.
struct ReceivedFrame {
  FrameDescriptor descriptor;  // `capture_time` is on the gateway's clock.
  PooledBuffer storage;
  ByteView payload;  // Points into `storage`.
  GatewayId gateway_id = 0;
  /// Set if that gateway is no longer the primary, whose clock the observer knows: the age at `age_time`.
  std::optional<FrameAge> age;
  Timestamp age_time;
};

/// Turns complete frames and loss notices, in any order, into exactly one outcome for each index, in index order.
/// No timer judges a frame: the gateway repeats a notice for every frame that the client has not acknowledged.
class FrameSequencer {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_outcome(FrameOutcome outcome, Timestamp now) = 0;
    [[nodiscard]] virtual FrameAge measure_frame_age(Timestamp capture_time, Timestamp now) const = 0;
    /// Returns why frame `index`, which no one is known to have discarded, is not complete.
    [[nodiscard]] virtual LossReason explain_missing_frame(FrameIndex index, Timestamp now) const = 0;
    /// Returns until when a reordered fragment of frame `index` may still arrive.
    [[nodiscard]] virtual Timestamp get_reordering_deadline(FrameIndex index) const = 0;
  };

  /// Without `next_index`, outcomes begin at the first frame of the first epoch.
  FrameSequencer(std::optional<FrameIndex> next_index, Observer& observer)
      : observer_(observer), next_index_(next_index.value_or(0)), has_position_(next_index.has_value()) {}

  /// Frames from `first_index` on follow. The new gateway sends a notice for each earlier index.
  void start_epoch(FrameIndex first_index);
  /// The same for an epoch with `continuation`, which keeps the waiting frames. Call it before the primary changes.
  void continue_epoch(const Continuation& continuation, Timestamp now);
  /// Forgets the waiting frames and notices, which the next epoch's notices replace.
  void end_epoch();
  /// No earlier frame is a reference any more, and the status asks for a keyframe.
  void reset_decoder();
  /// The same, and the status keeps asking after a keyframe from before `min_capture_time`, or after another
  /// monitor's part of the previous answer.
  void request_keyframe(Timestamp min_capture_time);
  /// The same for one monitor, whose next keyframe that is shown ends the request.
  void request_monitor_keyframe(MonitorId monitor_id, Timestamp min_capture_time);
  /// Makes the status describe at least `count` monitors, if that is more than one.
  void add_monitors(std::size_t count) { monitors_.resize(std::max(monitors_.size(), count)); }
  /// The keyframes from `first_index` on answer a grant. They end a request that preceded that index's outcome,
  /// whatever their capture time.
  void record_grant(FrameIndex first_index) { granted_index_ = first_index; }
  /// Returns the next index at the time of a request, once after a keyframe has ended that request.
  [[nodiscard]] std::optional<FrameIndex> take_ended_request() {
    return std::exchange(ended_request_index_, std::nullopt);
  }

  /// If set, a late frame that is decodable counts as the current picture in the status. Its outcome stays `late`.
  void set_late_frame_display(bool is_enabled) { displays_late_frames_ = is_enabled; }

  void add_frame(ReceivedFrame frame, Timestamp now);
  void add_notice(const LossNotice& notice, Timestamp now);
  /// Gives every index before `end_index` its outcome without further waiting.
  void settle_frames(FrameIndex end_index, Timestamp now);
  /// Returns false while settle_frames has left outcomes to handle_timeout.
  [[nodiscard]] bool is_settled() const { return !has_position_ || next_index_ >= settled_end_index_; }

  [[nodiscard]] Timestamp get_next_timeout() const { return resume_time_; }
  void handle_timeout(Timestamp now);

  /// Only the frame fields are set.
  [[nodiscard]] ClientStatus get_status() const;

 private:
  struct Monitor {
    MonitorStatus status;
    bool has_shown_keyframe = false;
    FrameIndex min_reference_index = 0;  // Its decoder holds no earlier frame.
  };

  [[nodiscard]] Monitor& get_monitor(MonitorId monitor_id);
  void record_undecodable_frame(FrameIndex index, std::optional<MonitorId> monitor_id);
  /// Tracks whether the monitor of `outcome` needs a keyframe because of a Continuation.
  void track_refresh(const FrameOutcome& outcome);
  [[nodiscard]] FrameAge measure_age(const ReceivedFrame& frame, Timestamp now) const;
  void emit_outcomes(Timestamp now);
  [[nodiscard]] bool emit_next_outcome(Timestamp now);
  void emit_frame(const ReceivedFrame& frame, Timestamp now);
  void emit_outcome(const FrameOutcome& outcome, Timestamp now);
  [[nodiscard]] bool is_decodable(const FrameDescriptor& descriptor, const Monitor& monitor) const;

  Observer& observer_;
  FrameIndex next_index_;
  bool has_position_;
  bool displays_late_frames_ = false;
  FrameIndex settled_end_index_ = 0;  // Nothing more arrives for the indexes before this.
  boost::container::flat_map<FrameIndex, ReceivedFrame> frames_;
  LossMap notices_;
  Timestamp resume_time_ = kNever;
  std::optional<Timestamp> reordering_deadline_;    // Of `next_index_`. Later gaps do not extend it.
  std::bitset<2 * kMaxReferenceDistance> decoded_;  // Indexed modulo its size.
  std::optional<FrameIndex> last_decoded_index_;
  bool has_shown_keyframe_ = false;                     // In this epoch. Until then the status names no decoded frame.
  std::optional<Timestamp> min_keyframe_capture_time_;  // Of the oldest unanswered request.
  FrameIndex request_index_ = 0;                        // `next_index_` at that request.
  Timestamp keyframe_capture_time_ = Timestamp::min();  // Of the newest decoded one.
  std::optional<FrameIndex> granted_index_;
  std::optional<FrameIndex> ended_request_index_;
  std::optional<FrameIndex> last_undecodable_index_;
  std::optional<FrameIndex> newest_late_index_;
  std::vector<Monitor> monitors_{1};
  FrameIndex resent_end_index_ = 0;       // Of the last Continuation.
  MonitorMask unrefreshed_monitors_ = 0;  // See ClientStatus.
  MonitorMask moving_monitors_ = 0;       // They have shown no frame from the destination of a planned move.
  MonitorMask interrupted_monitors_ = 0;  // They may have lost a frame since they last showed one.
};

}  // namespace vuora
