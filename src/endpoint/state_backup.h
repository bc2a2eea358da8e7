#pragma once

#include <filesystem>

#include "core/base/bytes.h"

namespace vuora {

/// A copy of a state file in /dev/shm, which no disk can block, and which outlives the process. Failures are ignored.
/// Only Linux has such memory, so the copy is always empty on other systems.
class StateBackup {
 public:
  StateBackup() = default;
  /// Belongs to the file that is at `state_path` now, and not to one that replaces it. An empty file has no copy.
  explicit StateBackup(const std::filesystem::path& state_path);

  /// Returns no bytes unless this user has written a whole copy.
  [[nodiscard]] ByteVector read_bytes() const;
  void write_bytes(ByteView bytes) const;
  void remove_file() const;

 private:
  std::filesystem::path path_;
};

}  // namespace vuora
