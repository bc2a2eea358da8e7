#include "gateway/archive/shared_memory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>

#include "core/base/error.h"
#include "core/ledger/log_storage.h"
#include "core/ledger/slot_table.h"
#include "gateway/archive/backlog_file.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectory = "/dev/shm";
constexpr std::string_view kFilePrefix = "vuora-ledger-";
constexpr std::string_view kBacklogFilePrefix = "vuora-backlog-";
constexpr std::string_view kLinkName = "slots";
constexpr std::size_t kHeaderSize = 4'096;
constexpr mode_t kFileMode = 0640;

/// Version 0, of releases up to 0.2.0, has only the link's path, from the first byte on. Those releases delete a file
/// by that path, unless the first byte is 0.
struct SlotFileHeader {
  std::array<char, kHeaderSize - 40> link_path{};
  std::uint64_t version = 0;
  std::uint64_t writer_id = 0;
  DirectoryIdentity directory;

  [[nodiscard]] fs::path get_link_path() const {
    const auto text = std::string_view(link_path.data(), link_path.size()).substr(link_path.front() == '\0' ? 1 : 0);
    return text.substr(0, text.find('\0'));
  }
  /// After a rollback, the earlier release has overwritten only the path.
  [[nodiscard]] bool has_identity() const { return version > 0 && link_path.front() == '\0'; }
};
static_assert(sizeof(SlotFileHeader) == kHeaderSize);

/// How a directory relates to the file that its link names:
///   owner      the file was written for this directory
///   successor  it replaces the stopped writer's directory, which may still exist in another container
///   copy       the writer's directory is another one
enum class LinkRole : std::uint8_t { owner, successor, copy };

DirectoryIdentity read_directory_identity(const fs::path& directory) {
  struct statx status{};
  check_system_call(::statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &status), directory.native());
  const Duration birth_time = (status.stx_btime.tv_sec * 1s) + Duration{status.stx_btime.tv_nsec};
  return {status.stx_dev_major, status.stx_dev_minor, status.stx_ino, birth_time.count()};
}

SlotFileHeader read_slot_file_header(const FileDescriptor& file) {
  SlotFileHeader header;
  check_system_call(::pread(file.get(), &header, sizeof(header), 0), "read the header of the counter slots");
  return header;
}

bool is_slot_file_path(const fs::path& path) {
  return path.parent_path() == kDirectory && path.filename().string().starts_with(kFilePrefix);
}

fs::path get_backlog_path(const fs::path& slot_path) {
  return fmt::format("{}/{}{}", kDirectory, kBacklogFilePrefix,
                     slot_path.filename().string().substr(kFilePrefix.size()));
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

/// Returns the name that the file gets if `ledger_directory` cannot take a link.
fs::path get_unlinked_path(const fs::path& ledger_directory) {
  const auto [major, minor, inode, birth_time_ns] = read_directory_identity(ledger_directory);
  return fmt::format("{}/{}{}-{}-{}-{}", kDirectory, kFilePrefix, major, minor, inode, birth_time_ns);
}

fs::path create_linked_file(const fs::path& link_path, ByteView region) {
  std::string path = fmt::format("{}/{}XXXXXX", kDirectory, kFilePrefix);
  const FileDescriptor file(check_system_call(::mkostemp(path.data(), O_CLOEXEC), path));
  try {
    check_system_call(::fchmod(file.get(), kFileMode), path);
    append_file_durably(path, std::string(kHeaderSize, '\0').append(view_as_text(region)), fs::perms{kFileMode});
    std::error_code error;
    fs::remove(link_path, error);
    fs::create_symlink(path, link_path, error);
    if (!error) return path;
    // The gateway runs on a read-only or full disk, but not in another user's directory.
    if (error == std::errc::permission_denied) throw std::system_error(error, link_path.string());
    fs::path unlinked_path = get_unlinked_path(link_path.parent_path());
    fs::rename(path, unlinked_path);
    return unlinked_path;
  } catch (const std::system_error&) {
    fs::remove(path);
    throw;
  }
}

std::optional<fs::path> find_slot_file(const fs::path& ledger_directory) {
  if (!fs::exists(ledger_directory)) return std::nullopt;
  fs::path unlinked_path = get_unlinked_path(ledger_directory);
  const std::optional<uid_t> owner = read_owner(unlinked_path);
  if (owner == ::geteuid() || owner == read_owner(ledger_directory / ".")) return unlinked_path;
  return resolve_link(ledger_directory / kLinkName);
}

ByteView get_slot_region(const std::string& content) {
  return view_as_bytes(content).subspan(std::min(kHeaderSize, content.size()));
}

bool is_locked(const FileDescriptor& file) {
  struct flock lock{.l_type = F_RDLCK};
  check_system_call(::fcntl(file.get(), F_OFD_GETLK, &lock), "fcntl(F_OFD_GETLK)");
  return lock.l_type != F_UNLCK;
}

/// Returns false if the link cannot be read for another reason than its absence.
bool has_lost_link(const fs::path& path, const SlotFileHeader& header) {
  // A file with an empty header is still being created.
  if (header.get_link_path().empty()) return false;
  std::error_code error;
  const fs::path target = fs::read_symlink(header.get_link_path(), error);
  // The temporary file of another gateway's upgrade_slot_file has the linked name plus an extension.
  return error ? error == std::errc::no_such_file_or_directory : target != fs::path(path).replace_extension();
}

LinkRole find_link_role(const fs::path& path, const fs::path& ledger_directory) {
  const FileDescriptor file = open_file(path, O_RDONLY | O_NOFOLLOW, path.native());
  const SlotFileHeader header = read_slot_file_header(file);
  if (header.has_identity() && header.directory == read_directory_identity(ledger_directory)) return LinkRole::owner;
  std::error_code ignored_error;
  const bool has_other_directory =
      !header.get_link_path().empty() && !has_lost_link(path, header) &&
      !fs::equivalent(header.get_link_path().parent_path(), ledger_directory, ignored_error);
  if (has_other_directory) return LinkRole::copy;
  if (!header.has_identity()) return LinkRole::owner;
  return is_locked(file) ? LinkRole::copy : LinkRole::successor;
}

using OrphanVisitor = std::function<void(const fs::path&, const SlotFileHeader&, const std::vector<LedgerEntry>&)>;

/// Visits this user's files that have no writer and no visible link. The link may be on a disk that is not mounted, or
/// in another container. A gateway that opens a file meanwhile waits for the visit.
void visit_orphaned_files(const OrphanVisitor& visit_file) {
  for (const fs::directory_entry& entry : fs::directory_iterator(kDirectory)) {
    const fs::path& path = entry.path();
    if (!is_slot_file_path(path) || read_owner(path) != ::geteuid()) continue;
    try {
      const FileDescriptor file = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK, path.native());
      if (::flock(file.get(), LOCK_SH | LOCK_NB) < 0 || is_locked(file)) continue;
      const SlotFileHeader header = read_slot_file_header(file);
      if (!has_lost_link(path, header)) continue;
      const std::string content = read_file(path);
      visit_file(path, header, SlotTable::read_entries(get_slot_region(content), RecordOrigin::final));
    } catch (const std::runtime_error& error) {
      // Another gateway has removed the file, or a later release wrote it.
      spdlog::debug("skipping {}: {}", path.string(), error.what());
    }
  }
}

FileDescriptor open_locked_file(const fs::path& path, const fs::path& ledger_directory) {
  FileDescriptor file = open_file(path, O_RDWR | O_NOFOLLOW, path.native());
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) < 0) {
    throw InputError(fmt::format("{} is in use by another gateway", ledger_directory.string()));
  }
  return file;
}

/// Returns the path of the file that the link's directory owns, and a descriptor that holds its lock.
std::pair<fs::path, FileDescriptor> lock_own_file(const fs::path& link_path, const fs::path& ledger_directory) {
  std::string inherited_content;
  if (const std::optional<fs::path> path = find_slot_file(ledger_directory)) {
    const LinkRole role = find_link_role(*path, ledger_directory);
    if (role == LinkRole::successor) inherited_content = read_file(*path);
    if (role == LinkRole::owner) {
      FileDescriptor file = open_locked_file(*path, ledger_directory);
      // Another gateway's remove_stale_files may be deleting a file without records.
      check_system_call(::flock(file.get(), LOCK_EX), path->native());
      if (fs::exists(*path)) return {*path, std::move(file)};
    }
  }
  const fs::path path = create_linked_file(link_path, get_slot_region(inherited_content));
  return {path, open_locked_file(path, ledger_directory)};
}

/// Replaces a file that has an earlier release's layout, and returns whether it did. A crash leaves either file whole.
bool upgrade_slot_file(const fs::path& path) {
  const std::string content = read_file(path);
  const std::optional<ByteVector> region = SlotTable::upgrade_region(get_slot_region(content));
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

SharedMemory SharedMemory::open_for_writing(const fs::path& ledger_directory, std::size_t size,
                                            std::string_view writer_name) {
  create_directories_durably(ledger_directory);
  // Keeps two gateways that start together from each creating a file.
  const FileDescriptor directory_lock = lock_path(ledger_directory);

  const fs::path link_path = fs::canonical(ledger_directory) / kLinkName;
  auto [path, file] = lock_own_file(link_path, ledger_directory);
  if (upgrade_slot_file(path)) file = open_locked_file(path, ledger_directory);
  // Allocating now turns a full /dev/shm into an error at start, and not a SIGBUS in a sending thread.
  check_system_call(::fallocate(file.get(), 0, 0, static_cast<off_t>(kHeaderSize + size)), path.native());
  SharedMemory memory(std::move(file), path, link_path, PROT_READ | PROT_WRITE);
  memory.writer_id_ = XXH3_64bits(writer_name.data(), writer_name.size());
  memory.parent_identity_ = read_directory_identity(link_path.parent_path().parent_path());
  memory.write_header();
  return memory;
}

void SharedMemory::repair_link() const {
  const fs::path directory = link_path_.parent_path();
  // Files under the mount point of an absent disk would be hidden when it returns.
  if (!is_symlink(link_path_) && read_directory_identity(directory.parent_path()) == parent_identity_) {
    create_directories_durably(directory);
    fs::create_symlink(file_path_, link_path_);
  }
  if (resolve_link(link_path_) == file_path_) write_header();
}

void SharedMemory::write_header() const {
  SlotFileHeader header{
      .version = 1, .writer_id = writer_id_, .directory = read_directory_identity(link_path_.parent_path())};
  link_path_.native().copy(&header.link_path[1], header.link_path.size() - 1);
  check_system_call(::pwrite(file_.get(), &header, sizeof(header), 0), file_path_.native());
}

std::optional<SharedMemory> SharedMemory::open_for_reading(const fs::path& ledger_directory) {
  const std::optional<fs::path> path = find_slot_file(ledger_directory);
  if (!path || find_link_role(*path, ledger_directory) == LinkRole::copy) return std::nullopt;
  return SharedMemory(open_file(*path, O_RDONLY | O_NOFOLLOW, path->native()), *path, ledger_directory / kLinkName,
                      PROT_READ);
}

void SharedMemory::remove_stale_files() {
  visit_orphaned_files([](const fs::path& path, const SlotFileHeader&, const std::vector<LedgerEntry>& entries) {
    if (!entries.empty()) return;
    fs::remove(get_backlog_path(path));
    fs::remove(path);
  });
}

std::vector<LedgerEntry> SharedMemory::read_orphaned_entries() const {
  std::vector<LedgerEntry> closed_entries;
  visit_orphaned_files(
      [&](const fs::path& path, const SlotFileHeader& header, const std::vector<LedgerEntry>& entries) {
        if (header.writer_id != writer_id_ || header.get_link_path() != link_path_) return;
        spdlog::warn(
            "{} has {} ledger records of an earlier {}; mount that disk and restart, or delete the file if the disk is "
            "lost",
            path.string(), entries.size(), link_path_.parent_path().string());
        std::ranges::move(read_backlog_file(get_backlog_path(path), ::geteuid()), std::back_inserter(closed_entries));
        // The endpoints of an open connection hand over their copies, as after the loss of a host.
        std::ranges::copy_if(entries, std::back_inserter(closed_entries),
                             [](const LedgerEntry& entry) { return entry.gateway && entry.gateway->record.is_closed; });
      });
  return closed_entries;
}

MutableByteView SharedMemory::get_region() const {
  return mapping_ ? MutableByteView(mapping_.get(), file_size_).subspan(kHeaderSize) : MutableByteView{};
}

bool SharedMemory::has_running_writer() const { return is_locked(file_); }

bool SharedMemory::has_link(const fs::path& ledger_directory) { return fs::is_symlink(ledger_directory / kLinkName); }

void SharedMemory::write_backlog(const std::vector<LedgerEntry>& entries) const {
  write_backlog_file(get_backlog_path(file_path_), entries);
}

std::vector<LedgerEntry> SharedMemory::read_backlog() const {
  struct stat status{};
  check_system_call(::fstat(file_.get(), &status), file_path_.native());
  return read_backlog_file(get_backlog_path(file_path_), status.st_uid);
}

void SharedMemory::remove_file() const {
  ::unlink(get_backlog_path(file_path_).c_str());
  std::error_code ignored_error;  // The next start replaces a link that remains.
  const bool owns_link = resolve_link(link_path_) == file_path_;
  fs::remove(file_path_, ignored_error);
  if (owns_link) fs::remove(link_path_, ignored_error);
}

}  // namespace vuora
