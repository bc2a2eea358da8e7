#include "lab/report/report.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "lab/check/stored_analysis.h"
#include "lab/report/markup.h"
#include "lab/report/plots.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

constexpr std::string_view kHead = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { max-width: 1240px; margin: 0 auto; padding: 32px 20px; background: #f1f5f9; color: #0f172a;
       font: 14px/1.45 system-ui, sans-serif; }
h1 { margin: 0; font-size: 26px; overflow-wrap: anywhere; }
h2 { margin: 32px 0 12px; font-size: 18px; }
h3 { margin: 0 0 8px; font-size: 15px; }
p { margin: 4px 0 0; color: #475569; }
.grid { display: grid; gap: 12px; grid-template-columns: repeat(auto-fill, minmax(min(var(--width, 220px), 100%), 1fr)); }
.plots { --width: 480px; }
.tables { --width: 100%; }
.card, svg { box-sizing: border-box; border: 1px solid #e2e8f0; border-radius: 8px; background: #fff; }
.card { padding: 14px 16px; overflow-x: auto; }
.card strong { font-size: 22px; }
svg { width: 100%; height: auto; }
#verdict { margin: 20px 0 12px; }
.not_exercised { --color: #64748b; }
.holds { --color: #15803d; }
.inconclusive { --color: #b45309; }
.broken { --color: #b91c1c; }
.verdict { border-left: 4px solid var(--color); }
.verdict strong, .verdict h3 { color: var(--color); }
table { width: 100%; border-collapse: collapse; font-size: 13px; font-variant-numeric: tabular-nums; }
th, td { padding: 5px 8px; text-align: right; white-space: nowrap; }
th { color: #64748b; font-weight: 500; }
td { border-top: 1px solid #e2e8f0; }
.text { text-align: left; }
</style>
)";

std::string render_header(const RunStatus& status, const Scenario& scenario) {
  return fmt::format(
      "<title>Vuora report: {0}</title>\n<h1>{0}</h1>\n"
      "<p>{1} run of {2:g} s, seed {3}. Sessions: {4}. Gateways: {5}, each with a {6:g} Mbps uplink and the {7} "
      "scheduler. The measurements leave out the first {8:g} s; the promises do not.</p>\n",
      escape_markup(status.scenario_name), status.kind == RunKind::real ? "Real" : "Simulated",
      to_seconds(scenario.duration), scenario.seed, scenario.sessions.size(), scenario.cluster.gateway_count,
      scenario.cluster.scheduler.uplink_rate.to_mbps(), get_enum_name(scenario.cluster.scheduler.kind),
      to_seconds(scenario.warmup));
}

std::string render_verdicts(const RunAnalysis& analysis) {
  std::string markup = fmt::format("<div id='verdict' class='card verdict {}'><strong>{}</strong>\n",
                                   get_enum_name(analysis.verdict), describe_verdict(analysis));
  for (const std::string& failure : analysis.failures) markup += fmt::format("<p>{}</p>\n", escape_markup(failure));
  markup += "</div>\n<div class='grid'>\n";
  for (int number = 1; const PromiseResult& promise : analysis.promises) {
    markup += fmt::format("<div class='card verdict {0}'><h3>Promise {1}: {2}</h3>{3}</div>\n",
                          get_enum_name(promise.verdict), number++, format_verdict(promise.verdict), promise.statement);
  }
  return markup + "</div>\n";
}

std::string render_figures(const RunAnalysis& analysis) {
  std::string markup = "<h2>Whole run</h2>\n<div class='grid'>\n";
  for (const RunFigure& figure : analysis.figures) {
    markup += fmt::format("<div class='card'><strong id='{}'>{}</strong><p>{}</p></div>\n", figure.name,
                          escape_markup(figure.value), escape_markup(figure.description));
  }
  return markup + "</div>\n";
}

std::string render_table(const ResultTable& table) {
  if (table.rows.empty()) return "";
  const auto render_row = [&](std::string_view tag, const auto& cells) {
    std::string markup = "<tr>";
    for (std::size_t column = 0; column < cells.size(); ++column) {
      const bool is_text = std::holds_alternative<std::string>(table.rows.front()[column].value);
      markup += fmt::format("<{0}{1}>{2}</{0}>", tag, is_text ? " class='text'" : "", escape_markup(cells[column]));
    }
    return markup + "</tr>\n";
  };
  std::string markup =
      fmt::format("<div class='card'><h3>{}</h3>\n<table id='{}'>\n", escape_markup(table.title), table.name);
  markup += render_row("th", table.column_names);
  for (const std::vector<Cell>& row : table.rows) markup += render_row("td", row);
  return markup + "</table></div>\n";
}

std::string render_plots(const RunRecords& run, const RunAnalysis& analysis) {
  std::string markup = "<h2>Plots</h2>\n<div class='grid plots'>\n";
  for (const PlotKind kind : kEnumValues<PlotKind>) markup += render_plot(kind, run, analysis).value_or("");
  return markup + "</div>\n";
}

std::string render_page(const RunStatus& status, const Scenario& scenario, const RunAnalysis& analysis,
                        const std::string& plots) {
  std::string markup = std::string(kHead) + render_header(status, scenario) + render_verdicts(analysis) +
                       render_figures(analysis) + plots;
  markup += "<h2>Tables</h2>\n<div class='grid tables'>\n";
  for (const ResultTable& table : analysis.tables) markup += render_table(table);
  return markup + "</div>\n</html>\n";
}

}  // namespace

std::filesystem::path write_report(const ReportRequest& request) {
  std::filesystem::path path =
      request.output_path.empty() ? request.run_directory / kReportFileName : request.output_path;
  if (has_stored_analysis(request.run_directory)) {
    if (request.plot) throw InputError("--plot needs all records, but this run's check was divided among its hosts");
    const RunStatus status = read_run_status(request.run_directory);
    write_text_file(path, render_page(status, load_run_scenario(request.run_directory),
                                      load_stored_analysis(request.run_directory), ""));
    return path;
  }
  const RunRecords run(request.run_directory);
  const RunAnalysis analysis = analyze_run(run);
  const std::optional<std::string> markup =
      request.plot ? render_plot(*request.plot, run, analysis)
                   : render_page(run.status, run.scenario, analysis, render_plots(run, analysis));
  if (!markup) throw InputError("the run has no data for the requested plot: no fault hit a session");

  write_text_file(path, *markup);
  // The page states the verdict, but a plot has none.
  if (request.plot && !run.status.is_finished) {
    throw std::runtime_error("the run did not finish, so the plot may be incomplete");
  }
  return path;
}

}  // namespace vuora
