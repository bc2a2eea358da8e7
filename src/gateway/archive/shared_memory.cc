#include "gateway/archive/shared_memory.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "core/base/error.h"
#include "core/ledger/slot_table.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectory = "/dev/shm";
constexpr std::string_view kFilePrefix = "vuora-ledger-";
constexpr std::string_view kLinkName = "slots";
constexpr std::size_t kHeaderSize = 4'096;
constexpr mode_t kFileMode = 0640;

bool is_slot_file_path(const fs::path& path) {
  return path.parent_path() == kDirectory && path.filename().string().starts_with(kFilePrefix);
}

std::optional<uid_t> read_owner(const fs::path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

/// Returns the link's target if it exists. After a reboot, another user could create a file with that name, so the
/// file must have the link's owner.
std::optional<fs::path> resolve_link(const fs::path& link_path) {
  std::error_code ignored_error;
  fs::path target = fs::read_symlink(link_path, ignored_error);
  if (!is_slot_file_path(target) || read_owner(target) != read_owner(link_path)) return std::nullopt;
  return target;
}

fs::path create_linked_file(const fs::path& link_path) {
  std::string path = fmt::format("{}/{}XXXXXX", kDirectory, kFilePrefix);
  const FileDescriptor file(check_system_call(::mkostemp(path.data(), O_CLOEXEC), path));
  try {
    check_system_call(::fchmod(file.get(), kFileMode), path);
    fs::remove(link_path);
    fs::create_symlink(path, link_path);
  } catch (const std::system_error&) {
    fs::remove(path);
    throw;
  }
  return path;
}

bool is_locked(const FileDescriptor& file) {
  struct flock lock{.l_type = F_RDLCK};
  check_system_call(::fcntl(file.get(), F_OFD_GETLK, &lock), "fcntl(F_OFD_GETLK)");
  return lock.l_type != F_UNLCK;
}

bool is_stale_file(const fs::path& path) {
  if (!is_slot_file_path(path) || read_owner(path) != ::geteuid()) return false;
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, kHeaderSize + 1> link_path{};
  // A file with an empty header is still being created.
  if (::read(file.get(), link_path.data(), kHeaderSize) <= 0 || link_path.front() == '\0') return false;
  std::error_code error;
  const fs::path target = fs::read_symlink(link_path.data(), error);
  // The temporary file of another gateway's upgrade_slot_file has the linked name plus an extension.
  const fs::path linked_path = fs::path(path).replace_extension();
  return (error ? error == std::errc::no_such_file_or_directory : target != linked_path) && !is_locked(file);
}

FileDescriptor open_locked_file(const fs::path& path, const fs::path& ledger_directory) {
  FileDescriptor file = open_file(path, O_RDWR | O_NOFOLLOW, path.native());
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) < 0) {
    throw InputError(fmt::format("{} is in use by another gateway", ledger_directory.string()));
  }
  return file;
}

/// Replaces a file that has an earlier release's layout, and returns whether it did. A crash leaves either file whole.
bool upgrade_slot_file(const fs::path& path) {
  const std::string content = read_file(path);
  const std::optional<ByteVector> region =
      SlotTable::upgrade_region(view_as_bytes(content).subspan(std::min(kHeaderSize, content.size())));
  if (!region) return false;
  write_file_atomically(path, content.substr(0, kHeaderSize).append(view_as_text(*region)));
  fs::permissions(path, fs::perms{kFileMode});
  return true;
}

}  // namespace

SharedMemory::SharedMemory(FileDescriptor file, fs::path file_path, fs::path link_path, int protection)
    : file_(std::move(file)),
      link_path_(std::move(link_path)),
      file_path_(std::move(file_path)),
      file_size_(check_system_call(::lseek(file_.get(), 0, SEEK_END), file_path_.native())) {
  if (file_size_ <= kHeaderSize) return;
  // A mapping of `file_` would hold its lock, and the kernel may free a killed process's mappings after its exit.
  const int flags = (protection == PROT_READ ? O_RDONLY : O_RDWR) | O_NOFOLLOW;
  const FileDescriptor mapped_file = open_file(file_path_, flags, file_path_.native());
  mapping_ = map_memory(file_size_, protection, MAP_SHARED | MAP_POPULATE, mapped_file.get(), file_path_.native());
}

SharedMemory SharedMemory::open_for_writing(const fs::path& ledger_directory, std::size_t size) {
  create_directories_durably(ledger_directory);
  // Keeps two gateways that start together from each creating a file.
  const FileDescriptor directory_lock = lock_path(ledger_directory);

  const fs::path link_path = fs::canonical(ledger_directory) / kLinkName;
  const std::optional<fs::path> existing_path = resolve_link(link_path);
  const fs::path path = existing_path ? *existing_path : create_linked_file(link_path);
  FileDescriptor file = open_locked_file(path, ledger_directory);
  if (upgrade_slot_file(path)) file = open_locked_file(path, ledger_directory);
  // Allocating now turns a full /dev/shm into an error at start, and not a SIGBUS in a sending thread.
  check_system_call(::fallocate(file.get(), 0, 0, static_cast<off_t>(kHeaderSize + size)), path.native());
  check_system_call(::pwrite(file.get(), link_path.c_str(), link_path.native().size() + 1, 0), path.native());
  return {std::move(file), path, link_path, PROT_READ | PROT_WRITE};
}

std::optional<SharedMemory> SharedMemory::open_for_reading(const fs::path& ledger_directory) {
  const fs::path link_path = ledger_directory / kLinkName;
  const std::optional<fs::path> path = resolve_link(link_path);
  if (!path) return std::nullopt;
  return SharedMemory(open_file(*path, O_RDONLY | O_NOFOLLOW, path->native()), *path, link_path, PROT_READ);
}

void SharedMemory::remove_stale_files() {
  std::error_code ignored_error;  // Another gateway may remove the same file.
  for (const fs::directory_entry& entry : fs::directory_iterator(kDirectory)) {
    if (is_stale_file(entry.path())) fs::remove(entry.path(), ignored_error);
  }
}

MutableByteView SharedMemory::get_region() const {
  return mapping_ ? MutableByteView(mapping_.get(), file_size_).subspan(kHeaderSize) : MutableByteView{};
}

bool SharedMemory::has_running_writer() const { return is_locked(file_); }

void SharedMemory::remove_file() const {
  std::error_code ignored_error;  // The next start replaces a link that remains.
  const bool owns_link = resolve_link(link_path_) == file_path_;
  fs::remove(file_path_, ignored_error);
  if (owns_link) fs::remove(link_path_, ignored_error);
}

}  // namespace vuora
