#include "platform/io/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>

#include "core/base/byte_order_mark.h"
#include "core/base/error.h"

namespace vuora {
namespace {

void write_and_sync(const FileDescriptor& file, std::string_view content, std::string_view operation) {
  while (!content.empty()) {
    content.remove_prefix(check_system_call(::write(file.get(), content.data(), content.size()), operation));
  }
  check_system_call(::fdatasync(file.get()), operation);
}

void sync_parent_directory(const std::filesystem::path& path, std::string_view operation) {
  const FileDescriptor directory = open_file(std::filesystem::absolute(path).parent_path(), O_RDONLY, operation);
  check_system_call(::fsync(directory.get()), operation);
}

}  // namespace

FileDescriptor open_file(const std::filesystem::path& path, int flags, std::string_view operation, mode_t mode) {
  return FileDescriptor(check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode), operation));
}

std::shared_ptr<std::uint8_t> map_memory(std::size_t size, int protection, int flags, int descriptor,
                                         std::string_view operation) {
  void* address = ::mmap(nullptr, size, protection, flags, descriptor, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, operation);
  return {static_cast<std::uint8_t*>(address), [size](void* start) { ::munmap(start, size); }};
}

std::string read_file(const std::filesystem::path& path) {
  const std::string operation = "cannot read " + path.string();
  try {
    const FileDescriptor file = open_file(path, O_RDONLY, operation);
    std::string content;
    std::array<char, 65'536> buffer;
    while (const ssize_t size = check_system_call(::read(file.get(), buffer.data(), buffer.size()), operation)) {
      content.append(buffer.data(), size);
    }
    return content;
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

std::string read_secret_file(const std::filesystem::path& path) {
  std::string secret(skip_byte_order_mark(read_file(path)));
  boost::algorithm::trim(secret);
  if (secret.empty() || secret.find_first_of("\r\n") != std::string::npos) {
    throw InputError(path.string() + " must hold exactly one non-empty line");
  }
  return secret;
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content, std::filesystem::perms mode) {
  const std::string operation = "cannot write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(check_system_call(::mkostemp(temporary_path.data(), O_CLOEXEC), operation));
  try {
    check_system_call(::fchmod(file.get(), static_cast<mode_t>(mode)), operation);
    write_and_sync(file, content, operation);
    std::filesystem::rename(temporary_path, path);
  } catch (const std::system_error&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  sync_parent_directory(path, operation);
}

void append_file_durably(const std::filesystem::path& path, std::string_view content, std::filesystem::perms mode) {
  const std::string operation = "cannot write " + path.string();
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT, operation, static_cast<mode_t>(mode));
  const off_t previous_size = check_system_call(::lseek(file.get(), 0, SEEK_END), operation);
  try {
    write_and_sync(file, content, operation);
    if (previous_size == 0) sync_parent_directory(path, operation);
  } catch (const std::system_error&) {
    std::ignore = ::ftruncate(file.get(), previous_size);
    throw;
  }
}

void create_directories_durably(const std::filesystem::path& path) {
  std::filesystem::path directory;
  for (const std::filesystem::path& component : std::filesystem::absolute(path)) {
    directory /= component;
    if (create_directory(directory)) sync_parent_directory(directory, "cannot create " + directory.string());
  }
}

std::shared_ptr<std::uint8_t> map_file(const std::filesystem::path& path, std::size_t size) {
  const std::string operation = "cannot map " + path.string();
  const FileDescriptor file = open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, operation, 0600);
  // Unlike posix_fallocate, ftruncate cannot fail halfway and leave a size that the next call would refuse.
  if (is_empty(path)) check_system_call(::ftruncate(file.get(), static_cast<off_t>(size)), operation);
  if (file_size(path) != size) {
    throw InputError(operation + ": expected an empty file or one of " + std::to_string(size) + " bytes");
  }
  const int lock_result = ::flock(file.get(), LOCK_EX | LOCK_NB);
  if (lock_result < 0 && errno == EWOULDBLOCK) return nullptr;
  check_system_call(lock_result, operation);
  // A write to a hole in a full file system would raise SIGBUS. A copy of the file can have holes too.
  errno = ::posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  check_system_call(-errno, operation);
  return map_memory(size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), operation);
}

FileDescriptor lock_path(const std::filesystem::path& path) {
  const std::string operation = "cannot lock " + path.string();
  FileDescriptor file = open_file(path, O_RDONLY, operation);
  check_system_call(::flock(file.get(), LOCK_EX), operation);
  return file;
}

}  // namespace vuora
