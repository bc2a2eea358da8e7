#pragma once

#include <bit>

#include "endpoint/state_backup.h"

namespace vuora {

/// A file in /dev/shm by which a desktop tells its predecessor on the same host that it has taken over the session.
/// A predecessor that reaches no gateway would otherwise number further frames.
class ReplacementMarker {
 public:
  /// Belongs to the desktop that holds the file at `state_path` now.
  ReplacementMarker(const std::filesystem::path& state_path, SessionId session_id)
      : path_(get_shared_memory_path(state_path)) {
    if (!path_.empty()) path_ += "-replaced-v1-" + std::to_string(session_id);
  }

  void write_start_time(Timestamp successor_start_time) const {
    write_shared_memory_file(path_, std::bit_cast<TimeBytes>(successor_start_time));
  }

  /// Returns nothing until a successor has taken over.
  [[nodiscard]] std::optional<Timestamp> read_start_time() const {
    const ByteVector content = read_shared_memory_file(path_, sizeof(TimeBytes));
    if (content.empty()) return std::nullopt;
    TimeBytes bytes{};
    std::ranges::copy(content, bytes.begin());
    return std::bit_cast<Timestamp>(bytes);
  }

  void remove_file() const { remove_shared_memory_file(path_); }

 private:
  using TimeBytes = std::array<std::uint8_t, sizeof(Timestamp)>;

  std::filesystem::path path_;
};

}  // namespace vuora
