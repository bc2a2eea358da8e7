#pragma once

#include <filesystem>
#include <optional>

#include "core/base/enum.h"

namespace vuora {

VUORA_ENUM(PlotKind, delay, share, uplink, debt, failover, resume, ledger);

struct ReportRequest {
  std::filesystem::path run_directory;
  std::optional<PlotKind> plot;       // If set, the output is this plot as an SVG file, not the HTML page.
  std::filesystem::path output_path;  // If empty, report.html in `run_directory`.
};

/// Writes a self-contained report of a run, and returns its path. Throws InputError as check_run does, and if the run
/// has no data for the requested plot.
std::filesystem::path write_report(const ReportRequest& request);

}  // namespace vuora
