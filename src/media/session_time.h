#pragma once

#include <vuora/vuora.h>

#include "core/base/time.h"

namespace vuora {

[[nodiscard]] inline Timestamp get_session_time() { return Timestamp{Duration{vuora_get_time_ns()}}; }

}  // namespace vuora
