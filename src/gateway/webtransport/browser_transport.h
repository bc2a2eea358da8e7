#pragma once

#include "core/base/enum.h"

namespace vuora {

/// What carries a browser's datagrams. With `webtransport`, its WebSocket still does so while UDP is blocked.
VUORA_ENUM(BrowserTransport, webtransport, websocket);

}  // namespace vuora
