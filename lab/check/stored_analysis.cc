#include "lab/check/stored_analysis.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "lab/records/table_part.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr int kStoredAnalysisVersion = 1;

/// CBOR, because JSON has no infinity.
std::filesystem::path get_analysis_path(const std::filesystem::path& run_directory) {
  return run_directory / kTablesDirectoryName / "analysis.cbor";
}

nlohmann::json encode_cell(const Cell& cell) {
  return std::visit(
      []<typename Value>(const Value& value) {
        if constexpr (std::same_as<Value, std::monostate>) {
          return nlohmann::json();
        } else {
          return nlohmann::json(value);
        }
      },
      cell.value);
}

Cell decode_cell(const nlohmann::json& value) {
  if (value.is_boolean()) return value.get<bool>();
  if (value.is_number_integer()) return value.get<std::int64_t>();
  if (value.is_number()) return value.get<double>();
  return value.is_null() ? Cell() : Cell(value.get<std::string>());
}

Verdict decode_verdict(const nlohmann::json& value) { return kEnumValues<Verdict>.at(value.get<std::size_t>()); }

RunAnalysis decode_analysis(const nlohmann::json& root) {
  RunAnalysis analysis{.verdict = decode_verdict(root.at("verdict")),
                       .failures = root.at("failures"),
                       .clause_examples = root.at("clause_examples")};
  for (std::size_t index = 0; index < analysis.promises.size(); ++index)
    analysis.promises.at(index).verdict = decode_verdict(root.at("promises").at(index));
  for (const nlohmann::json& figure : root.at("figures"))
    analysis.figures.push_back({figure.at(0), figure.at(1), decode_cell(figure.at(2))});
  for (const nlohmann::json& entry : root.at("tables")) {
    ResultTable& table =
        analysis.tables.emplace_back(ResultTable{entry.at("name"), entry.at("title"), entry.at("columns")});
    for (const nlohmann::json& row : entry.at("rows")) {
      std::vector<Cell>& cells = table.rows.emplace_back();
      for (std::size_t index = 0; index < table.column_names.size(); ++index)
        cells.push_back(decode_cell(row.at(index)));
    }
  }
  return analysis;
}

}  // namespace

bool has_stored_analysis(const std::filesystem::path& run_directory) {
  return exists(get_analysis_path(run_directory));
}

void store_analysis(const std::filesystem::path& run_directory, const RunAnalysis& analysis) {
  nlohmann::json root{{"version", kStoredAnalysisVersion},
                      {"verdict", analysis.verdict},
                      {"failures", analysis.failures},
                      {"clause_examples", analysis.clause_examples}};
  for (const PromiseResult& promise : analysis.promises) root["promises"].push_back(promise.verdict);
  for (const RunFigure& figure : analysis.figures)
    root["figures"].push_back(nlohmann::json::array({figure.name, figure.description, encode_cell(figure.value)}));
  for (const ResultTable& table : analysis.tables) {
    nlohmann::json rows = nlohmann::json::array();
    for (const std::vector<Cell>& row : table.rows)
      std::ranges::transform(row, std::back_inserter(rows.emplace_back()), encode_cell);
    root["tables"].push_back(
        {{"name", table.name}, {"title", table.title}, {"columns", table.column_names}, {"rows", rows}});
  }
  write_file_atomically(get_analysis_path(run_directory), view_as_text(nlohmann::json::to_cbor(root)));
}

RunAnalysis load_stored_analysis(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = get_analysis_path(run_directory);
  try {
    const nlohmann::json root = nlohmann::json::from_cbor(read_file(path));
    if (root.at("version") != kStoredAnalysisVersion)
      throw InputError(path.string() + " is from a later version of vuora");
    return decode_analysis(root);
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("the run is damaged: {}: {}", path.string(), error.what()));
  }
}

}  // namespace vuora
