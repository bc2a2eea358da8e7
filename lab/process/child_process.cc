#include "lab/process/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <grp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <thread>

#include "platform/io/clock.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

/// The shell's exit code for a program that cannot be run.
constexpr int kExitNotRun = 127;
constexpr std::size_t kReportedLineCount = 10;
constexpr Duration kReadyPollInterval = 10ms;

std::vector<char*> filter_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("VUORA_") && !text.starts_with("ETCD_") && !text.starts_with("PG")) {
      variables.push_back(*variable);
    }
  }
  variables.push_back(nullptr);
  return variables;
}

/// Runs between fork and exec, so it allocates nothing. Returns false on failure.
bool prepare_child(const ProcessOptions& options, int log, pid_t parent_id) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  ::setpgid(0, 0);  // A signal to the parent's process group must not replace kill_signal.
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + options.nice_increment);
  if (options.inherited_descriptor >= 0) ::fcntl(options.inherited_descriptor, F_SETFD, 0);
  if (const auto& user = options.user) {
    if (::setgroups(0, nullptr) != 0 || ::setgid(user->group_id) != 0 || ::setuid(user->user_id) != 0) return false;
    if (::chdir("/") != 0) return false;
  }
  // A change of user clears the parent death signal, so it is set last.
  return ::dup2(log, STDOUT_FILENO) >= 0 && ::dup2(log, STDERR_FILENO) >= 0 &&
         ::prctl(PR_SET_PDEATHSIG, options.kill_signal) == 0 && ::getppid() == parent_id;
}

pid_t spawn_process(ProcessOptions& options) {
  const FileDescriptor log = open_file(options.log_path, O_WRONLY | O_CREAT | O_APPEND, options.log_path.native());
  std::vector<char*> arguments(options.arguments.size() + 1);
  std::ranges::transform(options.arguments, arguments.begin(), [](std::string& argument) { return argument.data(); });
  const std::vector<char*> environment = filter_environment();
  const pid_t parent_id = ::getpid();
  const pid_t process_id = fork_dependent_process();
  if (process_id > 0) return process_id;
  if (prepare_child(options, log.get(), parent_id)) ::execvpe(arguments[0], arguments.data(), environment.data());
  ::_exit(kExitNotRun);
}

double convert_to_seconds(timeval time) { return to_seconds((time.tv_sec * 1s) + (time.tv_usec * 1us)); }

}  // namespace

pid_t fork_dependent_process() {
  const pid_t parent_id = ::getpid();
  const pid_t process_id = check_system_call(::fork(), "fork");
  if (process_id == 0 && (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent_id)) ::_exit(kExitNotRun);
  return process_id;
}

ChildProcess::ChildProcess(ProcessOptions options)
    : options_(std::move(options)), process_id_(spawn_process(options_)) {}

ChildProcess::~ChildProcess() {
  if (exit_) return;
  send_signal(options_.kill_signal);
  ::waitpid(process_id_, nullptr, 0);
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_) ::kill(process_id_, signal_number);
}

const std::optional<ProcessExit>& ChildProcess::poll_exit() {
  int wait_status = 0;
  rusage usage{};
  if (!exit_ && ::wait4(process_id_, &wait_status, WNOHANG, &usage) == process_id_) {
    exit_ = {wait_status, convert_to_seconds(usage.ru_utime) + convert_to_seconds(usage.ru_stime),
             usage.ru_maxrss * 1'024};
  }
  return exit_;
}

std::string ChildProcess::describe_failure() const {
  std::string status = "did not respond in time";
  if (exit_ && WIFSIGNALED(exit_->wait_status)) {
    status = fmt::format("was ended by signal {}", WTERMSIG(exit_->wait_status));
  } else if (exit_ && WEXITSTATUS(exit_->wait_status) == kExitNotRun) {
    status = fmt::format("could not be started; check that {} is installed", options_.arguments.front());
  } else if (exit_) {
    status = fmt::format("exited with code {}", WEXITSTATUS(exit_->wait_status));
  }
  std::ifstream log(options_.log_path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    if (lines.size() == kReportedLineCount) lines.pop_front();
    lines.push_back("\n  " + line);
  }
  return fmt::format("{} {}. Its log is {}{}", options_.log_path.stem().string(), status, options_.log_path.string(),
                     fmt::join(lines, ""));
}

void ChildProcess::wait_until_ready(const std::function<bool()>& is_ready, Duration timeout) {
  const Timestamp deadline = get_monotonic_time() + timeout;
  while (!is_ready()) {
    if (exit_ || get_monotonic_time() > deadline) throw std::runtime_error(describe_failure());
    std::this_thread::sleep_for(kReadyPollInterval);
    poll_exit();
  }
}

}  // namespace vuora
