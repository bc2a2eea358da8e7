#pragma once

#include "core/session/gateway/encoder_control.h"
#include "core/session/gateway/endpoint_stream.h"

namespace vuora {

/// A dropped tick breaks no reference, so it needs a grant only if no other tick follows it within this time.
inline constexpr Duration kRefreshDelay = 100ms;
/// The same while the encoder repays a keyframe, when another one would cause the next drops.
inline constexpr Duration kKeyframeRefreshDelay = 600ms;

/// Decides which of a flow's several monitors need a recovery frame, and divides the flow's grants among them. The
/// monitors share its queue, its rate target and its admission of grants. See journal/monitors.md.
class MonitorRecovery {
 public:
  /// The flow's frames so far are the first monitor's: `newest_index` and `newest_keyframe_index` describe them.
  MonitorRecovery(ClientConnection& connection, EncoderControl& encoder, FrameQueue& queue,
                  std::optional<FrameIndex> newest_index, FrameIndex newest_keyframe_index, Timestamp now);

  /// Makes the monitors continue their chains from before `first_index`. Call it before the flow's first frame.
  void inherit_chains(const InheritedPicture& picture, FrameIndex first_index);
  void set_open_monitors(MonitorMask monitors);
  [[nodiscard]] MonitorMask get_open_monitors() const { return open_monitors_; }

  /// As EncoderControl::record_frame.
  [[nodiscard]] bool record_frame(Frame& frame, WireBytes wire_size);
  void handle_desktop_loss(const LossNotice& notice, Timestamp now);
  /// Reads the connection's newest ClientStatus. Returns whether the client has lost a frame that counted as decodable.
  [[nodiscard]] bool handle_client_status(Timestamp now);

  /// Returns from when a monitor needs a grant, or kNever. See EncoderControl::needs_grant for the parameter.
  [[nodiscard]] Timestamp get_request_time(bool has_standing_queue) const;
  /// Sends `desktop` the grants that are due.
  void poll_grants(EndpointStream& desktop, const ServiceForecast& forecast, Duration send_budget,
                   bool has_standing_queue);

 private:
  struct Monitor {
    std::optional<FrameIndex> newest_index;
    FrameIndex newest_keyframe_index = 0;
    FrameIndex newest_recovery_index = 0;        // Of a keyframe or an answer.
    bool needs_keyframe = true;                  // It has had none since it was opened.
    bool is_newest_frame_missing = false;        // The desktop lost it.
    std::optional<FrameIndex> incomplete_index;  // As PathStatus::newest_incomplete_index.
    Timestamp refresh_time = kNever;             // When a change that the encoder has dropped needs a grant.
    int granted_count = 0;                       // The monitors that its unanswered grant went to, or 0.
    std::optional<FrameIndex> granted_reference_index;
    Timestamp grant_time = Timestamp::min();
    Timestamp retry_time = Timestamp::min();  // Of that grant.
    int attempt_count = 0;                    // Answers since the client last showed one.
    PayloadBytes keyframe_size;               // Of the newest answer that was a keyframe.
  };

  [[nodiscard]] MonitorStatus get_client_status(MonitorId monitor_id) const;
  [[nodiscard]] Timestamp get_request_time(MonitorId monitor_id, bool is_frozen) const;
  /// Returns how many of the monitors in `requests` can divide `budget`.
  [[nodiscard]] std::size_t count_fitting_answers(std::span<const MonitorId> requests, PayloadBytes budget) const;
  [[nodiscard]] KeyframeGrant create_grant(MonitorId monitor_id, PayloadBytes budget, int granted_count, Timestamp now);

  ClientConnection& connection_;
  EncoderControl& encoder_;
  FrameQueue& queue_;
  MonitorMask open_monitors_ = 1;
  std::optional<MonitorId> storm_monitor_id_;  // Of the newest keyframe that answered no grant.
  std::array<Monitor, kMaxMonitorCount> monitors_;
  std::array<MonitorId, kMaxReferenceDistance> frame_monitor_ids_{};  // By frame index, modulo its size.
};

}  // namespace vuora
