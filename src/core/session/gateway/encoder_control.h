#pragma once

#include "core/base/overhead.h"
#include "core/scheduler/frame_queue.h"
#include "core/scheduler/keyframe_admission.h"
#include "core/session/gateway/client_connection.h"
#include "core/session/gateway/freeze_monitor.h"
#include "core/session/gateway/inherited_picture.h"

namespace vuora {

/// Measures what one flow's encoder offers, and steers it with rate targets and keyframe grants.
class EncoderControl {
 public:
  EncoderControl(ShardContext& context, ClientConnection& connection, const Activate& request, Timestamp now);

  /// Records an arriving frame, sets its `recovery_attempt`, and returns whether it answers a grant.
  /// See ChainDetector for `continues_answer`.
  bool record_frame(Frame& frame, WireBytes wire_size, bool continues_answer);
  /// The same for one of several monitors. If it answers a grant, that went to `granted_count` monitors; else that is
  /// 0.
  void record_monitor_frame(Frame& frame, WireBytes wire_size, int granted_count);
  /// Reads the connection's newest ClientStatus.
  void handle_client_status(Timestamp now);
  /// Folds the frames of the last `interval` into the offered rates.
  void update_offered_rates(Duration interval);
  /// Returns the rate that the flow would use if the uplink did not limit it.
  [[nodiscard]] FlowDemand compute_demand(std::uint32_t weight, WireBytes backlog) const;

  [[nodiscard]] WireRate get_message_rate() const { return message_rate_; }
  /// Returns what the session's messages leave of `share`.
  [[nodiscard]] WireRate subtract_messages(WireRate share) const { return subtract_overhead(share, message_rate_); }

  /// `max_rate` is the limit of the session's tokens.
  void update_rate_target(WireRate share, WireRate max_rate, Duration queue_delay);
  /// Returns whether the target has fallen too far since take_rate_target to wait for the next regular update.
  [[nodiscard]] bool has_urgent_rate_target() const;
  [[nodiscard]] PayloadRate take_rate_target();
  [[nodiscard]] PayloadRate get_rate_target() const { return convert_to_payload_rate(target_rate_); }

  /// Returns whether the picture needs a recovery frame, although the client has not asked for one.
  /// `has_standing_queue` is whether the flow's frames wait long in the gateway.
  [[nodiscard]] bool needs_grant(bool has_standing_queue) const;
  /// The same, if that is because no monitor has shown a frame for too long.
  [[nodiscard]] bool needs_freeze_grant(bool has_standing_queue) const;
  /// Returns whether the monitor's recovery frame may be predicted from an earlier frame.
  [[nodiscard]] bool permits_reference_recovery(MonitorId monitor_id) const;
  /// Returns whether the monitor needs a grant for the keyframe that follows a Continuation.
  [[nodiscard]] bool needs_continuation_grant(MonitorId monitor_id) const;
  /// Returns null unless the epoch has a Continuation.
  [[nodiscard]] InheritedPicture* get_inherited_picture() const { return inherited_.get(); }
  /// See FreezeMonitor.
  [[nodiscard]] Timestamp get_reception_time() const { return freeze_monitor_.get_reception_time(); }
  [[nodiscard]] bool is_picture_frozen() const { return compute_overdue_time() > 0ns; }
  /// Returns a grant if one is due. Call it at get_grant_time for as long as the flow needs recovery.
  [[nodiscard]] std::optional<KeyframeGrant> poll_grant(const FrameQueue& queue, const ServiceForecast& forecast,
                                                        Duration send_budget);
  [[nodiscard]] Timestamp get_grant_time() const;
  [[nodiscard]] const KeyframeAdmission& get_admission() const { return admission_; }
  [[nodiscard]] std::optional<Duration> compute_queue_delay_limit(WireRate rate, Timestamp now) const {
    return admission_.compute_queue_delay_limit(convert_to_payload_rate(rate), now);
  }

  [[nodiscard]] WireRate get_offered_rate() const { return unsolicited_rate_ + granted_rate_; }
  /// Returns whether the encoder has offered a small part of `share` for some seconds, and is under it now.
  [[nodiscard]] bool is_light(WireRate share) const;
  /// Returns the offered rate without the frames that the gateway asked for.
  [[nodiscard]] WireRate get_unsolicited_rate() const { return unsolicited_rate_; }
  /// Returns whether the encoder produces about as much as its target allows, and so may be held back by it.
  [[nodiscard]] bool is_target_limited() const;
  /// Returns whether the encoder ignores its target, by its own declaration or by far exceeding it.
  [[nodiscard]] bool is_unresponsive() const;

 private:
  /// `is_granted` marks the first answer to a grant, and `is_solicited` any answer.
  void count_frame(Frame& frame, WireBytes wire_size, bool is_granted, bool is_solicited);
  /// Describes the first monitor.
  [[nodiscard]] bool lacks_continuation_keyframe() const;
  /// Returns null until the client has confirmed this epoch.
  [[nodiscard]] const ClientStatus* find_epoch_status() const {
    return connection_.is_epoch_confirmed() ? &connection_.get_client_status() : nullptr;
  }
  /// Returns for how long a recovery has been overdue, or 0 if it is not or the encoder is unresponsive.
  [[nodiscard]] Duration compute_overdue_time() const;
  [[nodiscard]] PayloadRate convert_to_payload_rate(WireRate rate) const;

  ShardContext& context_;
  ClientConnection& connection_;
  EncoderCapabilities capabilities_;
  bool has_moved_;  // Without its references, so that the picture waits for the keyframe.
  WireBytes unsolicited_size_;
  WireBytes granted_size_;
  Duration measured_duration_{};
  WireRate unsolicited_rate_;
  WireRate granted_rate_;
  WireRate latest_rate_;  // Of all frames in the last interval of update_offered_rates.
  WireRate long_run_rate_;
  WireRate target_rate_;
  WireBytes probe_size_;  // Cumulative.
  WireRate probe_rate_;
  WireBytes message_size_;  // Cumulative.
  WireRate forwarded_rate_;
  WireRate message_rate_;  // See FlowDemand for both.
  WireRate protocol_rate_;
  WireRate mean_target_rate_;
  WireRate announced_target_rate_;
  Timestamp measurement_deadline_;
  std::unique_ptr<InheritedPicture> inherited_;
  Timestamp grant_time_;
  int recovery_attempt_ = 0;                 // Grants since the client last showed an answer.
  PayloadBytes max_budget_ = kMaxFrameSize;  // Falls with each of them.
  std::optional<FrameIndex> first_answer_index_;
  FrameIndex newest_recovery_index_ = 0;  // Of a keyframe or an answer, which needs no frame that may be lost.
  std::optional<FrameIndex> granted_reference_index_;
  KeyframeAdmission admission_;
  FreezeMonitor freeze_monitor_;
};

}  // namespace vuora
