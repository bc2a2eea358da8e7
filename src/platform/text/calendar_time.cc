#include "platform/text/calendar_time.h"

#include <fmt/chrono.h>

#include <array>
#include <ctime>

#include "core/base/error.h"

namespace vuora {
namespace {

constexpr std::array kFormats{"%F", "%FT%R", "%FT%T", "%FT%R%z", "%FT%T%z", "%F %R", "%F %T", "%F %R%z", "%F %T%z"};
/// WallTime ends in 2262.
constexpr std::chrono::year kMinYear{1970};
constexpr std::chrono::year kMaxYear{2200};

}  // namespace

std::string format_wall_time(WallTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

WallTime parse_wall_time(const std::string& text, std::string_view option_name) {
  for (const char* format : kFormats) {
    std::tm fields{};
    if (::strptime(text.c_str(), format, &fields) != text.c_str() + text.size()) continue;
    const std::chrono::year_month_day date =
        std::chrono::year{fields.tm_year + 1900} / (fields.tm_mon + 1) / fields.tm_mday;
    if (!date.ok() || date.year() < kMinYear || date.year() > kMaxYear ||
        std::chrono::abs(fields.tm_gmtoff * 1s) >= 24h)
      break;
    return std::chrono::sys_days{date} + (fields.tm_hour * 1h) + (fields.tm_min * 1min) +
           ((fields.tm_sec - fields.tm_gmtoff) * 1s);
  }
  throw InputError(
      fmt::format("{} must be a time from 1970 to 2200, such as 2027-01-08, 2027-01-08T09:30Z or "
                  "2027-01-08T09:30+02:00; got \"{}\"",
                  option_name, text));
}

}  // namespace vuora
