#pragma once

#include <sys/socket.h>

#include <array>

#include "platform/io/file_descriptor.h"

namespace vuora {

inline std::array<FileDescriptor, 2> open_socket_pair() {
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), "socketpair");
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

}  // namespace vuora
