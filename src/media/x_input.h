#pragma once

#include <map>
#include <memory>
#include <string>

#include "media/input_event.h"

namespace vuora {

/// The sink has its own connection, for use by one thread. It releases held keys and buttons when it is destroyed.
/// Throws InputError if the display cannot be opened or lacks XTEST.
[[nodiscard]] std::unique_ptr<InputSink> open_x_input(const std::string& display_name);

/// Returns the XKB name of each key code.
[[nodiscard]] std::map<unsigned, std::string> read_x_key_names(const std::string& display_name);

}  // namespace vuora
