#include "lab/runner/cleanup_process.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/wait.h>

#include <thread>

#include "gateway/archive/ledger_service.h"

namespace vuora {
namespace {

/// A dying gateway may close the pipe just before it releases the lock on its data directory.
constexpr Duration kLockReleaseDelay = 200ms;

}  // namespace

CleanupProcess::CleanupProcess(std::vector<std::filesystem::path> data_directories)
    : data_directories_(std::move(data_directories)) {
  std::array<int, 2> ends{};
  check_system_call(::pipe(ends.data()), "pipe");
  const FileDescriptor pipe_reader(ends[0]);
  pipe_writer_ = FileDescriptor(ends[1]);
  process_id_ = check_system_call(::fork(), "fork");
  if (process_id_ > 0) return;

  ::setsid();  // A signal to the run's process group must not reach this process.
  pipe_writer_ = {};
  pollfd request{.fd = pipe_reader.get()};
  ::poll(&request, 1, -1);
  std::this_thread::sleep_for(kLockReleaseDelay);
  release_all_memory();
  ::_exit(0);
}

CleanupProcess::~CleanupProcess() {
  release_all_memory();
  ::kill(process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

void CleanupProcess::release_all_memory() const {
  for (const std::filesystem::path& directory : data_directories_) {
    try {
      release_shared_memory(directory);
    } catch (const std::exception& error) {
      fmt::print(stderr, "vuora: cannot release the shared memory of {}: {}\n", directory.string(), error.what());
    }
  }
}

}  // namespace vuora
