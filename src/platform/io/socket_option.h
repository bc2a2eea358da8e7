#pragma once

#include "platform/io/os.h"

namespace vuora {

/// Throws std::system_error if the kernel refuses the option.
template <typename Value>
void set_socket_option(int socket, int level, int option, const Value& value) {
  check_system_call(::setsockopt(socket, level, option, reinterpret_cast<const char*>(&value), sizeof(value)),
                    "set socket option");
}

template <typename Value>
[[nodiscard]] Value get_socket_option(int socket, int level, int option) {
  Value value{};
  socklen_t length = sizeof(value);
  check_system_call(::getsockopt(socket, level, option, reinterpret_cast<char*>(&value), &length), "get socket option");
  return value;
}

}  // namespace vuora
