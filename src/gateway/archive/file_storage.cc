#include "gateway/archive/file_storage.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr std::filesystem::perms kLogFileMode{0640};

template <typename Operation>
auto convert_errors(const std::filesystem::path& path, const Operation& operation) {
  try {
    return operation(path);
  } catch (const std::system_error& error) {
    throw StorageError(fmt::format("{}: {}", path.string(), error.code().message()));
  }
}

}  // namespace

std::filesystem::path resolve_storage_path(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path resolved = weakly_canonical(absolute(path), error);
  return error ? absolute(path).lexically_normal() : resolved;
}

std::map<std::string, std::size_t> FileStorage::list_files() const {
  return convert_errors(directory_, [](const std::filesystem::path& directory) {
    std::map<std::string, std::size_t> sizes;
    for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(directory)) {
      if (!entry.is_regular_file()) continue;
      std::error_code error;
      const std::size_t size = entry.file_size(error);
      if (error == std::errc::no_such_file_or_directory) continue;  // A running gateway has compacted it.
      if (error) throw std::system_error(error);
      sizes[entry.path().filename()] = size;
    }
    return sizes;
  });
}

ByteVector FileStorage::read_file(const std::string& name, std::size_t offset, std::size_t size) const {
  return convert_errors(directory_ / name, [&](const std::filesystem::path& path) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.get() < 0 && errno == ENOENT) return ByteVector{};
    check_system_call(file.get(), "open");
    ByteVector bytes(size);
    for (std::size_t position = 0; position < bytes.size();) {
      const ssize_t read_size = check_system_call(
          ::pread(file.get(), &bytes[position], size - position, static_cast<off_t>(offset + position)), "pread");
      if (read_size == 0) bytes.resize(position);
      position += read_size;
    }
    return bytes;
  });
}

void FileStorage::append_file(const std::string& name, ByteView bytes) {
  convert_errors(directory_ / name, [&](const std::filesystem::path& path) {
    append_file_durably(path, view_as_text(bytes), kLogFileMode);
  });
}

void FileStorage::remove_file(const std::string& name) {
  convert_errors(directory_ / name, [](const std::filesystem::path& path) { std::filesystem::remove(path); });
}

}  // namespace vuora
