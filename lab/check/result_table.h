#pragma once

#include <optional>

#include "platform/text/table_printer.h"

namespace vuora {

/// One table of results. The terminal, summary.json and the HTML report all show the same ones.
struct ResultTable {
  using NamedCell = std::pair<std::string_view, Cell>;

  std::string name;  // Its key in summary.json.
  std::string title;
  std::vector<std::string> column_names;
  std::vector<std::vector<Cell>> rows;

  /// Every row must have the same column names.
  void add_row(std::initializer_list<NamedCell> cells);
};

/// Returns nothing unless `denominator` is positive.
[[nodiscard]] std::optional<double> compute_ratio(auto numerator, auto denominator, double scale = 1) {
  if (denominator <= 0) return std::nullopt;
  return scale * static_cast<double>(numerator) / static_cast<double>(denominator);
}

[[nodiscard]] std::optional<double> compute_percent(auto part, auto total) { return compute_ratio(part, total, 100); }

[[nodiscard]] std::optional<double> compute_mbps(auto bytes, double seconds) {
  return compute_ratio(bytes, seconds, 8e-6);
}

}  // namespace vuora
