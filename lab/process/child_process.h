#pragma once

#include <sys/types.h>

#include <csignal>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/base/time.h"

namespace vuora {

struct UserIds {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the program: a path, or a name in PATH.
  std::filesystem::path log_path;      // Output is appended to it. Its stem names the process in errors.
  int kill_signal = SIGKILL;           // Must end the process promptly.
  std::optional<UserIds> user;
  int inherited_descriptor = -1;
  int nice_increment = 0;
};

struct ProcessExit {
  int wait_status = 0;
  double cpu_s = 0;
  std::int64_t max_rss_bytes = 0;
};

/// Forks a child that gets SIGKILL when the calling thread ends, so that no copy of the caller's sockets outlives it.
/// Returns 0 in the child. Throws std::system_error.
[[nodiscard]] pid_t fork_dependent_process();

/// A process that is killed when this object is destroyed, or when the thread that created it ends in any way.
/// It does not inherit the environment variables that would override its configuration.
class ChildProcess {
 public:
  explicit ChildProcess(ProcessOptions options);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  void send_signal(int signal_number) const;
  /// Reaps the process if it has exited. Never blocks.
  const std::optional<ProcessExit>& poll_exit();
  /// Returns an error message with the exit status and the end of the log.
  [[nodiscard]] std::string describe_failure() const;
  /// Polls `is_ready`. Throws std::runtime_error if the process exits first, or after `timeout`.
  void wait_until_ready(const std::function<bool()>& is_ready, Duration timeout = 60s);

 private:
  ProcessOptions options_;
  pid_t process_id_;
  std::optional<ProcessExit> exit_;
};

}  // namespace vuora
