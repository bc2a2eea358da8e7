#pragma once

#include <X11/Xlib.h>

#include <memory>
#include <string>

namespace vuora {

using DisplayPointer = std::unique_ptr<Display, int (*)(Display*)>;

/// Throws InputError if the display cannot be opened, or lacks `required_extension` unless that is null.
[[nodiscard]] DisplayPointer open_display(const std::string& name, const char* required_extension);

}  // namespace vuora
