#pragma once

// An observer has a session of its own, whose desktop end is in the process of the observed session's desktop.

#include <string>
#include <string_view>

#include "core/protocol/types.h"

namespace vuora {

inline constexpr std::size_t kMaxObserverCount = 4;
inline constexpr std::size_t kMaxObserverNameSize = 64;
/// The shortest time between two keyframes that a desktop grants for its observers.
inline constexpr Duration kObserverKeyframeInterval = 2s;

/// `watch`: frames and the cursor. `listen`: the audio of both ends. `input`: input events and the observer's own
/// audio.
VUORA_ENUM(Permission, watch, listen, input);

struct Permissions {
  static constexpr std::uint32_t kAllBits = (1U << kEnumSize<Permission>)-1;

  std::uint32_t bits = 0;  // Bit `n` stands for the Permission with number `n`.

  [[nodiscard]] constexpr bool contains(Permission permission) const {
    return (bits & (1U << static_cast<unsigned>(permission))) != 0;
  }
  bool operator==(const Permissions&) const = default;
};

/// Parses names that commas separate. Throws InputError for any other text.
[[nodiscard]] Permissions parse_permissions(std::string_view text);
[[nodiscard]] std::string format_permissions(Permissions permissions);

struct ObserverClaims {
  SessionId observed_session_id = 0;
  Permissions permissions;
  std::string name;

  bool operator==(const ObserverClaims&) const = default;
};

/// `observers_disabled`: the desktop's application could not be told of an observer. `observer_limit`: the session has
/// kMaxObserverCount of them. `account_mismatch`: the observer's token names another account than the desktop's.
VUORA_ENUM(ObserverRefusalReason, observers_disabled, observer_limit, account_mismatch);

}  // namespace vuora
