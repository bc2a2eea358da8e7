#include "lab/report/svg_plot.h"

#include <gmock/gmock.h>

#include <cmath>

namespace vuora {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

TEST(SvgPlotTest, MapsLinearAndLogarithmicValuesToThePlotArea) {
  const LinePlot plot{.y_axis = {.is_logarithmic = true}, .series = {{"a", {{0, 1}, {5, 10}, {10, 100}}}}};
  EXPECT_THAT(render_line_plot(plot), HasSubstr("points='64.0,296.0 340.0,176.0 616.0,56.0 '"));
}

TEST(SvgPlotTest, OmitsValuesThatAnAxisCannotShow) {
  const LinePlot plot{.y_axis = {.is_logarithmic = true}, .series = {{"a", {{0, 0}, {INFINITY, 1}}}, {"b", {}}}};
  EXPECT_THAT(render_line_plot(plot), Not(ContainsRegex("nan|inf")));
  EXPECT_THAT(render_bar_plot({.axis = {.is_logarithmic = true}, .bars = {{"a", 0}}}), Not(ContainsRegex("nan|inf")));
}

TEST(SvgPlotTest, KeepsNamesAsText) {
  const std::string markup = render_line_plot({.title = "'", .series = {{"<b>&\x01", {}}}});
  EXPECT_THAT(markup, HasSubstr("aria-label='&apos;'"));
  EXPECT_THAT(markup, HasSubstr("&lt;b&gt;&amp;\\x01"));
  EXPECT_THAT(markup, Not(HasSubstr("<b>")));
}

}  // namespace
}  // namespace vuora
