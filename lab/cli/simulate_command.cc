#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

#include "cli/command.h"
#include "lab/check/check.h"
#include "lab/simulator/simulator.h"

namespace vuora {
namespace {

struct SimulateOptions {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
};

void print_progress(Duration time, Duration duration) {
  fmt::print(stderr, "\rSimulated {:g} of {:g} s{}", to_seconds(time), to_seconds(duration),
             time < duration ? "" : "\n");
}

CommandAction define_simulate_options(CLI::App& command) {
  auto options = std::make_shared<SimulateOptions>();
  command.add_option("scenario", options->scenario_path, "Scenario file (TOML)")->required();
  command.add_option("-o,--output", options->output_directory, "Directory for the run's records")->required();
  return [options] {
    simulate_scenario(options->scenario_path, options->output_directory,
                      {.report_progress = isatty(STDERR_FILENO) != 0 ? print_progress : nullptr});
    return check_run(options->output_directory, std::cout).exit_code;
  };
}

const CommandRegistration kSimulateCommand("simulate", "Run a scenario on a virtual clock and check the promises",
                                           define_simulate_options);

}  // namespace
}  // namespace vuora
