#pragma once

#include <map>

#include "lab/check/run_records.h"

namespace vuora {

/// The sessions of one gateway, group or fault, and for how much of their time the test rig was late.
struct ValidityScope {
  std::string name;
  double session_seconds = 0;
  double left_out_seconds = 0;
};

/// What the lateness of the desktops, clients and relays means for each session, and for the run. A gateway's own lack
/// of CPU time plays no part: it is a fault that the product must handle.
class RigHealth {
 public:
  /// `run` must outlive this object.
  explicit RigHealth(const RunRecords& run);

  /// Returns when the session is left out, because its desktop, its client or a relay on its path was late.
  [[nodiscard]] const IntervalSet& get_late_periods(const SessionRecords& session) const {
    return late_periods_[session.plan.session_id];
  }
  /// Returns whether the session's rig was late in `interval` for at least `excess`, the time by which it missed a
  /// limit.
  [[nodiscard]] bool explains_failure(const SessionRecords& session, Interval interval, Duration excess) const;
  /// Returns whether the session's rig was late in `interval`, and for so long that the session left a gateway that
  /// seemed to have failed.
  [[nodiscard]] bool explains_interruption(const SessionRecords& session, Interval interval) const;
  /// Returns whether the run is invalid, and the session's rig was late in `interval` or shortly before. Such lateness
  /// acts as faults that no event records. Both functions above include this case.
  [[nodiscard]] bool is_disturbed(const SessionRecords& session, Interval interval) const;
  /// The same for the relay of a gateway's host.
  [[nodiscard]] bool is_relay_disturbed(GatewayId gateway, Interval interval) const;
  /// Returns whether that relay lost datagrams before it counted them.
  [[nodiscard]] bool has_relay_overflowed(GatewayId gateway) const;

  [[nodiscard]] const std::vector<ValidityScope>& get_scopes() const { return scopes_; }
  /// Returns why the run is invalid whatever its results, which is empty for a valid run.
  [[nodiscard]] const std::vector<std::string>& get_invalidity_reasons() const { return invalidity_reasons_; }
  [[nodiscard]] Duration get_max_lateness() const { return max_lateness_; }

 private:
  /// A relay has the index of its host.
  using ProcessId = std::pair<ProcessRole, std::uint32_t>;

  void read_process_delays();
  [[nodiscard]] IntervalSet find_late_periods(const SessionRecords& session) const;
  void add_scope(std::string name, std::span<const AttachedSession> members, Interval interval);
  void add_fault_scope(GatewayId gateway, Action action, Interval interval);

  const RunRecords& run_;
  std::map<ProcessId, IntervalSet> process_delays_;  // Omits the processes that were never late.
  std::map<ProcessId, std::int64_t> overflow_counts_;
  std::vector<IntervalSet> late_periods_;  // By session id.
  std::vector<ValidityScope> scopes_;
  std::vector<std::string> invalidity_reasons_;
  Duration max_lateness_{};
};

}  // namespace vuora
