#pragma once

#include "core/policy/policy_io.h"

namespace vuora {

/// The last state that was written to one copy of the policy log. It is in /dev/shm, which the restore of a disk does
/// not roll back, so it shows whether that copy is old. A reboot erases it. Neither method throws.
class HostMark {
 public:
  /// `copy_name` identifies the copy on this host.
  explicit HostMark(std::string_view copy_name);

  [[nodiscard]] std::optional<DiskState> read_state() const;
  void write_state(const DiskState& state) const;

  /// Deletes the marks that have not been written for days. Each tick of a log writes its marks.
  static void remove_stale_marks();

 private:
  std::string path_;
};

}  // namespace vuora
