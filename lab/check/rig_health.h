#pragma once

#include <map>

#include "lab/check/run_records.h"

namespace vuora {

/// A virtual machine wakes a thread several milliseconds late now and then. The product must tolerate that.
inline constexpr Duration kNormalLateness = 20ms;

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
  /// The same for any thread of the relay of a gateway's host.
  [[nodiscard]] bool is_relay_disturbed(GatewayId gateway, Interval interval) const;
  /// The same for what counted the datagrams from `gateway` to `session`.
  [[nodiscard]] bool is_count_disturbed(const SessionRecords& session, GatewayId gateway, Interval interval) const;
  /// Returns whether the rig lost datagrams from `gateway` before it counted them: of any session, or of `session`.
  [[nodiscard]] bool has_lost_count(GatewayId gateway) const;
  [[nodiscard]] bool has_lost_count(const SessionRecords& session, GatewayId gateway) const;

  [[nodiscard]] const std::vector<ValidityScope>& get_scopes() const { return scopes_; }
  /// Returns why the run is invalid whatever its results, which is empty for a valid run.
  [[nodiscard]] const std::vector<std::string>& get_invalidity_reasons() const { return invalidity_reasons_; }
  [[nodiscard]] Duration get_max_lateness() const { return max_lateness_; }

 private:
  /// A relay and a tap have the index of their host.
  struct ThreadId {
    ProcessRole role = ProcessRole::relay;
    std::uint32_t index = 0;
    std::size_t shard_index = 0;

    auto operator<=>(const ThreadId&) const = default;
  };

  [[nodiscard]] ThreadId get_relay_thread(std::uint32_t host_index, const SessionRecords& session) const {
    return {ProcessRole::relay, host_index, session.plan.link_index % relay_shard_count_};
  }
  [[nodiscard]] bool was_late(ThreadId thread, Interval interval) const;
  void read_process_delays();
  [[nodiscard]] IntervalSet find_late_periods(const SessionRecords& session) const;
  [[nodiscard]] ValidityScope measure_scope(std::string name, std::span<const AttachedSession> members,
                                            Interval interval) const;
  [[nodiscard]] ValidityScope measure_fault_scope(GatewayId gateway, Action action, Interval interval) const;
  [[nodiscard]] std::vector<ValidityScope> measure_gateway_scopes(GatewayId gateway) const;
  void add_scope(const ValidityScope& scope);

  const RunRecords& run_;
  std::size_t relay_shard_count_ = 1;
  std::map<ThreadId, IntervalSet> thread_delays_;  // Omits the threads that were never late.
  std::map<ThreadId, std::int64_t> overflow_counts_;
  std::vector<IntervalSet> late_periods_;  // By session id.
  std::vector<ValidityScope> scopes_;
  std::vector<std::string> invalidity_reasons_;
  Duration max_lateness_{};
};

}  // namespace vuora
