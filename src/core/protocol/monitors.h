#pragma once

#include "core/protocol/frame.h"

namespace vuora {

/// Several monitors' encoders, with separate clocks of 30 Hz or more, answer one grant within this time.
inline constexpr Duration kMaxAnswerSpread = 50ms;

}  // namespace vuora
