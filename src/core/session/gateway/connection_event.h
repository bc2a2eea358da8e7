#pragma once

#include "core/base/socket_address.h"
#include "core/protocol/token.h"

namespace vuora {

VUORA_ENUM(ConnectionEventKind, connection_opened, connection_closed, session_activated);

/// A change in one endpoint's connection to this gateway. That of `session_activated` is the client's.
struct ConnectionEvent {
  ConnectionEventKind kind = ConnectionEventKind::connection_opened;
  TokenClaims claims;
  SocketAddress peer_address;
  CloseReason close_reason = CloseReason::session_closed;  // For connection_closed.
  MoveCause cause = MoveCause::session_start;              // For session_activated, as is the next.
  Epoch epoch = 0;
};

class ConnectionEventSink {
 public:
  virtual ~ConnectionEventSink() = default;

  /// Thread-safe. It must not wait for I/O.
  virtual void record_event(ConnectionEvent event) = 0;
};

}  // namespace vuora
