#pragma once

#include <string>

#include "core/base/bytes.h"

namespace vuora {

/// Holds a browser's headers with the 4 KiB of cookies that RFC 6265 grants to each of several names.
inline constexpr std::size_t kMaxUpgradeRequestSize = 16'384;

struct UpgradeAnswer {
  std::size_t request_size = 0;
  bool is_accepted = false;
  bool requests_greeting = false;
  std::string response;
};

/// Answers the HTTP request that starts `input`, and refuses an incomplete one. It accepts a WebSocket upgrade on any
/// path and from any origin, because the connection has no authority until the handshake inside it.
[[nodiscard]] UpgradeAnswer answer_upgrade_request(ByteView input);

}  // namespace vuora
