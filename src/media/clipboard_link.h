#pragma once

#include <thread>

#include "media/message_channel.h"
#include "media/x_clipboard.h"

namespace vuora {

/// Keeps a clipboard and the other end's equal, on a thread of its own, so that a paste never waits for a picture.
class ClipboardLink {
 public:
  /// Signal `channel_event` after each change of the session's channels.
  ClipboardLink(vuora_session* session, std::unique_ptr<Clipboard> clipboard, EventCounter& channel_event);

 private:
  std::jthread thread_;
};

}  // namespace vuora
