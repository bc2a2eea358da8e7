#pragma once

// Every case that the promises do not cover. The checks take their exemptions from here alone, and `vuora export`
// prints them.

#include "lab/check/clause.h"
#include "lab/check/run_records.h"

namespace vuora {

/// docs/promises.md defines each.
VUORA_ENUM(ExemptionReason, session_starting, session_stopped, cut_off_at_stop, endpoint_fault, encoder_ignores_targets,
           gateway_stalled, resuming, further_fault, no_healthy_gateway, no_free_slot, uplink_changed, cpu_limited,
           link_outage, link_below_promise, link_changed, link_queue_draining, cross_traffic, no_recorded_rate,
           gateway_killed, host_lost, not_known_read, report_lost, reordered_at_kill, keyframe_interval,
           user_interrupted);

/// A sender can tell a fall in capacity from jitter after this much feedback.
inline constexpr Duration kCapacityDetectionTime = 100ms;

struct Exemption {
  Clause clause = Clause::one_outcome;
  ExemptionReason reason = ExemptionReason::session_starting;
  std::optional<GatewayId> gateway;  // Absent if it applies whatever the gateway.
  Interval interval;
};

/// The exemptions of one session, or of the gateways.
class ExemptionList {
 public:
  /// Ignores an `interval` that ends before it begins.
  void add_interval(Clause clause, ExemptionReason reason, Interval interval, std::optional<GatewayId> gateway = {});
  void add_intervals(Clause clause, ExemptionReason reason, std::span<const Interval> intervals,
                     std::optional<GatewayId> gateway = {});

  [[nodiscard]] const std::vector<Exemption>& get_rows() const { return rows_; }
  /// Returns when `clause` is exempt, on `gateway` if that is given, and for one of `reasons` if there are any.
  [[nodiscard]] IntervalSet find_intervals(Clause clause, std::optional<GatewayId> gateway = {},
                                           std::initializer_list<ExemptionReason> reasons = {}) const;

 private:
  std::vector<Exemption> rows_;
};

struct ExemptionTable {
  std::vector<ExemptionList> sessions;  // By session id.
  ExemptionList gateways;               // Of the clauses that judge a whole gateway.
};

[[nodiscard]] ExemptionTable compute_exemptions(const RunRecords& run);

/// Returns promise 5's `limit` for a session at `time`, with the allowance for a long path.
[[nodiscard]] Duration compute_resume_limit(const LinkHistory& link, Duration time, Duration limit);

}  // namespace vuora
