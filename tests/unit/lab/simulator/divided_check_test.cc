#include <gtest/gtest.h>

#include <barrier>

#include "lab/check/parallel.h"
#include "lab/check/shard_plan.h"
#include "lab/check/stored_analysis.h"
#include "lab/records/table_writer.h"
#include "lab/simulator/simulator.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

/// A storm on a full uplink, a kill, a stall, a drain, a restart of endpoints and a shortage of slots.
constexpr std::string_view kDividedScenario = R"(
duration_s = 7
warmup_s = 1
cluster = {gateway_count = 4, uplink_mbps = 30, max_sessions = 5}
groups = [
  {name = "storm", session_count = 3, trace = "heavy.csv", adaptive = false, gateway = 0, keyframe_bytes = 30000},
  {name = "light", session_count = 9, trace = "light.csv", cursor_hz = 10, channel_mbps = 0.05, link.loss_percent = 1},
]
events = [
  {at_s = 1.5, action = "pause_gateway", gateway = 2, duration_s = 0.1},
  {at_s = 2, action = "kill_gateway", gateway = 1, silent = true},
  {at_s = 3, action = "set_link", group = "light", capacity_mbps = 20},
  {at_s = 3.5, action = "restart_desktops", group = "light", duration_s = 0.2},
  {at_s = 4.5, action = "drain_gateway", gateway = 3},
])";

RunAnalysis analyze_in_shards(const std::filesystem::path& run_directory, std::size_t shard_count) {
  const TemporaryDirectory directory;
  const Scenario scenario = load_run_scenario(run_directory);
  const ShardPlan plan(scenario, shard_count, count_sends(run_directory, scenario));
  const auto append_rows = [&](std::size_t index, TableLayout layout, const std::string& part, ByteView rows) {
    append_part_rows(directory.get_path() / std::to_string(index), layout, part, rows);
  };
  plan.route_tables(run_directory, append_rows);
  plan.route_ledger(run_directory, append_rows);
  std::vector<ByteVector> messages(shard_count);
  std::barrier barrier(static_cast<std::ptrdiff_t>(shard_count));
  std::vector<RunAnalysis> analyses(shard_count);
  std::vector<std::function<void()>> tasks;
  for (std::size_t index = 0; index < shard_count; ++index) {
    const auto exchange = [&, index](const ByteVector& bytes, Recipients /*recipients*/) {
      messages[index] = bytes;
      barrier.arrive_and_wait();
      std::vector<ByteVector> copies = messages;
      barrier.arrive_and_wait();
      return copies;
    };
    tasks.emplace_back([&, index, exchange] {
      analyses[index] =
          analyze_run(RunRecords(run_directory, {index, shard_count, directory.get_path() / std::to_string(index),
                                                 plan.list_session_scopes(index), exchange}));
    });
  }
  run_in_parallel(tasks);
  return analyses.front();
}

void expect_similar_cells(const Cell& actual, const Cell& expected, const std::string& name) {
  const double* number = std::get_if<double>(&expected.value);
  if (number != nullptr && std::isfinite(*number)) {
    EXPECT_NEAR(std::get<double>(actual.value), *number, std::abs(*number) / 1'000) << name;
  } else {
    EXPECT_EQ(format_cell(actual), format_cell(expected)) << name;
  }
}

void expect_similar_results(const RunAnalysis& actual, const RunAnalysis& expected) {
  EXPECT_EQ(describe_verdict(actual), describe_verdict(expected));
  EXPECT_EQ(actual.failures.size(), expected.failures.size());
  for (std::size_t index = 0; index < expected.figures.size(); ++index) {
    expect_similar_cells(actual.figures.at(index).value, expected.figures[index].value, expected.figures[index].name);
  }
  for (std::size_t index = 0; index < expected.tables.size(); ++index) {
    const ResultTable& table = expected.tables[index];
    ASSERT_EQ(actual.tables.at(index).rows.size(), table.rows.size()) << table.name;
    for (std::size_t row = 0; row < table.rows.size(); ++row) {
      for (std::size_t column = 0; column < table.column_names.size(); ++column) {
        // It has the traffic of another shard's gateway only in steps.
        if (table.column_names[column] == "evidence") continue;
        expect_similar_cells(actual.tables[index].rows[row][column], table.rows[row][column],
                             table.name + "." + table.column_names[column] + " in row " + std::to_string(row));
      }
    }
  }
}

TEST(DividedCheckTest, GivesResultsOfWholeCheck) {
  const TemporaryDirectory directory;
  const std::filesystem::path output = directory.get_path() / "output";
  write_text_file(directory.get_path() / "heavy.csv", "timestamp_us,size_bytes,keyframe\n0,40000,1\n25000,40000,1\n");
  write_text_file(directory.get_path() / "light.csv", "timestamp_us,size_bytes,keyframe\n0,900,0\n40000,1500,0\n");
  write_text_file(directory.get_path() / "scenario.toml", kDividedScenario);
  simulate_scenario(directory.get_path() / "scenario.toml", output, {});
  // Lateness that invalidates the run, and a frame that was never captured.
  TableWriter<RigDelayRow>(output, "test").append_row({.role = ProcessRole::client, .time = 3s, .lateness = 500ms});
  TableWriter<OutcomeRow>(output, "test").append_row({.session_id = 7, .frame_index = 9'999, .time = 99s});
  finish_run_directory(output);

  const RunAnalysis expected = analyze_run(RunRecords(output));
  ASSERT_EQ(expected.verdict, Verdict::broken);
  for (const Clause clause : {Clause::fair_share, Clause::failover_cause, Clause::resume_time, Clause::channel_order}) {
    ASSERT_GT(expected.clauses[clause].judged_count, 0) << get_enum_name(clause);
  }
  for (const std::size_t shard_count : {2, 4}) expect_similar_results(analyze_in_shards(output, shard_count), expected);

  store_analysis(output, expected);
  expect_similar_results(load_stored_analysis(output), expected);
}

}  // namespace
}  // namespace vuora
