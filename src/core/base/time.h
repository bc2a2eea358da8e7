#pragma once

#include <chrono>
#include <cmath>

namespace vuora {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// A reading of one node's monotonic clock. Readings of different nodes are not comparable.
using Timestamp = std::chrono::time_point<std::chrono::steady_clock, Duration>;
/// Calendar time, used only for token expiry and ledger history.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

/// The expiry time of a timer that is not set.
inline constexpr Timestamp kNever = Timestamp::max();

[[nodiscard]] constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
[[nodiscard]] constexpr double to_milliseconds(Duration duration) { return to_seconds(duration) * 1e3; }

[[nodiscard]] inline Duration from_seconds(double seconds) { return Duration{std::llrint(seconds * 1e9)}; }

}  // namespace vuora
