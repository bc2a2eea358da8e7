#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "lab/check/check.h"
#include "lab/simulator/fault_search.h"

namespace vuora {
namespace {

CommandAction define_search_options(CLI::App& command) {
  auto config = std::make_shared<FaultSearchConfig>();
  config->job_count = std::max(1U, std::thread::hardware_concurrency());
  const CLI::Range seed_range(std::int64_t{1}, std::int64_t{1'000'000'000'000});
  command.add_option("-o,--output", config->output_directory, "Directory for the runs of failing seeds")->required();
  command.add_option("--first-seed", config->first_seed, "First seed")->check(seed_range)->capture_default_str();
  command.add_option("--count", config->seed_count, "Number of seeds")->check(seed_range)->capture_default_str();
  command.add_option("-j,--jobs", config->job_count, "Seeds to run at once; by default, one for each core")
      ->check(CLI::Range(1, 1'024));
  command.add_flag("--keep", config->keeps_passing_runs, "Keep the runs of passing seeds too");
  return [config] {
    const std::vector<std::uint64_t> seeds = search_faults(*config);
    fmt::print("{} of {} seeds failed{}{}\n", seeds.size(), config->seed_count, seeds.empty() ? "" : ": ",
               fmt::join(seeds, " "));
    return seeds.empty() ? 0 : kExitPromiseBroken;
  };
}

const CommandRegistration kSearchCommand("search", "Simulate random fleets and faults, and check every promise",
                                         define_search_options);

}  // namespace
}  // namespace vuora
