#pragma once

#include "core/policy/policy_io.h"

namespace vuora {

struct MarkedState {
  DiskState state;
  Timestamp tick_time;  // PolicyReplica::get_tick_time. The monotonic clock lasts as long as the mark.
};

/// The last state that was written to one copy of the policy log. It is in /dev/shm, which the restore of a disk does
/// not roll back, so it shows whether that copy is old. A reboot erases it. Neither method throws.
class HostMark {
 public:
  /// `copy_name` identifies the copy on this host.
  explicit HostMark(std::string_view copy_name);

  [[nodiscard]] std::optional<MarkedState> read_state() const;
  void write_state(const MarkedState& state) const;

  /// Deletes the marks that have not been written for days. Each tick of a log writes its marks.
  static void remove_stale_marks();

 private:
  std::string path_;
};

}  // namespace vuora
