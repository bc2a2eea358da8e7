#pragma once

#include "core/base/time.h"

namespace vuora {

/// A second is smooth if the picture on screen is never older than this, beyond the one-way delay.
inline constexpr Duration kSmoothPictureAge = 150ms;

}  // namespace vuora
