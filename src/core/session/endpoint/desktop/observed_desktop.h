#pragma once

#include <functional>

#include "core/session/endpoint/desktop/desktop_session.h"

namespace vuora {

/// A link of 0.5 Mbps carries it within a frame's deadline.
inline constexpr PayloadBytes kDefaultMinObserverKeyframeBudget{12'000};

struct ObserverState {
  SessionId id = 0;
  ObserverClaims claims;
  bool is_present = false;
  bool has_input = false;
};

/// The callbacks may call the session as those of DesktopObserver may.
struct ObserverOptions {
  /// Called before an observer is sent any content, when it gains or loses the input, and when it has left.
  std::function<void(const ObserverState&, Timestamp now)> handle_change = [](const ObserverState&, Timestamp) {};
  std::function<void(SessionId observer_id, const AudioFrame&, Timestamp now)> handle_audio =
      [](SessionId, const AudioFrame&, Timestamp) {};
  PayloadBytes min_keyframe_budget = kDefaultMinObserverKeyframeBudget;
  /// Called before the encoder gets grants that only observers need.
  std::function<void()> record_grants = [] {};
  /// As EndpointConfig::record_dial and EndpointObserver::handle_session_event, for the observers' sessions.
  std::function<void(SessionId observer_id, const DialRecord&)> record_dial = [](SessionId, const DialRecord&) {};
  std::function<void(SessionId observer_id, const SessionEvent&)> record_event = [](SessionId, const SessionEvent&) {};
};

/// The desktop of a user's session, which also sends its content to each observer's session. Statistics, channels and
/// rate targets are the user's alone.
class ObservedDesktop : public DesktopSession {
 public:
  /// 0 is the user. Throws InputError unless the observer is present and has Permission::input.
  virtual void set_input_owner(SessionId observer_id, Timestamp now) = 0;
};

/// As create_desktop_session.
[[nodiscard]] std::unique_ptr<ObservedDesktop> create_observed_desktop(const EndpointConfig& config,
                                                                       EncoderCapabilities encoder,
                                                                       ObserverOptions options, EndpointIo& io,
                                                                       DesktopObserver& observer, Timestamp now);

}  // namespace vuora
