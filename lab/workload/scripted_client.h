#pragma once

#include <functional>

#include "core/session/endpoint/client/client_session.h"
#include "lab/workload/session_script.h"

namespace vuora {

/// Receives each outcome after it is recorded.
using FrameSink = std::function<void(const FrameOutcome&)>;

/// Returns a client that records each frame's outcome. `sink` may be empty. The references must outlive the client.
[[nodiscard]] std::unique_ptr<Endpoint> create_scripted_client(const SessionScript& script, FrameSink sink,
                                                               EndpointIo& io, BufferPool& pool,
                                                               TableWriter<OutcomeRow>& outcome_writer,
                                                               TableWriter<MessageRow>& message_writer);

}  // namespace vuora
