#pragma once

#include <filesystem>

#include "core/session/endpoint/common/record_store.h"

namespace vuora {

/// Returns a name in /dev/shm for the file that is at `state_path` now, and not for one that replaces it. The result is
/// empty for an empty file, and outside Linux.
[[nodiscard]] std::filesystem::path get_shared_memory_path(const std::filesystem::path& state_path);
/// Returns no bytes unless this user has written at least `size` to `path`.
[[nodiscard]] ByteVector read_shared_memory_file(const std::filesystem::path& path, std::size_t size);
/// Removes the file on failure, because its content is outdated.
void write_shared_memory_file(const std::filesystem::path& path, ByteView bytes);
void remove_shared_memory_file(const std::filesystem::path& path);

/// A copy of a state file in /dev/shm, which no disk can block, and which outlives the process. Failures are ignored.
/// Only Linux has such memory, so the copy is always empty on other systems.
class StateBackup {
 public:
  StateBackup() = default;
  explicit StateBackup(const std::filesystem::path& state_path) : path_(get_shared_memory_path(state_path)) {}

  /// Returns no bytes unless this user has written a whole copy.
  [[nodiscard]] ByteVector read_bytes() const { return read_shared_memory_file(path_, RecordStore::kRegionSize); }
  void write_bytes(ByteView bytes) const { write_shared_memory_file(path_, bytes); }
  void remove_file() const { remove_shared_memory_file(path_); }

 private:
  std::filesystem::path path_;
};

}  // namespace vuora
