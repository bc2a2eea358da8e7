#pragma once

#include <array>

#include "lab/check/check_context.h"
#include "lab/check/promise_limits.h"
#include "lab/check/share_levels.h"

namespace vuora {

/// The time step of the model and of the sliding windows: 1% of a window.
inline constexpr Duration kFluidStep = 10ms;
inline constexpr std::int64_t kStepsPerWindow = promise::kShareWindow / kFluidStep;
inline constexpr std::int64_t kStepsPerDeadline = promise::kFrameDeadline / kFluidStep;

/// A flow's totals, in wire bytes and in steps. The difference of two describes the period between them.
struct FlowTotals {
  double offered = 0;
  double enqueued = 0;         // In the model: `offered`, and all other traffic that the gateway sent.
  double served = 0;           // By the model.
  double served_in_stall = 0;  // The part of `served` for which the gateway was stalled.
  double owed = 0;             // The part of `served` that fits the capacity of which the gateway can know.
  double owed_in_stall = 0;
  double sent = 0;     // By the gateway, less what overflowed the queue of a slower real uplink.
  double carried = 0;  // What an access link of the true capacity and queue size forwards of `sent`.
  std::int32_t queued_step_count = 0;
  std::int32_t link_limited_step_count = 0;

  FlowTotals operator-(const FlowTotals& other) const {
    return {offered - other.offered,
            enqueued - other.enqueued,
            served - other.served,
            served_in_stall - other.served_in_stall,
            owed - other.owed,
            owed_in_stall - other.owed_in_stall,
            sent - other.sent,
            carried - other.carried,
            queued_step_count - other.queued_step_count,
            link_limited_step_count - other.link_limited_step_count};
  }
};

/// What a flow sent into its link's queue before feedback could tell of a fall in capacity.
struct LinkOvershoot {
  double previous_capacity = 0;
  Duration feedback_time = -kEndOfTime;
  double initial_queue = 0;     // Before the fall.
  Duration time = -kEndOfTime;  // When it last made the queue longer than the frame deadline.
  double bytes = 0;
};

/// One attachment of a session to a gateway.
struct FluidFlow {
  const SessionRecords* session = nullptr;
  Attachment attachment;
  double weight = 1;
  std::optional<std::size_t> account_index;
  IntervalSet disconnections;  // When a fault keeps it from using any share.
  IntervalSet cross_traffic_periods;
  IntervalSet queue_drains;
  LinkOvershoot overshoot;
  std::span<const CapturedRow> remaining_frames;
  std::span<const WireRow> remaining_wire;
  std::span<const RelayDropRow> remaining_drops;
  /// Of the captured frames that the gateway starts. Wire bytes beyond these are headers, repairs, probes and messages.
  double unsent_frame_bytes = 0;
  bool is_connected = false;  // In the current step.
  double queue = 0;
  double link_queue = 0;       // Sent, and neither carried nor dropped yet.
  double link_allowance = 0;   // In the current step.
  double known_allowance = 0;  // The part of it of which the gateway can know.
};

/// An ideal fleet: it serves what the encoders offered, and its overhead, as a fluid, by weighted max-min over each
/// gateway's real rate and each link's true capacity, and drops only what has waited 250 ms. It keeps a little over a
/// window of history.
class FluidModel {
 public:
  explicit FluidModel(const CheckContext& context);

  /// Runs the next step. Step `n` starts at the time `n * kFluidStep`.
  void run_step();

  [[nodiscard]] const std::vector<FluidFlow>& get_flows() const { return flows_; }
  /// These return indexes into get_flows(). They omit flows that ended long before the history or start long after it.
  /// A link is shared if it has several sessions or ever has cross traffic.
  [[nodiscard]] const std::vector<std::size_t>& get_active_flows() const { return active_flows_; }
  [[nodiscard]] const std::vector<std::vector<std::size_t>>& get_flows_by_gateway() const { return flows_by_gateway_; }
  [[nodiscard]] const std::vector<std::vector<std::size_t>>& get_flows_by_shared_link() const {
    return flows_by_shared_link_;
  }
  /// The key is an index into Scenario::accounts.
  using FlowsByAccount = std::map<std::size_t, std::vector<std::size_t>>;
  [[nodiscard]] const FlowsByAccount& get_flows_by_account(GatewayId gateway) const {
    return flows_by_account_[gateway];
  }

  /// Returns when the scenario leaves open what `gateway` can carry. The model then divides what it did carry.
  [[nodiscard]] const IntervalSet& get_unknown_rate_periods(GatewayId gateway) const {
    return unknown_rate_periods_[gateway];
  }

  /// Returns a flow's totals from the start of `begin_step` to the start of `end_step`.
  [[nodiscard]] FlowTotals get_totals(std::size_t flow_index, std::int64_t begin_step, std::int64_t end_step) const {
    return history_[get_history_index(end_step)][flow_index] - history_[get_history_index(begin_step)][flow_index];
  }

 private:
  static constexpr std::size_t kHistorySize = 128;
  static_assert(kHistorySize > kStepsPerWindow + kStepsPerDeadline);

  [[nodiscard]] static std::size_t get_history_index(std::int64_t step) {
    return static_cast<std::size_t>(step) % kHistorySize;
  }
  [[nodiscard]] FlowTotals& get_current_totals(std::size_t flow_index) {
    return history_[get_history_index(step_count_)][flow_index];
  }

  void add_session_flows(const SessionRecords& session, const ExemptionList& exemptions);
  void select_active_flows(Duration now);
  void read_records(std::size_t flow_index, Interval step);
  void drain_link_queue(std::span<const std::size_t> flow_indexes, Interval step);
  void divide_shared_link(std::span<const std::size_t> flow_indexes, Interval step);
  [[nodiscard]] double compute_gateway_capacity(GatewayId gateway, Interval step) const;
  void serve_gateway(GatewayId gateway, Interval step);

  const RunRecords& run_;
  std::vector<bool> has_shared_links_;             // By group.
  std::vector<IntervalSet> unknown_rate_periods_;  // By gateway.
  std::vector<FluidFlow> flows_;
  std::vector<std::size_t> active_flows_;
  std::vector<std::vector<std::size_t>> flows_by_gateway_;
  std::vector<std::vector<std::size_t>> flows_by_shared_link_;
  std::vector<FlowsByAccount> flows_by_account_;               // By gateway.
  std::array<std::vector<FlowTotals>, kHistorySize> history_;  // Cumulative, at the start of each step.
  std::int64_t step_count_ = 0;
  std::vector<WeightedDemand> demands_;
};

/// Returns a lower bound on the wire bytes of a frame: full datagrams, with no repair.
[[nodiscard]] double compute_offered_bytes(const CapturedRow& frame);

}  // namespace vuora
