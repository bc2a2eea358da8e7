#include "media/x_connection.h"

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

}  // namespace vuora
