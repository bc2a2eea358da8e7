#include "endpoint/state_backup.h"

#ifdef __linux__
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/io/file.h"
#endif

namespace vuora {

std::filesystem::path get_shared_memory_path([[maybe_unused]] const std::filesystem::path& state_path) {
#ifdef __linux__
  if (struct stat status{}; ::stat(state_path.c_str(), &status) == 0 && status.st_size > 0) {
    // The path's hash distinguishes a later file that has the same inode number.
    return "/dev/shm/vuora-state-" + std::to_string(status.st_dev) + "-" + std::to_string(status.st_ino) + "-" +
           std::to_string(hash_value(absolute(state_path)));
  }
#endif
  return {};
}

ByteVector read_shared_memory_file([[maybe_unused]] const std::filesystem::path& path,
                                   [[maybe_unused]] std::size_t size) {
#ifdef __linux__
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat status{};
  if (file.get() < 0 || ::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid()) return {};
  ByteVector bytes(size);
  if (::read(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return bytes;
#endif
  return {};
}

void write_shared_memory_file([[maybe_unused]] const std::filesystem::path& path, [[maybe_unused]] ByteView bytes) {
#ifdef __linux__
  try {
    if (!path.empty()) write_file_atomically(path, view_as_text(bytes), std::filesystem::perms{0600});
  } catch (const std::system_error&) {
    remove_shared_memory_file(path);
  }
#endif
}

void remove_shared_memory_file(const std::filesystem::path& path) {
  std::error_code ignored_error;
  remove(path, ignored_error);
}

}  // namespace vuora
