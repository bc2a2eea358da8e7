#include "media/x_connection.h"

#include <poll.h>

#include <array>

#include "core/base/error.h"

namespace vuora {

DisplayPointer open_display(const std::string& name, const char* required_extension) {
  DisplayPointer display(XOpenDisplay(name.c_str()), XCloseDisplay);
  if (!display) throw InputError("cannot open X display " + name);
  // By default, Xlib ends the process on any error. With these handlers, the failed call returns.
  XSetErrorHandler([](Display* /*display*/, XErrorEvent* /*error*/) { return 0; });
  XSetIOErrorHandler([](Display* /*display*/) { return 0; });
  XSetIOErrorExitHandler(display.get(), [](Display* /*display*/, void* /*user_data*/) {}, nullptr);
  if (required_extension != nullptr && XInitExtension(display.get(), required_extension) == nullptr) {
    throw InputError("X display " + name + " lacks the extension " + required_extension);
  }
  return display;
}

bool wait_for_events(Display* display, Duration timeout, EventCounter& wake_event) {
  std::array<pollfd, 2> requests{{{.fd = ConnectionNumber(display), .events = POLLIN | POLLRDHUP},
                                  {.fd = wake_event.get_descriptor(), .events = POLLIN}}};
  ::poll(requests.data(), requests.size(),
         static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
  if (requests[1].revents != 0) wake_event.clear_events();
  return (requests[0].revents & ~POLLIN) == 0;
}

bool is_connected(Display* display) {
  pollfd request{.fd = ConnectionNumber(display), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) <= 0;
}

}  // namespace vuora
