#pragma once

#include <string>

#include "core/base/time.h"

namespace vuora {

/// Returns RFC 3339 text in UTC, such as 2027-01-08T03:00:00Z.
[[nodiscard]] std::string format_wall_time(WallTime time);

/// Parses a date, optionally with a time of day and a UTC offset. The default offset is 0.
/// Throws InputError, naming `option_name`, for any other text.
[[nodiscard]] WallTime parse_wall_time(const std::string& text, std::string_view option_name);

}  // namespace vuora
