// Simulates a scenario under callgrind, and counts only its steady state. frame_cost.py runs it.
//
// Usage: frame_cost SCENARIO OUTPUT_DIRECTORY START_SECONDS

#include <valgrind/callgrind.h>

#include <iostream>
#include <span>

#include "lab/simulator/simulator.h"

int main(int argument_count, char** argument_values) try {
  using namespace vuora;
  const std::span arguments(argument_values, argument_count);
  if (arguments.size() != 4) throw std::invalid_argument("usage: frame_cost SCENARIO OUTPUT_DIRECTORY START_SECONDS");
  const Duration start_time = from_seconds(std::stod(arguments[3]));
  const auto report_progress = [&](Duration time, Duration duration) {
    if (time >= duration) {
      CALLGRIND_DUMP_STATS;
      CALLGRIND_STOP_INSTRUMENTATION;
    } else if (time >= start_time) {
      CALLGRIND_START_INSTRUMENTATION;
    }
  };
  simulate_scenario(arguments[1], arguments[2], {.report_progress = report_progress});
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
