#pragma once

#include <SDL_scancode.h>

#include <string>

namespace vuora {

/// Returns the XKB name of a key's position, such as "AC01". It is empty for an unknown key, and for one that has the
/// same keysym in every layout.
[[nodiscard]] std::string find_key_name(SDL_Scancode scancode);

}  // namespace vuora
