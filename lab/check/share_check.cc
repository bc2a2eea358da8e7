#include "lab/check/share_check.h"

#include <fmt/core.h>

#include <cmath>
#include <limits>

#include "lab/check/fluid_model.h"

namespace vuora {
namespace {

/// A flow must get 90% of `minimum`, and at most 110% of `maximum`. The two differ only where others leave part of
/// their share unused, which the flow may take but need not.
struct ShareRange {
  double minimum = 0;
  double maximum = 0;
};

struct Deviation {
  double service = 0;
  double share = 0;

  /// Bytes leave in whole datagrams, so the tolerance of a share under ten datagrams is one datagram.
  [[nodiscard]] double compute_error() const {
    return (service - share) / std::max(share, promise::kMaxDatagramWireBytes / promise::kShareTolerance);
  }
};

void update_maximum(std::optional<double>& maximum, double value) { maximum = std::max(maximum.value_or(0), value); }

class ShareChecker {
 public:
  ShareChecker(const RunRecords& run, const RigHealth& rig, ClauseResult& result)
      : run_(run), rig_(rig), result_(result), model_(run), backlogged_step_counts_(model_.get_flows().size()) {}

  ShareStatistics check_windows() {
    for (std::int64_t step = 1; step < kStepsPerDeadline; ++step) model_.run_step();
    for (std::int64_t step = 0; step * kFluidStep < run_.scenario.duration; ++step) {
      model_.run_step();
      update_backlogs(step);
      end_step_ = step + 1;
      window_ = {(end_step_ * kFluidStep) - promise::kShareWindow, end_step_ * kFluidStep};
      for (GatewayId gateway = 0; gateway < run_.gateways.size(); ++gateway) check_gateway(gateway);
      for (const auto& flow_indexes : model_.get_flows_by_shared_link()) check_shared_link(flow_indexes);
    }
    return statistics_;
  }

 private:
  /// A flow is backlogged in a step if the model has a queue for it, and its encoder offers more than the model serves
  /// in the next 250 ms. So a queue left by one large frame does not count.
  void update_backlogs(std::int64_t step) {
    for (const std::size_t index : model_.get_active_flows()) {
      const FlowTotals ahead = model_.get_totals(index, step, step + kStepsPerDeadline);
      const bool has_queue = model_.get_totals(index, step, step + 1).queued_step_count > 0;
      backlogged_step_counts_[index] =
          has_queue && ahead.offered > ahead.served ? backlogged_step_counts_[index] + 1 : 0;
    }
  }

  [[nodiscard]] bool is_backlogged(std::size_t index) const {
    return backlogged_step_counts_[index] >= kStepsPerWindow;
  }
  [[nodiscard]] bool is_link_limited(std::size_t index) const {
    return is_backlogged(index) && get_totals(index).link_limited_step_count > 0;
  }
  [[nodiscard]] bool is_uplink_limited(std::size_t index) const {
    return is_backlogged(index) && !is_link_limited(index);
  }
  [[nodiscard]] const FluidFlow& get_flow(std::size_t index) const { return model_.get_flows()[index]; }
  [[nodiscard]] const LinkHistory& get_link(std::size_t index) const {
    return run_.get_group(*get_flow(index).session).link;
  }
  [[nodiscard]] FlowTotals get_totals(std::size_t index) const {
    return model_.get_totals(index, end_step_ - kStepsPerWindow, end_step_);
  }

  /// Returns the part of the window that remains after stall time beyond 40 ms is taken out.
  double compute_counted_fraction(GatewayId gateway) {
    const Duration stall = run_.gateways[gateway].stalls.compute_overlap(window_);
    const Duration excluded = std::max(stall - promise::kToleratedStall, Duration{});
    statistics_.max_excluded_stall = std::max(statistics_.max_excluded_stall, excluded);
    return 1 - (to_seconds(excluded) / to_seconds(promise::kShareWindow));
  }

  /// Returns the ideal server's service to a flow, less that of the stall time beyond 40 ms.
  [[nodiscard]] double compute_counted_service(std::size_t index) const {
    const FlowTotals totals = get_totals(index);
    if (totals.served_in_stall == 0) return totals.served;
    const Duration stall = run_.gateways[get_flow(index).attachment.gateway].stalls.compute_overlap(window_);
    const double tolerated_fraction =
        to_seconds(promise::kToleratedStall) / to_seconds(std::max(stall, promise::kToleratedStall));
    return totals.served - (totals.served_in_stall * (1 - tolerated_fraction));
  }

  /// A sender learns of a lower capacity only by exceeding it, so only a steady link is a ceiling.
  [[nodiscard]] double compute_link_ceiling(std::size_t index) const {
    const Interval settled{window_.begin - promise::kPacingSettlingTime, window_.end};
    const bool is_ceiling =
        settled.begin >= get_flow(index).session->plan.start_time && get_link(index).is_steady(settled);
    return is_ceiling ? get_link(index).compute_capacity(window_) : std::numeric_limits<double>::infinity();
  }

  /// A flow's demand is at least what it really sent.
  [[nodiscard]] double compute_demand(std::size_t index, double counted_fraction) const {
    const FlowTotals totals = get_totals(index);
    const double entitlement = is_uplink_limited(index)
                                   ? std::min(totals.offered, get_link(index).compute_capacity(window_))
                                   : totals.served * (1 - promise::kShareTolerance);
    return std::max(totals.sent, entitlement * counted_fraction);
  }

  double compute_window_level(GatewayId gateway, double counted_fraction) {
    const auto sent_bytes = static_cast<double>(run_.gateways[gateway].sum_wire_bytes(window_).count);
    double standby_bytes = sent_bytes;
    double repaid_bytes = 0;
    demands_.clear();
    for (const std::size_t index : model_.get_flows_by_gateway()[gateway]) {
      demands_.push_back({compute_demand(index, counted_fraction), get_flow(index).weight});
      const FlowTotals totals = get_totals(index);
      standby_bytes -= totals.sent;
      if (!is_uplink_limited(index)) repaid_bytes += std::max(totals.sent - totals.served, 0.0);
    }
    const double capacity =
        run_.get_pacing_rate().bytes_per_second * to_seconds(promise::kShareWindow) * counted_fraction;
    // Debt repaid to other flows, above the pacing rate, neither lowers nor raises an uplink-limited flow's share.
    return compute_water_level(demands_, std::clamp(sent_bytes, capacity, capacity + repaid_bytes) - standby_bytes);
  }

  void check_gateway(GatewayId gateway) {
    const std::vector<std::size_t>& flow_indexes = model_.get_flows_by_gateway()[gateway];
    if (std::ranges::none_of(flow_indexes, [&](std::size_t index) { return is_backlogged(index); })) return;
    const double level = compute_window_level(gateway, compute_counted_fraction(gateway));
    for (const std::size_t index : flow_indexes) {
      if (is_backlogged(index)) check_flow(index, level);
    }
    measure_spread(flow_indexes);
  }

  void check_flow(std::size_t index, double level) {
    const FluidFlow& flow = get_flow(index);
    const FlowTotals totals = get_totals(index);
    // Max-min over the window's totals and max-min at each instant differ when the demands change within the window.
    const auto [lower_share, upper_share] = std::minmax({level * flow.weight, compute_counted_service(index)});
    ShareRange share{lower_share, std::min(upper_share, compute_link_ceiling(index))};
    // The queue of a shared link, not the gateway, divides that link. check_shared_link judges the sum.
    const LinkSettings& link = get_link(index).get_settings(window_.begin);
    if (is_link_limited(index) && (link.sessions_per_link > 1 || has_cross_traffic(index))) share.minimum = 0;
    judge_window(index, totals.sent, is_link_limited(index) ? totals.carried : totals.sent, share, [&] {
      return fmt::format("{} on gateway {}, offered {:.2f} Mbps,", run_.describe_session(*flow.session),
                         flow.attachment.gateway, to_mbps(totals.offered));
    });
  }

  [[nodiscard]] bool has_cross_traffic(std::size_t index) const {
    return get_link(index).get_settings(window_.begin).cross_traffic_flows > 0 ||
           get_link(index).get_settings(window_.end).cross_traffic_flows > 0;
  }

  void check_shared_link(std::span<const std::size_t> flow_indexes) {
    const auto limited = std::ranges::find_if(flow_indexes, [&](std::size_t index) { return is_link_limited(index); });
    if (limited == flow_indexes.end()) return;
    if (has_cross_traffic(*limited)) {
      ++result_.exempt_count;
      return;
    }
    double sent = 0;
    double carried = 0;
    ShareRange share{.maximum = compute_link_ceiling(*limited)};
    for (const std::size_t index : flow_indexes) {
      const FlowTotals totals = get_totals(index);
      sent += totals.sent;
      carried += totals.carried;
      share.minimum += compute_counted_service(index);
    }
    judge_window(*limited, sent, carried, share,
                 [&] { return "the shared link of " + run_.describe_session(*get_flow(*limited).session); });
  }

  /// A flow also exceeds its share when the rig delays another backlogged flow of its gateway.
  [[nodiscard]] bool is_explained_by_rig(std::size_t index, bool exceeds_share, Duration excess) const {
    const GatewayId gateway = get_flow(index).attachment.gateway;
    const auto was_delayed = [&](std::size_t flow_index) {
      return rig_.get_flow_path(*get_flow(flow_index).session, gateway)
          .explains_failure({window_.begin - promise::kFrameDeadline, window_.end}, excess);
    };
    const auto is_delayed_competitor = [&](std::size_t other) { return is_backlogged(other) && was_delayed(other); };
    return was_delayed(index) ||
           (exceeds_share && std::ranges::any_of(model_.get_flows_by_gateway()[gateway], is_delayed_competitor));
  }

  /// Once a fall of the capacity has made the link's queue longer than the frame deadline, promise 2 requires a pause.
  /// Returns whether that pause explains the deficit of `sent`, and the link carried the share meanwhile.
  [[nodiscard]] bool is_draining_overshoot(std::size_t index, double sent, double carried, double share) const {
    const LinkOvershoot& overshoot = get_flow(index).overshoot;
    const double floor = share * (1 - promise::kShareTolerance);
    return sent < floor && carried >= floor && sent + overshoot.bytes >= floor &&
           overshoot.time >= window_.begin - promise::kShareWindow && overshoot.time <= window_.end;
  }

  /// The minimum also applies to `carried`, because bytes that overflow a limiting link's queue are no service.
  void judge_window(std::size_t index, double sent, double carried, ShareRange share, const auto& describe_subject) {
    if (is_draining_overshoot(index, sent, carried, share.minimum)) {
      ++result_.exempt_count;
      return;
    }
    const double service = std::min(sent, carried);
    const Deviation surplus{.service = sent, .share = std::min(sent, std::max(share.maximum, share.minimum))};
    const Deviation deficit{.service = service, .share = std::max(service, share.minimum)};
    const Deviation& deviation = surplus.compute_error() > -deficit.compute_error() ? surplus : deficit;
    const double error = deviation.compute_error();
    update_maximum(statistics_.max_error, std::abs(error));
    const Duration excess =
        from_seconds((std::abs(error) - promise::kShareTolerance) * to_seconds(promise::kShareWindow));
    result_.judge_timed_case(
        excess <= 0s, [&] { return is_explained_by_rig(index, error > 0, excess); },
        [&] {
          return fmt::format("{} got {:.2f} Mbps in the second from {:.2f} s, {:+.1f}% from its share of {:.2f} Mbps",
                             describe_subject(), to_mbps(deviation.service), to_seconds(window_.begin), 100 * error,
                             to_mbps(deviation.share));
        });
  }

  void measure_spread(std::span<const std::size_t> flow_indexes) {
    std::vector<double> bytes_per_weight;
    double sum = 0;
    for (const std::size_t index : flow_indexes) {
      if (is_uplink_limited(index)) {
        sum += bytes_per_weight.emplace_back(get_totals(index).sent / get_flow(index).weight);
      }
    }
    if (bytes_per_weight.size() < 2 || sum == 0) return;
    const double mean = sum / static_cast<double>(bytes_per_weight.size());
    for (const double bytes : bytes_per_weight) update_maximum(statistics_.max_spread, std::abs((bytes / mean) - 1));
  }

  static double to_mbps(double window_bytes) {
    return WireRate{window_bytes / to_seconds(promise::kShareWindow)}.to_mbps();
  }

  const RunRecords& run_;
  const RigHealth& rig_;
  ClauseResult& result_;
  FluidModel model_;
  std::vector<std::int64_t> backlogged_step_counts_;  // Consecutive, up to the window's end.
  std::int64_t end_step_ = 0;
  Interval window_;
  std::vector<WeightedDemand> demands_;
  ShareStatistics statistics_;
};

}  // namespace

ShareStatistics check_shares(const RunRecords& run, const RigHealth& rig, ClauseResults& results) {
  return ShareChecker(run, rig, results[Clause::fair_share]).check_windows();
}

}  // namespace vuora
