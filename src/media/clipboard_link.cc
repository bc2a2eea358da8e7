#include "media/clipboard_link.h"

namespace vuora {
namespace {

constexpr std::uint32_t kClipboardChannel = 0;

/// The thread owns `clipboard`: after an I/O error, Xlib blocks every other thread that uses its connection.
void synchronize_clipboard(const std::stop_token& stop_token, vuora_session* session,
                           std::unique_ptr<Clipboard> clipboard, EventCounter& channel_event) {
  const std::stop_callback wake_thread(stop_token, [&] { channel_event.signal_event(); });
  MessageChannel channel(session, kClipboardChannel);
  do {
    if (const std::optional<std::string> text = clipboard->poll_text()) channel.send_message(*text);
    if (std::optional<std::string> text = channel.handle_change()) clipboard->set_text(std::move(*text));
  } while (!stop_token.stop_requested() && clipboard->wait_for_change(channel_event));
}

}  // namespace

ClipboardLink::ClipboardLink(vuora_session* session, std::unique_ptr<Clipboard> clipboard, EventCounter& channel_event)
    : thread_(synchronize_clipboard, session, std::move(clipboard), std::ref(channel_event)) {}

}  // namespace vuora
