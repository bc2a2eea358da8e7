#pragma once

// What the two ends of a session record of their search for gateways.

#include "core/session/endpoint/common/endpoint_observer.h"
#include "lab/records/rows.h"

namespace vuora {

/// One dial. The row is written when the result is known, so a killed process omits its pending dials.
struct ConnectionRow {
  static constexpr std::string_view kTableName = "connections";
  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  Duration time{};  // When the dial began.
  Role role = Role::desktop;
  DialPurpose cause = DialPurpose::login;
  DialOutcome result = DialOutcome::opened;
};

/// A SessionEvent, as the application receives it.
struct StateRow {
  static constexpr std::string_view kTableName = "states";
  std::uint32_t session_id = 0;
  GatewayId gateway = 0;  // When active.
  Duration time{};
  Role role = Role::desktop;
  SessionState state = SessionState::connecting;
  std::array<char, 30> cause{};

  [[nodiscard]] std::string_view get_cause() const { return {cause.data(), ::strnlen(cause.data(), cause.size())}; }
};

/// A desktop has granted a keyframe that only its observers need. Each of them has a row.
struct ObserverGrantRow {
  static constexpr std::string_view kTableName = "observer_grants";
  std::uint32_t session_id = 0;
  Duration time{};
};

static_assert(sizeof(ConnectionRow) == 24 && sizeof(StateRow) == 48 && sizeof(ObserverGrantRow) == 16,
              "the size of a stored row changed, so released runs would no longer open");

}  // namespace vuora
