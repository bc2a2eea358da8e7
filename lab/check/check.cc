#include "lab/check/check.h"

#include <fmt/core.h>

#include <boost/scope_exit.hpp>
#include <nlohmann/json.hpp>
#include <ostream>
#include <sstream>

#include "core/base/error.h"
#include "lab/check/analysis.h"
#include "lab/check/stored_analysis.h"
#include "platform/io/file.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

/// A fleet of 40 gateways fits. summary.json has every row.
constexpr std::size_t kMaxPrintedRowCount = 48;
constexpr EnumArray<Verdict, int> kExitCodes{{0, 0, kExitRunInvalid, kExitPromiseBroken}};

void print_rows(std::ostream& output, TableFormat format, const ResultTable& table, std::size_t row_count) {
  TablePrinter printer(output, format, table.column_names);
  for (const std::vector<Cell>& row : std::span(table.rows).first(row_count)) printer.add_row(row);
  printer.finish_table();
}

void print_table(std::ostream& output, const ResultTable& table) {
  if (table.rows.empty()) return;
  const std::size_t row_count = std::min(table.rows.size(), kMaxPrintedRowCount);
  output << table.title << '\n';
  print_rows(output, TableFormat::table, table, row_count);
  if (row_count < table.rows.size()) {
    output << fmt::format("({} more rows in {})\n", table.rows.size() - row_count, kSummaryFileName);
  }
  output << '\n';
}

nlohmann::ordered_json convert_to_json(const ResultTable& table) {
  std::stringstream text;
  print_rows(text, TableFormat::json, table, table.rows.size());
  return nlohmann::ordered_json::parse(text);
}

ResultTable build_figure_table(const RunAnalysis& analysis, std::string RunFigure::* label) {
  ResultTable table{"figures", "Whole run"};
  for (const RunFigure& figure : analysis.figures) table.add_row({{"figure", figure.*label}, {"value", figure.value}});
  return table;
}

ResultTable build_promise_table(const RunAnalysis& analysis) {
  ResultTable table{"promises", "Promises"};
  for (const PromiseResult& promise : analysis.promises) {
    table.add_row({{"promise", table.rows.size() + 1},
                   {"verdict", format_verdict(promise.verdict)},
                   {"statement", promise.statement}});
  }
  return table;
}

nlohmann::ordered_json build_summary(const RunStatus& status, const Scenario& scenario, const RunAnalysis& analysis) {
  nlohmann::ordered_json summary{{"scenario", status.scenario_name},
                                 {"kind", get_enum_name(status.kind)},
                                 {"seed", scenario.seed},
                                 {"exit_code", kExitCodes[analysis.verdict]},
                                 {"failures", analysis.failures},
                                 {"promises", convert_to_json(build_promise_table(analysis))}};
  for (const auto& row : convert_to_json(build_figure_table(analysis, &RunFigure::name))) {
    summary["figures"][row["figure"].get<std::string>()] = row["value"];
  }
  for (const ResultTable& table : analysis.tables) summary[table.name] = convert_to_json(table);
  for (std::size_t index = 0; index < analysis.clause_examples.size(); ++index)
    summary["clauses"][index]["examples"] = analysis.clause_examples[index];
  return summary;
}

/// Leaves an equal file alone, so that a read-only run can be checked again.
void write_summary(const std::filesystem::path& path, const std::string& text) {
  if (exists(path) && read_file(path) == text) return;
  try {
    write_text_file(path, text);
  } catch (const std::system_error& error) {
    throw InputError(error.what());  // The exit code of any other error means that the run is invalid.
  }
}

CheckResult publish_results(const std::filesystem::path& run_directory, const RunStatus& status,
                            const Scenario& scenario, const RunAnalysis& analysis, std::ostream& output) {
  std::ostringstream text;
  for (const ResultTable& table : analysis.tables) print_table(text, table);
  print_table(text, build_figure_table(analysis, &RunFigure::description));
  print_table(text, build_promise_table(analysis));
  for (const std::string& failure : analysis.failures) text << format_cell(failure) << '\n';
  text << describe_verdict(analysis) << '\n';
  // A closed pipe must not prevent the summary, nor a failed write the verdict.
  BOOST_SCOPE_EXIT_ALL(&) { output << text.view(); };
  write_summary(run_directory / kSummaryFileName, build_summary(status, scenario, analysis).dump(2) + '\n');
  return {kExitCodes[analysis.verdict], analysis.failures};
}

}  // namespace

CheckResult check_run(const std::filesystem::path& run_directory, std::ostream& output) {
  if (has_stored_analysis(run_directory)) {
    const RunStatus status = read_run_status(run_directory);
    return publish_results(run_directory, status, load_run_scenario(run_directory), load_stored_analysis(run_directory),
                           output);
  }
  const RunRecords run(run_directory);
  return publish_results(run_directory, run.status, run.scenario, analyze_run(run), output);
}

}  // namespace vuora
