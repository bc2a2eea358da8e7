#pragma once

#include <filesystem>
#include <vector>

#include "platform/io/file_descriptor.h"

namespace vuora {

/// Releases the gateways' shared memory, which outlives them by design, however the run ends. If this process is
/// killed, a forked process does so. Construct it before any thread or socket, and destroy it after the gateways.
class CleanupProcess {
 public:
  explicit CleanupProcess(std::vector<std::filesystem::path> data_directories);
  CleanupProcess(const CleanupProcess&) = delete;
  CleanupProcess& operator=(const CleanupProcess&) = delete;
  ~CleanupProcess();

 private:
  void release_all_memory() const;

  std::vector<std::filesystem::path> data_directories_;
  FileDescriptor pipe_writer_;  // Every node inherits it, so the pipe ends when the last of them is gone.
  pid_t process_id_ = 0;
};

}  // namespace vuora
