#include "platform/text/calendar_time.h"

#include <gtest/gtest.h>

#include "core/base/error.h"

namespace vuora {
namespace {

TEST(CalendarTimeTest, ConvertsEachAcceptedFormToUtc) {
  for (const char* text : {"2027-01-08", "2027-01-08 00:00", "2027-01-08T00:00:00Z", "2027-01-08T05:30+05:30",
                           "2027-01-07T19:00:00-0500"}) {
    EXPECT_EQ(format_wall_time(parse_wall_time(text, "--from")), "2027-01-08T00:00:00Z") << text;
  }
}

TEST(CalendarTimeTest, RefusesInvalidAndAmbiguousTimes) {
  for (const char* text : {"2027-01-09T06:00+25:00", "", "2027-02-29", "27-01-08", "01/08/2027", "2027-01-08T24:30",
                           "9999-01-01", "2027-01-08 3pm"}) {
    EXPECT_THROW(std::ignore = parse_wall_time(text, "--from"), InputError) << text;
  }
}

}  // namespace
}  // namespace vuora
