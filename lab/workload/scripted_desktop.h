#pragma once

#include "lab/workload/frame_source.h"
#include "lab/workload/observer_recorder.h"
#include "lab/workload/session_script.h"

namespace vuora {

/// Returns a desktop that submits the frames of `source` and records them. The references must outlive it.
[[nodiscard]] std::unique_ptr<Endpoint> create_scripted_desktop(const SessionScript& script,
                                                                std::unique_ptr<FrameSource> source, EndpointIo& io,
                                                                TableWriter<CapturedRow>& captured_writer,
                                                                TableWriter<MessageRow>& message_writer,
                                                                ObserverRecorder observers);

}  // namespace vuora
