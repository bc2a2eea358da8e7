#pragma once

#include "core/base/time.h"

namespace vuora {

/// The `instance_age` in the Hello of a client that knows of its replacement, and connects only to hand over its
/// records. A gateway answers with Close. Release 0.2.0 treats it as the oldest instance.
inline constexpr Duration kReplacedInstanceAge = std::chrono::years{50};

}  // namespace vuora
