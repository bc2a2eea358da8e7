#include "lab/report/svg_plot.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "lab/report/markup.h"

namespace vuora {
namespace {

// The layout, in pixels.
constexpr double kWidth = 640;
constexpr double kLeft = 64;
constexpr double kRight = kWidth - 24;
constexpr double kTop = 56;
constexpr double kBottom = 296;
constexpr double kAxisHeight = 48;
constexpr double kRowHeight = 20;
constexpr double kBarLeft = 216;
constexpr double kBarRight = kWidth - 84;
constexpr double kCharacterWidth = 7;  // An upper estimate of the mean, at 12 px.
constexpr double kMaxTickCount = 7;

constexpr std::array<std::string_view, kPlotColorCount> kColors{"#2563eb", "#0d9488", "#d97706", "#9333ea", "#dc2626",
                                                                "#65a30d", "#db2777", "#06b6d4", "#78350f", "#64748b"};

/// Maps values to pixels, over a range that ends at round numbers.
class AxisScale {
 public:
  AxisScale(const PlotAxis& axis, std::vector<double> values, double begin_pixel, double end_pixel)
      : is_logarithmic_(axis.is_logarithmic), begin_pixel_(begin_pixel), end_pixel_(end_pixel) {
    std::erase_if(values, [](double value) { return !std::isfinite(value) || value <= 0; });
    if (values.empty()) values.push_back(1);
    const auto [minimum, maximum] = std::ranges::minmax(values);
    const double step = compute_round_step(maximum / kMaxTickCount);
    ticks_.push_back(is_logarithmic_ ? std::pow(10, std::floor(std::log10(minimum))) : 0);
    while (ticks_.size() < 2 || ticks_.back() < maximum * (1 - 1e-9)) {
      ticks_.push_back(is_logarithmic_ ? ticks_.back() * 10 : ticks_.back() + step);
    }
  }

  [[nodiscard]] const std::vector<double>& get_ticks() const { return ticks_; }
  [[nodiscard]] bool can_show(double value) const { return std::isfinite(transform_value(value)); }
  [[nodiscard]] double to_pixel(double value) const {
    const double begin = transform_value(ticks_.front());
    return std::lerp(begin_pixel_, end_pixel_,
                     (transform_value(value) - begin) / (transform_value(ticks_.back()) - begin));
  }

 private:
  /// Returns the least 1, 2 or 5 times a power of ten that is at least `minimum`.
  static double compute_round_step(double minimum) {
    const double magnitude = std::pow(10, std::floor(std::log10(minimum)));
    for (const double factor : {1, 2, 5}) {
      if (factor * magnitude >= minimum) return factor * magnitude;
    }
    return 10 * magnitude;
  }

  [[nodiscard]] double transform_value(double value) const { return is_logarithmic_ ? std::log10(value) : value; }

  bool is_logarithmic_;
  double begin_pixel_;
  double end_pixel_;
  std::vector<double> ticks_;
};

std::string draw_text(PlotPoint position, const Cell& text, std::string_view attributes = "") {
  return fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", position.x, position.y, attributes,
                     escape_markup(text));
}

std::string draw_line(PlotPoint begin, PlotPoint end, std::string_view attributes = "stroke='#e2e8f0'") {
  return fmt::format("<path d='M{:.1f} {:.1f}L{:.1f} {:.1f}' {}/>\n", begin.x, begin.y, end.x, end.y, attributes);
}

std::string format_stroke(std::size_t series_index) {
  return fmt::format("stroke='{}' stroke-width='2'{}", kColors.at(series_index % kColors.size()),
                     series_index < kColors.size() ? "" : " stroke-dasharray='5 3'");
}

std::string draw_x_axis(const PlotAxis& axis, const AxisScale& scale, double bottom) {
  std::string markup;
  for (const double tick : scale.get_ticks()) {
    const double x = scale.to_pixel(tick);
    markup += draw_line({x, kTop}, {x, bottom}) +
              draw_text({x, bottom + 16}, fmt::format("{:g}", tick), "text-anchor='middle'");
  }
  const double center = (scale.to_pixel(scale.get_ticks().front()) + scale.to_pixel(scale.get_ticks().back())) / 2;
  return markup + draw_text({center, bottom + 36}, axis.label, "text-anchor='middle'");
}

std::string draw_y_axis(const PlotAxis& axis, const AxisScale& scale) {
  std::string markup;
  for (const double tick : scale.get_ticks()) {
    const double y = scale.to_pixel(tick);
    markup += draw_line({kLeft, y}, {kRight, y}) +
              draw_text({kLeft - 6, y + 4}, fmt::format("{:g}", tick), "text-anchor='end'");
  }
  return markup + draw_text({-(kTop + kBottom) / 2, 16}, axis.label, "text-anchor='middle' transform='rotate(-90)'");
}

/// A label that would overlap the previous one is left out.
std::string draw_markers(const std::vector<LabeledValue>& markers, const AxisScale& scale) {
  std::string markup;
  double label_end = 0;
  for (const LabeledValue& marker : markers) {
    const double x = scale.to_pixel(marker.value);
    const double width = kCharacterWidth * static_cast<double>(marker.label.size());
    const double center = std::min(x, kWidth - (width / 2));
    markup += draw_line({x, kTop - 2}, {x, kBottom}, "stroke='#94a3b8' stroke-dasharray='3 3'");
    if (center - (width / 2) < label_end) continue;
    markup += draw_text({center, kTop - 7}, marker.label, "text-anchor='middle' font-size='11'");
    label_end = center + (width / 2);
  }
  return markup;
}

std::string draw_series(const LinePlot& plot, const AxisScale& x_scale, const AxisScale& y_scale) {
  std::string markup;
  for (std::size_t index = 0; index < plot.series.size(); ++index) {
    markup += fmt::format("<polyline fill='none' stroke-linejoin='round' {} points='", format_stroke(index));
    for (const auto& [x, y] : plot.series[index].points) {
      if (!x_scale.can_show(x) || !y_scale.can_show(y)) continue;
      markup += fmt::format("{:.1f},{:.1f} ", x_scale.to_pixel(x), y_scale.to_pixel(y));
    }
    markup += fmt::format("'><title>{}</title></polyline>\n", escape_markup(plot.series[index].name));
  }
  return markup;
}

/// Advances `position` to the end of the last entry.
std::string draw_legend(const std::vector<PlotSeries>& series, PlotPoint& position) {
  std::string markup;
  for (std::size_t index = 0; index < series.size(); ++index) {
    const double width = 36 + (kCharacterWidth * static_cast<double>(series[index].name.size()));
    if (position.x > kLeft && position.x + width > kWidth) position = {kLeft, position.y + kRowHeight};
    markup += draw_line(position, {position.x + 16, position.y}, format_stroke(index));
    markup += draw_text({position.x + 21, position.y + 4}, series[index].name);
    position.x += width;
  }
  return markup;
}

std::string wrap_in_svg(const std::string& title, double height, const std::string& content) {
  return fmt::format(
      "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} {1}' role='img' "
      "aria-label='{2}' font-family='system-ui, sans-serif' font-size='12' fill='#475569'>\n"
      "<rect width='{0}' height='{1}' rx='8' fill='#fff'/>\n{3}{4}</svg>\n",
      kWidth, height, escape_markup(title),
      draw_text({16, 26}, title, "font-size='15' font-weight='600' fill='#0f172a'"), content);
}

}  // namespace

std::string render_line_plot(const LinePlot& plot) {
  std::vector<double> x_values(plot.markers.size());
  std::ranges::transform(plot.markers, x_values.begin(), &LabeledValue::value);
  std::vector<double> y_values;
  for (const PlotSeries& series : plot.series) {
    std::ranges::transform(series.points, std::back_inserter(x_values), &PlotPoint::x);
    std::ranges::transform(series.points, std::back_inserter(y_values), &PlotPoint::y);
  }
  const AxisScale x_scale(plot.x_axis, std::move(x_values), kLeft, kRight);
  const AxisScale y_scale(plot.y_axis, std::move(y_values), kBottom, kTop);
  PlotPoint legend_position{kLeft, kBottom + kAxisHeight + 10};
  const std::string content = draw_x_axis(plot.x_axis, x_scale, kBottom) + draw_y_axis(plot.y_axis, y_scale) +
                              draw_markers(plot.markers, x_scale) + draw_series(plot, x_scale, y_scale) +
                              draw_legend(plot.series, legend_position);
  return wrap_in_svg(plot.title, legend_position.y + kRowHeight, content);
}

std::string render_bar_plot(const BarPlot& plot) {
  std::vector<double> values(plot.bars.size());
  std::ranges::transform(plot.bars, values.begin(), &LabeledValue::value);
  const AxisScale scale(plot.axis, values, kBarLeft, kBarRight);
  const auto bar_count = static_cast<double>(plot.bars.size());
  const double bottom = std::max(kBottom, kTop + (kRowHeight * bar_count));
  std::string content = draw_x_axis(plot.axis, scale, bottom);
  for (std::size_t index = 0; index < plot.bars.size(); ++index) {
    const LabeledValue& bar = plot.bars[index];
    const PlotPoint end{scale.can_show(bar.value) ? scale.to_pixel(bar.value) : kBarLeft,
                        std::lerp(kTop, bottom, (static_cast<double>(index) + 0.5) / bar_count)};
    content += draw_text({kBarLeft - 8, end.y + 4}, bar.label, "text-anchor='end'");
    content += draw_line({kBarLeft, end.y}, end, fmt::format("stroke='{}' stroke-width='14'", kColors.front()));
    content += draw_text({end.x + 6, end.y + 4}, fmt::to_string(bar.value));
  }
  return wrap_in_svg(plot.title, bottom + kAxisHeight + 10 + kRowHeight, content);
}

}  // namespace vuora
