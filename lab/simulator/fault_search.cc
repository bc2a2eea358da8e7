#include "lab/simulator/fault_search.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include "core/base/error.h"
#include "lab/check/check.h"
#include "lab/simulator/fault_case.h"
#include "platform/io/file_descriptor.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

/// Hundreds of times a seed's usual cost, so that only an endless loop reaches it, under sanitizers too.
constexpr rlim_t kMaxSeedCpuSeconds = 60;

fs::path get_run_directory(const FaultSearchConfig& config, std::uint64_t seed) {
  return config.output_directory / fmt::format("seed-{}", seed);
}

fs::path get_case_directory(const fs::path& run_directory) { return run_directory / "fault-case"; }

pid_t start_seed_process(const FaultSearchConfig& config, std::uint64_t seed) {
  const fs::path run_directory = get_run_directory(config, seed);
  if (fs::exists(run_directory) && !fs::exists(get_case_directory(run_directory))) {
    throw InputError(fmt::format("{} exists and is not from an earlier search", run_directory.string()));
  }
  fs::create_directories(get_case_directory(run_directory));
  std::ignore = std::fflush(stdout);
  const pid_t process_id = check_system_call(::fork(), "fork");
  if (process_id != 0) return process_id;

  const rlimit cpu_limit{.rlim_cur = kMaxSeedCpuSeconds, .rlim_max = kMaxSeedCpuSeconds + 1};
  ::setrlimit(RLIMIT_CPU, &cpu_limit);
  const std::vector<std::string> failures = run_fault_case(seed, run_directory);
  for (const std::string& failure : failures) fmt::print("seed {}: {}\n", seed, failure);
  if (failures.empty() && !config.keeps_passing_runs) fs::remove_all(run_directory);
  std::ignore = std::fflush(stdout);
  std::_Exit(failures.empty() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

std::vector<std::string> run_fault_case(std::uint64_t seed, const fs::path& run_directory) {
  try {
    const FaultCase fault_case = draw_fault_case(seed);
    const fs::path case_directory = get_case_directory(run_directory);
    fs::create_directories(case_directory);
    for (const auto& [name, text] : fault_case.files) write_text_file(case_directory / name, text);
    simulate_scenario(case_directory / kFaultCaseScenarioName, run_directory, fault_case.options);
    std::ostringstream report;
    return check_run(run_directory, report).failures;
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

std::vector<std::uint64_t> search_faults(const FaultSearchConfig& config) {
  std::vector<std::uint64_t> failing_seeds;
  std::map<pid_t, std::uint64_t> running_seeds;
  for (std::uint64_t started_count = 0; started_count < config.seed_count || !running_seeds.empty();) {
    if (started_count < config.seed_count && running_seeds.size() < config.job_count) {
      const std::uint64_t seed = config.first_seed + started_count++;
      running_seeds[start_seed_process(config, seed)] = seed;
      continue;
    }
    int status = 0;
    const auto entry = running_seeds.extract(check_system_call(::wait(&status), "wait"));
    if (entry.empty() || status == 0) continue;
    if (WIFSIGNALED(status)) fmt::print("seed {}: ended by SIG{}\n", entry.mapped(), sigabbrev_np(WTERMSIG(status)));
    failing_seeds.push_back(entry.mapped());
  }
  std::ranges::sort(failing_seeds);
  return failing_seeds;
}

}  // namespace vuora
