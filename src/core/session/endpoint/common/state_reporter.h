#pragma once

#include "core/session/endpoint/common/endpoint_observer.h"

namespace vuora {

/// Derives the state that the application sees from conditions that begin and end independently.
class StateReporter {
 public:
  /// A silence of this length is an outage. It leaves time for a heartbeat within the 3 s of docs/firewalls.md.
  static constexpr Duration kOutageTimeout = 2s;

  explicit StateReporter(EndpointObserver& observer) : observer_(observer) {}

  /// Sets the state that follows from the epochs and the other end.
  void set_session_state(const SessionEvent& event) { session_state_ = event; }
  /// Sets why no gateway admits this end, or clears that. It takes precedence over the session's state.
  void set_error(const std::optional<SessionEvent>& error) { error_ = error; }
  [[nodiscard]] const std::optional<SessionEvent>& get_error() const { return error_; }
  /// Sets why no frame can flow through the primary, or clears that with an empty `cause`.
  void set_outage_cause(std::string_view cause) { outage_cause_ = cause; }

  /// Notifies the observer if the state has changed.
  void report_change(Timestamp now) {
    SessionEvent event = error_.value_or(session_state_);
    if (event.state == SessionState::active && !outage_cause_.empty()) {
      event = {.state = SessionState::connecting, .epoch = event.epoch, .cause = outage_cause_};
    }
    if (std::exchange(reported_event_, event) != event) observer_.handle_session_event(event, now);
  }

  [[nodiscard]] const SessionEvent& get_reported_event() const { return reported_event_; }

 private:
  EndpointObserver& observer_;
  SessionEvent session_state_;
  std::optional<SessionEvent> error_;
  std::string_view outage_cause_;
  SessionEvent reported_event_;
};

}  // namespace vuora
