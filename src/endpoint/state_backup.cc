#include "endpoint/state_backup.h"

#ifdef __linux__
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/session/endpoint/record_store.h"
#include "platform/io/file.h"
#endif

namespace vuora {

StateBackup::StateBackup([[maybe_unused]] const std::filesystem::path& state_path) {
#ifdef __linux__
  struct stat status{};
  if (::stat(state_path.c_str(), &status) != 0 || status.st_size == 0) return;
  // The path's hash distinguishes a later file that has the same inode number.
  path_ = "/dev/shm/vuora-state-" + std::to_string(status.st_dev) + "-" + std::to_string(status.st_ino) + "-" +
          std::to_string(hash_value(absolute(state_path)));
#endif
}

ByteVector StateBackup::read_bytes() const {
#ifdef __linux__
  const FileDescriptor file(::open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  struct stat status{};
  if (file.get() < 0 || ::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid()) return {};
  ByteVector bytes(RecordStore::kRegionSize);
  if (::read(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return bytes;
#endif
  return {};
}

void StateBackup::write_bytes([[maybe_unused]] ByteView bytes) const {
#ifdef __linux__
  try {
    if (!path_.empty()) write_file_atomically(path_, view_as_text(bytes), std::filesystem::perms{0600});
  } catch (const std::system_error&) {
    remove_file();  // It would hide a newer state file.
  }
#endif
}

void StateBackup::remove_file() const {
  std::error_code ignored_error;
  remove(path_, ignored_error);
}

}  // namespace vuora
