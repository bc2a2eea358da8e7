#pragma once

#include <filesystem>

#include "gateway/policy/host_mark.h"

namespace vuora {

/// A gateway's copy of the policy log: one append-only file of records, each with a checksum. Not thread-safe.
class PolicyFile {
 public:
  /// `owner_name` distinguishes the gateways whose containers have equal paths.
  PolicyFile(const std::filesystem::path& data_directory, std::string_view owner_name);

  /// Passes each intact record's update to `apply_update`, and returns the last one's state. A damaged file reads as
  /// an old one. The tick time is the present unless the mark has it. Throws InputError if the file is unreadable.
  [[nodiscard]] MarkedState load_log(const std::function<void(const LogUpdate&)>& apply_update);

  /// See PolicyIo::write_disk. Throws std::exception on failure, after which it needs a snapshot.
  void write_update(const LogUpdate& update, const MarkedState& marked_state);

  /// Returns whether the blocks have outgrown the snapshot.
  [[nodiscard]] bool needs_compaction() const;
  /// Returns false if the file has been deleted or changed, or ends with a damaged record.
  [[nodiscard]] bool is_intact() const;

 private:
  std::filesystem::path path_;
  HostMark mark_;
  std::uint64_t device_;  // Of the data directory.
  std::size_t size_ = 0;
  std::size_t first_record_size_ = 0;
};

}  // namespace vuora
