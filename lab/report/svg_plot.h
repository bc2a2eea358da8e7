#pragma once

#include <string>
#include <vector>

namespace vuora {

/// The number of distinguishable line colors.
inline constexpr std::size_t kPlotColorCount = 10;

/// An axis covers its data. A linear one starts at 0, and a logarithmic one omits values that are not positive.
struct PlotAxis {
  std::string label;
  bool is_logarithmic = false;
};

struct PlotPoint {
  double x = 0;
  double y = 0;
};

struct PlotSeries {
  std::string name;
  std::vector<PlotPoint> points;
};

struct LabeledValue {
  std::string label;
  double value = 0;
};

struct LinePlot {
  std::string title;
  PlotAxis x_axis;
  PlotAxis y_axis;
  std::vector<PlotSeries> series;
  std::vector<LabeledValue> markers;  // Vertical lines, by increasing x.
};

struct BarPlot {
  std::string title;
  PlotAxis axis;
  std::vector<LabeledValue> bars;
};

/// Both return an <svg> element that is also a complete SVG file.
[[nodiscard]] std::string render_line_plot(const LinePlot& plot);
[[nodiscard]] std::string render_bar_plot(const BarPlot& plot);

}  // namespace vuora
