#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace vuora {

/// Returns errno, or on Windows the result of GetLastError.
[[nodiscard]] std::error_code get_last_system_error();
/// On Windows, a descriptor is always a socket.
void close_descriptor(int descriptor);

/// Returns the `result` of a system call. Throws std::system_error, naming `operation`, if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result >= 0) return result;
  const std::error_code error = get_last_system_error();
  throw std::system_error(error, std::string(operation));
}

/// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (descriptor_ >= 0) close_descriptor(descriptor_);
  }

  [[nodiscard]] int get() const { return descriptor_; }
  /// Passes ownership to the caller.
  [[nodiscard]] int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

}  // namespace vuora
