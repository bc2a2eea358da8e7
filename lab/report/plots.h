#pragma once

#include "lab/check/analysis.h"
#include "lab/report/report.h"

namespace vuora {

/// Returns the plot as SVG, or nothing if the run has no data for it.
[[nodiscard]] std::optional<std::string> render_plot(PlotKind kind, const RunRecords& run, const RunAnalysis& analysis);

}  // namespace vuora
