#pragma once

#include <map>

#include "lab/check/run_records.h"

namespace vuora {

/// A desktop process, a client process, or a host with its relay.
struct RigComponent {
  IntervalSet delays;  // When it ran late or lacked CPU time.
  IntervalSet cpu_shortages;
  bool has_overflowed = false;        // Its relay lost datagrams before it counted them.
  bool is_overloaded = false;         // It makes the run invalid.
  bool is_persistently_slow = false;  // It is overloaded, or lacked CPU time for as long.
};

/// The components of the rig that carry one session or gateway. Only they can explain a failure of it.
class RigPath {
 public:
  explicit RigPath(std::vector<const RigComponent*> components) : components_(std::move(components)) {}

  /// Returns whether the path was delayed in `interval` for at least `excess`, the time by which a limit was missed, or
  /// an overloaded component was delayed in it or shortly before.
  [[nodiscard]] bool explains_failure(Interval interval, Duration excess) const;
  /// Returns whether a host lacked CPU time for that long. It is for a limit that a late rig cannot break, but a
  /// gateway that waits for a core can.
  [[nodiscard]] bool explains_gateway_failure(Interval interval, Duration excess) const;
  /// Returns whether a persistently slow component was delayed in `interval` or shortly before. Such delays act as
  /// faults that no event records.
  [[nodiscard]] bool has_persistent_delay(Interval interval) const;
  [[nodiscard]] bool is_overloaded() const;
  [[nodiscard]] bool has_overflowed() const;

 private:
  [[nodiscard]] Duration compute_overlap(IntervalSet RigComponent::* intervals, Interval range) const;
  [[nodiscard]] bool has_recent_delay(bool RigComponent::* condition, Interval interval) const;

  std::vector<const RigComponent*> components_;
};

/// What the desktops', clients' and relays' own lateness, and the hosts' load, mean for a run.
class RigHealth {
 public:
  /// `run` must outlive this object.
  explicit RigHealth(const RunRecords& run);

  [[nodiscard]] RigPath get_gateway_path(GatewayId gateway) const;
  /// Returns the session's processes, its host and the host of `gateway`.
  [[nodiscard]] RigPath get_flow_path(const SessionRecords& session, GatewayId gateway) const;
  /// The same with every gateway that the session was connected to, or with all gateways if it reached none.
  [[nodiscard]] RigPath get_session_path(const SessionRecords& session) const;
  /// Returns whether the rig can have interrupted the session in `interval`: its path has a persistent delay, or made
  /// it leave a gateway that only seemed to have failed.
  [[nodiscard]] bool explains_interruption(const SessionRecords& session, Interval interval) const;

  /// Returns why the run is invalid whatever its results, which is empty for a healthy rig.
  [[nodiscard]] const std::vector<std::string>& get_overloads() const { return overloads_; }
  [[nodiscard]] Duration get_max_lateness() const { return max_lateness_; }

 private:
  /// A host has the id of its relay.
  using ComponentId = std::pair<ProcessRole, std::uint32_t>;
  struct Observations;

  void add_component(ComponentId id, Observations observations);
  [[nodiscard]] RigPath build_path(const SessionRecords* session, const auto& gateways) const;

  const RunRecords& run_;
  std::map<ComponentId, RigComponent> components_;  // Omits those that were never delayed.
  std::vector<std::string> overloads_;
  Duration max_lateness_{};
};

}  // namespace vuora
