#pragma once

// A gateway's slots are in a file in /dev/shm, so they outlive the process and no write waits for a disk. The symbolic
// link `slots` in the ledger directory names the file, and the file's first page holds the path of that link. A wiped
// directory therefore cannot find the old file, and any gateway can tell that the file is stale.

#include <filesystem>
#include <memory>
#include <optional>

#include "core/base/bytes.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

class SharedMemory {
 public:
  /// Locks and maps the directory's file with at least `size` bytes, or a new, zeroed one.
  /// Converts the slots of an earlier release, and throws StorageError for those of a later one.
  /// Throws InputError if a running gateway holds the lock.
  [[nodiscard]] static SharedMemory open_for_writing(const std::filesystem::path& ledger_directory, std::size_t size);
  /// Returns nothing if the directory has no file.
  [[nodiscard]] static std::optional<SharedMemory> open_for_reading(const std::filesystem::path& ledger_directory);

  /// Deletes this user's files that no ledger directory refers to.
  static void remove_stale_files();

  [[nodiscard]] MutableByteView get_region() const;
  [[nodiscard]] bool has_running_writer() const;
  /// Deletes the file and its link. The mapping stays valid.
  void remove_file() const;

 private:
  SharedMemory(FileDescriptor file, std::filesystem::path file_path, std::filesystem::path link_path, int protection);

  FileDescriptor file_;
  std::filesystem::path link_path_;
  std::filesystem::path file_path_;
  std::size_t file_size_;
  std::shared_ptr<std::uint8_t> mapping_;
};

}  // namespace vuora
