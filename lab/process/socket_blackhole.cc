#include "lab/process/socket_blackhole.h"

#include <fmt/core.h>
#include <linux/filter.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "lab/process/child_process.h"
#include "platform/io/address.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

// glibc 2.36 declares its pidfd wrappers without C linkage.
FileDescriptor open_process(pid_t process_id) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
}

FileDescriptor duplicate_descriptor(const FileDescriptor& process, int descriptor) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
}

}  // namespace

bool SocketBlackhole::is_supported() {
  const pid_t process_id = fork_dependent_process();
  if (process_id == 0) ::_exit(::pause());
  const bool is_permitted = duplicate_descriptor(open_process(process_id), STDERR_FILENO).get() >= 0;
  ::kill(process_id, SIGKILL);
  ::waitpid(process_id, nullptr, 0);
  return is_permitted;
}

SocketBlackhole::SocketBlackhole(pid_t process_id, const std::vector<std::uint16_t>& ports) {
  // A running child could accept a connection after its descriptors are listed.
  ::kill(process_id, SIGSTOP);
  siginfo_t status{};
  check_system_call(::waitid(P_PID, process_id, &status, WSTOPPED | WEXITED | WNOWAIT), "wait for a child to stop");
  if (status.si_code != CLD_STOPPED) return;

  const FileDescriptor process = open_process(process_id);
  sock_filter drop_all = BPF_STMT(BPF_RET, 0);
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process_id))) {
    if (!entry.is_socket()) continue;
    FileDescriptor socket = duplicate_descriptor(process, std::stoi(entry.path().filename()));
    if (std::ranges::count(ports, get_local_address(check_system_call(socket.get(), "pidfd_getfd")).port) == 0)
      continue;
    set_socket_option(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &drop_all});
    set_socket_option(socket.get(), SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
    sockets_.push_back(std::move(socket));
  }
}

SocketBlackhole::~SocketBlackhole() {
  // A child between fork and exec shares the listening socket, so closing it might not free the port.
  for (const FileDescriptor& socket : sockets_) ::shutdown(socket.get(), SHUT_RD);
}

}  // namespace vuora
