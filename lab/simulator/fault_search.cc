#include "lab/simulator/fault_search.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <sstream>

#include "core/base/error.h"
#include "lab/check/check.h"
#include "lab/check/clause.h"
#include "lab/process/child_process.h"
#include "lab/records/connection_rows.h"
#include "lab/records/run_directory.h"
#include "lab/records/table_writer.h"
#include "lab/simulator/fault_case.h"
#include "platform/io/file_descriptor.h"
#include "platform/text/text_file.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

/// Hundreds of times a seed's usual cost, so that only an endless loop reaches it, under sanitizers too.
constexpr rlim_t kMaxSeedCpuSeconds = 120;
/// Differs from the exit codes of the sanitizers.
constexpr int kExitFailuresWritten = 10;
constexpr std::string_view kDialCountClause = "dial_count";

/// Defers the signals that end the process until its destruction. Child processes inherit the signal mask.
class DeferredTermination {
 public:
  DeferredTermination() {
    ::pthread_sigmask(SIG_BLOCK, nullptr, &previous_mask_);
    sigemptyset(&signals_);
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
      struct sigaction action{};
      ::sigaction(signal_number, nullptr, &action);
      if (action.sa_handler == SIG_DFL && sigismember(&previous_mask_, signal_number) == 0) {
        sigaddset(&signals_, signal_number);
      }
    }
    ::pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  DeferredTermination(const DeferredTermination&) = delete;
  DeferredTermination& operator=(const DeferredTermination&) = delete;

  ~DeferredTermination() {
    std::ignore = std::fflush(stdout);
    ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
  }

  [[nodiscard]] bool is_pending() const {
    sigset_t pending;
    ::sigpending(&pending);
    ::sigandset(&pending, &pending, &signals_);
    return ::sigisemptyset(&pending) == 0;
  }

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
};

fs::path get_run_directory(const FaultSearchConfig& config, std::uint64_t seed) {
  return config.output_directory / fmt::format("seed-{}", seed);
}

fs::path get_case_directory(const fs::path& run_directory) { return run_directory / "fault-case"; }

fs::path get_failures_path(const fs::path& run_directory) { return get_case_directory(run_directory) / "failures.txt"; }

std::string_view find_clause_name(std::string_view failure) {
  const std::string_view subject = failure.substr(0, failure.find(':'));
  for (const Clause clause : kEnumValues<Clause>) {
    if (subject.ends_with(get_enum_name(clause))) return get_enum_name(clause);
  }
  return subject == kDialCountClause ? kDialCountClause : "error";
}

/// Keeps the files that the search did not write.
void remove_seed_files(std::uint64_t seed, const fs::path& run_directory) {
  remove_run(run_directory);
  for (const auto& [name, text] : draw_fault_case(seed).files) fs::remove(get_case_directory(run_directory) / name);
  remove_unless_occupied(get_case_directory(run_directory));
  remove_unless_occupied(run_directory);
}

pid_t start_seed_process(const FaultSearchConfig& config, std::uint64_t seed) {
  const fs::path run_directory = get_run_directory(config, seed);
  if (fs::exists(run_directory) && !fs::exists(get_case_directory(run_directory))) {
    throw InputError(fmt::format("{} exists and is not from an earlier search", run_directory.string()));
  }
  fs::create_directories(get_case_directory(run_directory));
  fs::remove(get_failures_path(run_directory));
  std::ignore = std::fflush(stdout);
  const pid_t process_id = fork_dependent_process();
  if (process_id != 0) return process_id;

  const rlimit cpu_limit{.rlim_cur = kMaxSeedCpuSeconds, .rlim_max = kMaxSeedCpuSeconds + 1};
  ::setrlimit(RLIMIT_CPU, &cpu_limit);
  const std::vector<std::string> failures = run_fault_case(seed, run_directory);
  if (!failures.empty())
    write_text_file(get_failures_path(run_directory), fmt::format("{}\n", fmt::join(failures, "\n")));
  if (failures.empty() && !config.keeps_passing_runs) remove_seed_files(seed, run_directory);
  std::_Exit(failures.empty() ? EXIT_SUCCESS : kExitFailuresWritten);
}

/// Returns a line for each failure of a seed whose process ended with `wait_status`.
std::string read_failures(const fs::path& run_directory, int wait_status) {
  if (WIFSIGNALED(wait_status)) return fmt::format("ended by SIG{}", sigabbrev_np(WTERMSIG(wait_status)));
  if (WEXITSTATUS(wait_status) != kExitFailuresWritten) return fmt::format("exited with {}", WEXITSTATUS(wait_status));
  return read_text_file(get_failures_path(run_directory));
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
    std::vector<std::string> failures = check_run(run_directory, report).failures;
    if (const std::size_t dial_count = read_table<ConnectionRow>(run_directory).size();
        dial_count > fault_case.max_dial_count) {
      failures.push_back(fmt::format("{}: broken by {} dials, where the limit is {}", kDialCountClause, dial_count,
                                     fault_case.max_dial_count));
    }
    return failures;
  } catch (const std::exception& error) {
    return {error.what()};
  }
}

FaultSearchResult search_faults(const FaultSearchConfig& config) {
  FaultSearchResult result;
  std::map<pid_t, std::uint64_t> running_seeds;
  const DeferredTermination termination;  // The running seeds finish, so that only failed ones leave a directory.
  for (std::uint64_t started_count = 0;;) {
    if (started_count < config.seed_count && running_seeds.size() < config.job_count && !termination.is_pending()) {
      const std::uint64_t seed = config.first_seed + started_count++;
      running_seeds[start_seed_process(config, seed)] = seed;
      continue;
    }
    if (running_seeds.empty()) break;
    int status = 0;
    const auto entry = running_seeds.extract(check_system_call(::wait(&status), "wait"));
    if (entry.empty() || status == 0) continue;
    const std::uint64_t seed = entry.mapped();
    result.failing_seeds.insert(seed);
    std::istringstream failures(read_failures(get_run_directory(config, seed), status));
    for (std::string failure; std::getline(failures, failure);) {
      fmt::print("seed {}: {}\n", seed, failure);
      result.seeds_by_clause[find_clause_name(failure)].insert(seed);
    }
  }
  return result;
}

}  // namespace vuora
