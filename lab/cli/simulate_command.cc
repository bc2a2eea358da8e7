#include <fmt/core.h>
#include <unistd.h>

#include <iostream>

#include "cli/command.h"
#include "cli/common_options.h"
#include "lab/check/check.h"
#include "lab/simulator/simulator.h"
#include "platform/io/clock.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

struct SimulateOptions {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  std::size_t thread_count = count_available_cores();
};

/// Redraws one line on a terminal. Elsewhere it appends a line at long intervals, so a short run prints nothing.
class ProgressBar {
 public:
  void operator()(Duration time, Duration duration) {
    const Timestamp now = get_monotonic_time();
    const bool is_last_update = is_terminal_ && time == duration;
    if (now - print_time_ < (is_terminal_ ? 100ms : 10s) && !is_last_update) return;
    print_time_ = now;
    constexpr int kBarWidth = 30;
    const double fraction = to_seconds(time) / to_seconds(duration);
    fmt::print(stderr, "[{:<{}}] Simulated {:.1f} of {:g} s, {:4.0f} s left{}",
               std::string(static_cast<std::size_t>(fraction * kBarWidth), '#'), kBarWidth, to_seconds(time),
               to_seconds(duration), to_seconds(now - start_time_) * (1 - fraction) / fraction,
               is_terminal_ && !is_last_update ? '\r' : '\n');
  }

 private:
  bool is_terminal_ = ::isatty(STDERR_FILENO) == 1;
  Timestamp start_time_ = get_monotonic_time();
  Timestamp print_time_ = start_time_;
};

CommandAction define_simulate_options(CLI::App& command) {
  auto options = std::make_shared<SimulateOptions>();
  command.add_option("scenario", options->scenario_path, "Scenario file (TOML)")->required();
  command.add_option("-o,--output", options->output_directory, "Directory for the run's records")->required();
  add_integer_option<std::size_t>(command, "-j,--threads", options->thread_count,
                                  "Threads for a large scenario, which change no result; by default, one for each core",
                                  1, 1'024);
  return [options] {
    simulate_scenario(options->scenario_path, options->output_directory,
                      {.thread_count = options->thread_count, .report_progress = ProgressBar()});
    return check_run(options->output_directory, std::cout).exit_code;
  };
}

const CommandRegistration kSimulateCommand("simulate", "Run a scenario on a virtual clock and check the promises",
                                           define_simulate_options);

}  // namespace
}  // namespace vuora
