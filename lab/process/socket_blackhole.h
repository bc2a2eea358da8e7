#pragma once

#include <vector>

#include "platform/io/file_descriptor.h"

namespace vuora {

/// Makes a child's TCP port behave like that of a dead host. It holds duplicates of the port's sockets, so the child's
/// exit sends no FIN or RST, and filters them, so the kernel acknowledges nothing.
class SocketBlackhole {
 public:
  /// Returns whether the system permits pidfd_getfd on a child. A container's seccomp profile may not.
  [[nodiscard]] static bool is_supported();

  /// Stops the child `process_id`, which the caller then kills, and takes its sockets on the local `ports`.
  SocketBlackhole(pid_t process_id, const std::vector<std::uint16_t>& ports);
  SocketBlackhole(const SocketBlackhole&) = delete;
  SocketBlackhole& operator=(const SocketBlackhole&) = delete;
  /// Resets the connections, as a host does after a reboot, and frees the port.
  ~SocketBlackhole();

 private:
  std::vector<FileDescriptor> sockets_;
};

}  // namespace vuora
