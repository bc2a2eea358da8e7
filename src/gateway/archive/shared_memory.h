#pragma once

// A gateway's slots are in a file in /dev/shm, so they outlive the process and no write waits for a disk. The symbolic
// link `slots` in the ledger directory names the file. The file's first page identifies that directory, because a copy
// of the directory has the same link.

#include <filesystem>
#include <memory>
#include <optional>

#include "core/base/bytes.h"
#include "core/ledger/ledger_entry.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// A rename or a bind mount keeps it, and a copy does not.
struct DirectoryIdentity {
  std::uint32_t device_major = 0;
  std::uint32_t device_minor = 0;
  std::uint64_t inode = 0;
  std::int64_t birth_time_ns = 0;

  bool operator==(const DirectoryIdentity&) const = default;
};

class SharedMemory {
 public:
  /// Locks and maps the directory's file with at least `size` bytes, or a new, zeroed one.
  /// Converts the slots of an earlier release, and throws StorageError for those of a later one.
  /// Throws InputError if a running gateway holds the lock.
  /// `writer_name` distinguishes the gateway from others whose directory has the same path in their containers.
  [[nodiscard]] static SharedMemory open_for_writing(const std::filesystem::path& ledger_directory, std::size_t size,
                                                     std::string_view writer_name = {});
  /// Returns nothing if the directory has no file.
  [[nodiscard]] static std::optional<SharedMemory> open_for_reading(const std::filesystem::path& ledger_directory);
  /// Returns false after an orderly stop that saved every record.
  [[nodiscard]] static bool has_link(const std::filesystem::path& ledger_directory);

  /// Deletes this user's files that hold no record, and that no visible ledger directory refers to.
  static void remove_stale_files();
  /// Returns the closed records that the same gateway left unsaved in files whose directory is absent or replaced.
  [[nodiscard]] std::vector<LedgerEntry> read_orphaned_entries() const;
  /// Keeps the file with its directory after that was deleted, mounted again or restored in place.
  /// Throws std::system_error.
  void repair_link() const;

  [[nodiscard]] MutableByteView get_region() const;
  [[nodiscard]] bool has_running_writer() const;
  /// See backlog_file.h.
  void write_backlog(const std::vector<LedgerEntry>& entries) const;
  [[nodiscard]] std::vector<LedgerEntry> read_backlog() const;
  /// Deletes the file, its backlog and its link. The mapping stays valid.
  void remove_file() const;

 private:
  SharedMemory(FileDescriptor file, std::filesystem::path file_path, std::filesystem::path link_path, int protection);
  void write_header() const;

  FileDescriptor file_;
  std::filesystem::path link_path_;
  std::filesystem::path file_path_;
  DirectoryIdentity parent_identity_;  // Of the directory that holds the ledger directory.
  std::uint64_t writer_id_ = 0;
  std::size_t file_size_;
  std::shared_ptr<std::uint8_t> mapping_;
};

}  // namespace vuora
