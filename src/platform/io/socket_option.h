#pragma once

#include <sys/socket.h>

#include "platform/io/file_descriptor.h"

namespace vuora {

/// Throws std::system_error if the kernel refuses the option.
template <typename Value>
void set_socket_option(int socket, int level, int option, const Value& value) {
  check_system_call(::setsockopt(socket, level, option, &value, sizeof(value)), "set socket option");
}

template <typename Value>
[[nodiscard]] Value get_socket_option(int socket, int level, int option) {
  Value value{};
  socklen_t length = sizeof(value);
  check_system_call(::getsockopt(socket, level, option, &value, &length), "get socket option");
  return value;
}

}  // namespace vuora
