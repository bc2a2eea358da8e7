#pragma once

#include <algorithm>

#include "core/base/units.h"

namespace vuora {

/// Returns what `overhead_rate` leaves of `rate` for frames. They keep a quarter, so that the picture continues.
[[nodiscard]] inline WireRate subtract_overhead(WireRate rate, WireRate overhead_rate) {
  return std::max(rate - overhead_rate, rate / 4);
}

}  // namespace vuora
