#include <fmt/format.h>

#include "cli/command.h"
#include "cli/common_options.h"
#include "lab/check/check.h"
#include "lab/simulator/fault_search.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

CommandAction define_search_options(CLI::App& command) {
  auto config = std::make_shared<FaultSearchConfig>();
  config->job_count = count_available_cores();
  constexpr std::uint64_t kMaxSeed = 1'000'000'000'000'000;
  command.add_option("-o,--output", config->output_directory, "Directory for the runs of failing seeds")->required();
  add_integer_option<std::uint64_t>(command, "--first-seed", config->first_seed, "First seed", 1, kMaxSeed)
      ->default_str(std::to_string(config->first_seed));
  add_integer_option<std::uint64_t>(command, "--count", config->seed_count, "Number of seeds", 1, kMaxSeed)
      ->default_str(std::to_string(config->seed_count));
  add_integer_option<std::size_t>(command, "-j,--jobs", config->job_count,
                                  "Seeds to run at once; by default, one for each core", 1, 1'024);
  command.add_flag("--keep", config->keeps_passing_runs, "Keep the runs of passing seeds too");
  return [config] {
    const auto [seeds, seeds_by_clause] = search_faults(*config);
    fmt::print("{} of {} seeds failed{}{}\n", seeds.size(), config->seed_count, seeds.empty() ? "" : ": ",
               fmt::join(seeds, " "));
    for (const auto& [clause, clause_seeds] : seeds_by_clause) {
      fmt::print("{:>7} {}, first at seed {}\n", clause_seeds.size(), clause, *clause_seeds.begin());
    }
    return seeds.empty() ? 0 : kExitPromiseBroken;
  };
}

const CommandRegistration kSearchCommand("search", "Simulate random fleets and faults, and check every promise",
                                         define_search_options);

}  // namespace
}  // namespace vuora
