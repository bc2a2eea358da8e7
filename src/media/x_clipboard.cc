#include "media/x_clipboard.h"

#include <X11/Xatom.h>
#include <X11/extensions/Xfixes.h>

#include <array>

#include "media/message_channel.h"
#include "media/x_connection.h"

namespace vuora {
namespace {

class XClipboard final : public Clipboard {
 public:
  XClipboard(const std::string& display_name, bool reads_current_text)
      : connection_(open_display(display_name, "XFIXES")) {
    int error_base = 0;
    XFixesQueryExtension(display_, &fixes_event_base_, &error_base);
    XFixesSelectSelectionInput(display_, window_, clipboard_atom_, XFixesSetSelectionOwnerNotifyMask);
    XSelectInput(display_, window_, PropertyChangeMask);
    if (reads_current_text) request_text(CurrentTime);
    XSync(display_, False);  // A copy before the first poll_text must be reported.
  }

  std::optional<std::string> poll_text() override {
    while (XPending(display_) > 0) {
      XEvent event;
      XNextEvent(display_, &event);
      if (event.type == fixes_event_base_ + XFixesSelectionNotify) {
        const auto& change = reinterpret_cast<const XFixesSelectionNotifyEvent&>(event);
        if (change.owner != window_ && change.owner != None) request_text(change.timestamp);
      } else if (event.type == SelectionRequest) {
        answer_request(event.xselectionrequest);
      } else if ((event.type == SelectionNotify && event.xselection.property != None) ||
                 (event.type == PropertyNotify && event.xproperty.state == PropertyNewValue && is_incremental_)) {
        // A clipboard manager takes over the text that set_text has offered, which is no new copy.
        if (read_property() && copied_text_ != text_) return text_ = std::move(copied_text_);
      }
    }
    return std::nullopt;
  }

  bool wait_for_change(EventCounter& wake_event) override {
    return XPending(display_) > 0 || wait_for_events(display_, 1h, wake_event);
  }

  void set_text(std::string text) override {
    text_ = std::move(text);
    XSetSelectionOwner(display_, clipboard_atom_, window_, CurrentTime);
    XFlush(display_);
  }

 private:
  void request_text(Time time) {
    is_incremental_ = false;
    copied_text_.clear();
    XConvertSelection(display_, clipboard_atom_, text_atom_, clipboard_atom_, window_, time);
  }

  /// Returns whether `copied_text_` is complete and within the limit. A long text arrives in parts, until an empty one.
  bool read_property() {
    constexpr std::size_t kMaxSize = MessageChannel::kMaxMessageSize;
    Atom type = None;
    int format = 0;
    std::size_t size = 0;
    std::size_t remaining_size = 0;
    unsigned char* data = nullptr;
    XGetWindowProperty(display_, window_, clipboard_atom_, 0, (kMaxSize / 4) + 1, False, AnyPropertyType, &type,
                       &format, &size, &remaining_size, &data);
    const std::unique_ptr<unsigned char, int (*)(void*)> owner(data, XFree);
    XDeleteProperty(display_, window_, clipboard_atom_);
    is_incremental_ |= type == incremental_atom_;
    if (type != text_atom_ || format != 8) return false;
    if (copied_text_.size() <= kMaxSize) copied_text_.append(reinterpret_cast<const char*>(data), size);
    if (is_incremental_ && size > 0) return false;
    is_incremental_ = false;
    return copied_text_.size() <= kMaxSize;
  }

  void answer_request(const XSelectionRequestEvent& request) {
    XEvent answer{.xselection = {.type = SelectionNotify,
                                 .requestor = request.requestor,
                                 .selection = request.selection,
                                 .target = request.target,
                                 .property = request.property != None ? request.property : request.target,
                                 .time = request.time}};
    const std::array<Atom, 2> targets{targets_atom_, text_atom_};
    if (request.target == targets_atom_) {
      XChangeProperty(display_, request.requestor, answer.xselection.property, XA_ATOM, 32, PropModeReplace,
                      reinterpret_cast<const unsigned char*>(targets.data()), targets.size());
    } else if (request.target == text_atom_) {
      XChangeProperty(display_, request.requestor, answer.xselection.property, text_atom_, 8, PropModeReplace,
                      reinterpret_cast<const unsigned char*>(text_.data()), static_cast<int>(text_.size()));
    } else {
      answer.xselection.property = None;
    }
    XSendEvent(display_, request.requestor, False, NoEventMask, &answer);
  }

  DisplayPointer connection_;
  Display* display_ = connection_.get();
  Window window_ = XCreateSimpleWindow(display_, DefaultRootWindow(display_), 0, 0, 1, 1, 0, 0, 0);
  Atom clipboard_atom_ = XInternAtom(display_, "CLIPBOARD", False);
  Atom text_atom_ = XInternAtom(display_, "UTF8_STRING", False);
  Atom targets_atom_ = XInternAtom(display_, "TARGETS", False);
  Atom incremental_atom_ = XInternAtom(display_, "INCR", False);
  int fixes_event_base_ = 0;
  std::string text_;         // The newest from either side.
  std::string copied_text_;  // Being read from its owner.
  bool is_incremental_ = false;
};

}  // namespace

std::unique_ptr<Clipboard> open_x_clipboard(const std::string& display_name, bool reads_current_text) {
  return std::make_unique<XClipboard>(display_name, reads_current_text);
}

}  // namespace vuora
