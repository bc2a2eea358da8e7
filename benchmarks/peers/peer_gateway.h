#pragma once

#include "options.h"

namespace vuora {

/// Decrypts each desktop's stream and encrypts it for its client, until the process is killed. As in a TCP proxy, bytes
/// are forwarded without waiting for the end of a frame, and a slow client applies backpressure to its desktop.
void run_peer_gateway(const PeerOptions& options, std::optional<WireRate> max_session_rate);

}  // namespace vuora
