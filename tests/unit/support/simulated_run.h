#pragma once

#include <sstream>

#include "lab/check/check.h"
#include "lab/records/table_writer.h"
#include "lab/simulator/simulator.h"
#include "support/inline_scenario.h"

namespace vuora {

/// Simulates and checks an inline scenario, in which the recorded traces are "traces/NAME.csv".
/// Tests that use it belong in tests/unit/lab/simulator.
class SimulatedRun {
 public:
  explicit SimulatedRun(std::string_view scenario_text, const SimulationOptions& options = {}) {
    simulate_scenario(write_scenario(directory_, scenario_text), get_run_directory(), options);
    result_ = check_run(get_run_directory(), report_);
  }

  /// Empty if every promise holds.
  [[nodiscard]] const std::vector<std::string>& get_failures() const { return result_.failures; }
  /// Returns what `vuora check` printed.
  [[nodiscard]] std::string get_report() const { return report_.str(); }
  [[nodiscard]] const std::filesystem::path& get_run_directory() const { return directory_.get_path(); }

  template <typename Row>
  [[nodiscard]] std::vector<Row> read_rows() const {
    return read_table<Row>(get_run_directory());
  }

 private:
  TemporaryDirectory directory_;
  std::ostringstream report_;
  CheckResult result_;
};

}  // namespace vuora
