#include "lab/check/share_check.h"

#include <fmt/format.h>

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
  ShareChecker(const CheckContext& context, ClauseResults& results)
      : run_(context.run),
        rig_(context.rig),
        result_(results[Clause::fair_share]),
        rate_result_(results[Clause::gateway_rate]),
        model_(context),
        backlogged_step_counts_(model_.get_flows().size()) {
    for (GatewayId gateway = 0; gateway < run_.gateways.size(); ++gateway) {
      uplink_falls_.push_back(context.exemptions.gateways.find_intervals(Clause::fair_share, gateway));
    }
  }

  ShareStatistics check_windows() {
    for (std::int64_t step = 1; step < kStepsPerDeadline; ++step) model_.run_step();
    for (std::int64_t step = 0; step * kFluidStep < run_.scenario.duration; ++step) {
      model_.run_step();
      update_backlogs(step);
      end_step_ = step + 1;
      window_ = {(end_step_ * kFluidStep) - promise::kShareWindow, end_step_ * kFluidStep};
      for (const GatewayId gateway : run_.judged_gateways) check_gateway(gateway);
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
    for (const GatewayId gateway : run_.judged_gateways) {
      for (const auto& [account_index, flow_indexes] : model_.get_flows_by_account(gateway)) {
        std::int64_t& step_count = account_step_counts_[{gateway, account_index}];
        step_count = is_account_backlogged(flow_indexes, step) ? step_count + 1 : 0;
      }
    }
  }

  /// The same for an account's flows together, without those that their links limit.
  [[nodiscard]] bool is_account_backlogged(std::span<const std::size_t> flow_indexes, std::int64_t step) const {
    bool has_queue = false;
    double excess_bytes = 0;
    for (const std::size_t index : flow_indexes) {
      const FlowTotals current = model_.get_totals(index, step, step + 1);
      if (current.link_limited_step_count > 0) continue;
      const FlowTotals ahead = model_.get_totals(index, step, step + kStepsPerDeadline);
      has_queue |= current.queued_step_count > 0;
      excess_bytes += ahead.offered - ahead.served;
    }
    return has_queue && excess_bytes > 0;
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

  /// Returns when the frames that leave in the window were captured.
  [[nodiscard]] Interval get_causal_window() const { return {window_.begin - promise::kFrameDeadline, window_.end}; }

  /// Returns the part of the window that remains after stall time beyond 40 ms is taken out.
  double compute_counted_fraction(GatewayId gateway) {
    const Duration stall = run_.gateways[gateway].stalls.compute_overlap(window_);
    const Duration excluded = std::max(stall - promise::kToleratedStall, Duration{});
    statistics_.max_excluded_stall = std::max(statistics_.max_excluded_stall, excluded);
    return 1 - (to_seconds(excluded) / to_seconds(promise::kShareWindow));
  }

  /// Returns what the ideal server owed and served to a flow, less that of the stall time beyond 40 ms.
  [[nodiscard]] ShareRange compute_counted_service(std::size_t index) const {
    const FlowTotals totals = get_totals(index);
    if (totals.served_in_stall == 0) return {totals.owed, totals.served};
    const Duration stall = run_.gateways[get_flow(index).attachment.gateway].stalls.compute_overlap(window_);
    const double excluded_fraction =
        1 - (to_seconds(promise::kToleratedStall) / to_seconds(std::max(stall, promise::kToleratedStall)));
    return {totals.owed - (totals.owed_in_stall * excluded_fraction),
            totals.served - (totals.served_in_stall * excluded_fraction)};
  }

  /// A sender learns of a lower capacity only by exceeding it, so only a steady link is a ceiling.
  [[nodiscard]] double compute_link_ceiling(std::size_t index) const {
    const Interval settled{window_.begin - promise::kPacingSettlingTime, window_.end};
    const bool is_ceiling =
        settled.begin >= get_flow(index).session->plan.start_time && get_link(index).is_steady(settled);
    if (!is_ceiling) return std::numeric_limits<double>::infinity();
    return get_link(index).compute_capacity(window_) +
           static_cast<double>(get_link(index).get_bucket_size(window_.begin).count);
  }

  /// A flow's demand is at least what it really sent. It is no more while the flow is left out for a late rig.
  [[nodiscard]] double compute_demand(std::size_t index, double counted_fraction) const {
    const FlowTotals totals = get_totals(index);
    if (rig_.get_late_periods(*get_flow(index).session).intersects(get_causal_window())) return totals.sent;
    const double entitlement = is_uplink_limited(index)
                                   ? std::min(totals.offered, get_link(index).compute_capacity(window_))
                                   : totals.owed * (1 - promise::kShareTolerance);
    return std::max(totals.sent, entitlement * counted_fraction);
  }

  ShareLevels compute_window_levels(GatewayId gateway, double counted_fraction) {
    const auto sent_bytes = static_cast<double>(run_.gateways[gateway].sum_wire_bytes(window_).count);
    double standby_bytes = sent_bytes;
    double repaid_bytes = 0;
    demands_.clear();
    for (const std::size_t index : model_.get_flows_by_gateway()[gateway]) {
      demands_.push_back(
          {compute_demand(index, counted_fraction), get_flow(index).weight, get_flow(index).account_index});
      const FlowTotals totals = get_totals(index);
      standby_bytes -= totals.sent;
      if (!is_uplink_limited(index)) repaid_bytes += std::max(totals.sent - totals.served, 0.0);
    }
    const double seconds = to_seconds(promise::kShareWindow) * counted_fraction;
    // Where the scenario limits a gateway, the shares are of what it does carry. check_gateway_rate judges that total.
    const bool is_limited = run_.scenario.cluster.gateway_core_count ||
                            run_.get_usable_rate(gateway, window_.begin) < run_.get_pacing_rate();
    if (model_.get_unknown_rate_periods(gateway).intersects(window_) || (is_limited && has_uplink_backlog(gateway))) {
      return {demands_, run_.scenario.accounts, sent_bytes - standby_bytes, seconds};
    }
    const double capacity =
        run_.get_pacing_rate().bytes_per_second * to_seconds(promise::kShareWindow) * counted_fraction;
    // Debt repaid to other flows, above the pacing rate, neither lowers nor raises an uplink-limited flow's share.
    return {demands_, run_.scenario.accounts, std::clamp(sent_bytes, capacity, capacity + repaid_bytes) - standby_bytes,
            seconds};
  }

  [[nodiscard]] double get_window_cap(std::size_t account_index) const {
    return compute_account_cap(run_.scenario.accounts[account_index], to_seconds(promise::kShareWindow));
  }

  /// A backlog behind an account's `max_mbps` does not count.
  [[nodiscard]] bool has_uplink_backlog(GatewayId gateway) const {
    constexpr double kCappedFraction = 0.999;
    for (const auto& [account_index, flow_indexes] : model_.get_flows_by_account(gateway)) {
      double served = 0;
      for (const std::size_t index : flow_indexes) served += get_totals(index).served;
      if (served < get_window_cap(account_index) * kCappedFraction &&
          std::ranges::any_of(flow_indexes, [&](std::size_t index) { return is_uplink_limited(index); })) {
        return true;
      }
    }
    return std::ranges::any_of(model_.get_flows_by_gateway()[gateway], [&](std::size_t index) {
      return !get_flow(index).account_index && is_uplink_limited(index);
    });
  }

  [[nodiscard]] WireRate sum_demands(GatewayId gateway) const {
    double bytes = 0;
    std::map<std::size_t, double> account_bytes;
    for (const std::size_t index : model_.get_flows_by_gateway()[gateway]) {
      const std::optional<std::size_t> account_index = get_flow(index).account_index;
      (account_index ? account_bytes[*account_index] : bytes) +=
          std::max(compute_demand(index, 1), is_link_limited(index) ? 0 : get_totals(index).owed);
    }
    for (const auto& [account_index, demand] : account_bytes) bytes += std::min(demand, get_window_cap(account_index));
    return {bytes / to_seconds(promise::kShareWindow)};
  }

  /// Returns the part of the flows' shares that falls in the time for which their own rig was late.
  [[nodiscard]] WireRate sum_left_out_shares(GatewayId gateway) const {
    double bytes = 0;
    for (const std::size_t index : model_.get_flows_by_gateway()[gateway]) {
      const Duration late_time = rig_.get_late_periods(*get_flow(index).session).compute_overlap(get_causal_window());
      bytes += get_totals(index).owed * std::min(to_seconds(late_time) / to_seconds(promise::kShareWindow), 1.0);
    }
    return {bytes / to_seconds(promise::kShareWindow)};
  }

  /// Returns the mean pacing rate that the gateway recorded in the window, if its traffic was near that rate. Encoders
  /// that obey a lowered rate have no backlog, so this is the only evidence of their shortfall.
  [[nodiscard]] std::optional<WireRate> find_limiting_rate(GatewayId gateway, WireRate sent_rate) const {
    const std::optional<WireRate> rate = run_.gateways[gateway].compute_mean_pacing_rate(window_);
    return rate && sent_rate >= *rate * kMinSaturatedLoad ? rate : std::nullopt;
  }

  /// Judges that a saturated gateway carries what its uplink can.
  void check_gateway_rate(GatewayId gateway) {
    const GatewayRecords& records = run_.gateways[gateway];
    if (window_.begin < 0s || records.is_faulty(window_)) return;
    const WireRate sent_rate = records.sum_wire_bytes(window_) / promise::kShareWindow;
    const std::optional<WireRate> rate = has_uplink_backlog(gateway) ? sent_rate / compute_counted_fraction(gateway)
                                                                     : find_limiting_rate(gateway, sent_rate);
    if (!rate) return;
    const WireRate usable_rate = run_.get_usable_rate(gateway, window_.begin);
    update_maximum(statistics_.max_shortfall, 1 - (std::min(*rate, usable_rate) / run_.get_pacing_rate()));
    if (model_.get_unknown_rate_periods(gateway).intersects(window_)) {
      ++rate_result_.exempt_count;
      return;
    }
    // Where other flows leave part of their ideal service, the backlogged ones may have had all that they offered.
    const WireRate expected_rate =
        has_uplink_backlog(gateway) ? std::min(usable_rate, sum_demands(gateway)) : usable_rate;
    const WireRate floor = expected_rate * (1 - promise::kShareTolerance);
    rate_result_.judge_timed_case(
        *rate >= floor,
        [&] { return rig_.is_relay_disturbed(gateway, window_) || *rate + sum_left_out_shares(gateway) >= floor; },
        [&] {
          return fmt::format(
              "gateway {} was saturated at {:.2f} Mbps in the second from {:.2f} s, but can use {:.2f} Mbps", gateway,
              rate->to_mbps(), to_seconds(window_.begin), expected_rate.to_mbps());
        });
  }

  void check_gateway(GatewayId gateway) {
    check_gateway_rate(gateway);
    const std::vector<std::size_t>& flow_indexes = model_.get_flows_by_gateway()[gateway];
    const FluidModel::FlowsByAccount& accounts = model_.get_flows_by_account(gateway);
    if (accounts.empty() && std::ranges::none_of(flow_indexes, [&](std::size_t index) { return is_backlogged(index); }))
      return;
    const ShareLevels levels = compute_window_levels(gateway, compute_counted_fraction(gateway));
    for (const std::size_t index : flow_indexes) {
      if (is_backlogged(index)) check_flow(index, levels.get_level(get_flow(index).account_index));
    }
    measure_spread(flow_indexes, std::nullopt);
    for (const auto& [account_index, account_flow_indexes] : accounts) {
      check_account(gateway, account_index, account_flow_indexes, levels.get_account_share(account_index));
      measure_spread(account_flow_indexes, account_index);
    }
  }

  /// Judges an account's total against its share while it is backlogged, and otherwise only against its `max_mbps`.
  void check_account(GatewayId gateway, std::size_t account_index, std::span<const std::size_t> flow_indexes,
                     double window_share) {
    double sent = 0;
    ShareRange service;
    std::size_t subject_index = flow_indexes.front();
    for (const std::size_t index : flow_indexes) {
      const FlowTotals totals = get_totals(index);
      const ShareRange counted = compute_counted_service(index);
      sent += totals.sent;
      // What a link leaves unused is for check_flow and check_shared_link to judge.
      service.minimum += totals.link_limited_step_count > 0 ? std::min(counted.minimum, totals.sent) : counted.minimum;
      service.maximum += counted.maximum;
      if (rig_.get_late_periods(*get_flow(index).session).intersects(get_causal_window())) subject_index = index;
    }
    ShareRange share{.maximum = get_window_cap(account_index)};
    if (account_step_counts_.at({gateway, account_index}) >= kStepsPerWindow) {
      share = {std::min(window_share, service.minimum), std::max(window_share, service.maximum)};
    } else if (sent == 0 || std::isinf(share.maximum)) {
      return;
    }
    judge_window(subject_index, sent, sent, share, [&] {
      return fmt::format("account {:?} on gateway {}", run_.scenario.accounts[account_index].name, gateway);
    });
  }

  void check_flow(std::size_t index, double level) {
    const FluidFlow& flow = get_flow(index);
    const FlowTotals totals = get_totals(index);
    // Max-min over the window's totals and max-min at each instant differ when the demands change within the window.
    const ShareRange service = compute_counted_service(index);
    const double window_share = level * flow.weight;
    ShareRange share{std::min(window_share, service.minimum),
                     std::min(std::max(window_share, service.maximum), compute_link_ceiling(index))};
    // The queue of a shared link, not the gateway, divides that link. check_shared_link judges the sum.
    const bool is_shared = run_.count_link_sessions(*flow.session, window_.end) > 1;
    if (is_link_limited(index) && (is_shared || flow.cross_traffic_periods.intersects(window_))) {
      share.minimum = 0;
    }
    judge_window(index, totals.sent, is_link_limited(index) ? totals.carried : totals.sent, share, [&] {
      return fmt::format("{} on gateway {}, offered {:.2f} Mbps and limited by {},",
                         run_.describe_session(*flow.session), flow.attachment.gateway, to_mbps(totals.offered),
                         is_link_limited(index) ? "its link" : "the uplink");
    });
  }

  void check_shared_link(std::span<const std::size_t> flow_indexes) {
    const auto limited = std::ranges::find_if(flow_indexes, [&](std::size_t index) { return is_link_limited(index); });
    if (limited == flow_indexes.end()) return;
    if (get_flow(*limited).cross_traffic_periods.intersects(window_)) {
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
      share.minimum += compute_counted_service(index).minimum;
    }
    judge_window(*limited, sent, carried, share,
                 [&] { return "the shared link of " + run_.describe_session(*get_flow(*limited).session); });
  }

  /// The minimum also applies to `carried`, because bytes that overflow a limiting link's queue are no service.
  /// While the gateway must let that queue drain, a deficit of `sent` alone is exempt, up to the unavoidable overshoot.
  void judge_window(std::size_t index, double sent, double carried, ShareRange share, const auto& describe_subject) {
    const FluidFlow& flow = get_flow(index);
    if (uplink_falls_[flow.attachment.gateway].intersects(window_)) {
      ++result_.exempt_count;
      return;
    }
    const double floor = share.minimum * (1 - promise::kShareTolerance);
    const bool is_draining_overshoot = sent + flow.overshoot.bytes >= floor &&
                                       flow.overshoot.time >= window_.begin - promise::kShareWindow &&
                                       flow.overshoot.time <= window_.end;
    if (sent < floor && carried >= floor && is_draining_overshoot && flow.queue_drains.intersects(window_)) {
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
        excess <= 0s, [&] { return rig_.explains_failure(*flow.session, get_causal_window(), excess); },
        [&] {
          return fmt::format("{} got {:.2f} Mbps in the second from {:.2f} s, {:+.1f}% from its share of {:.2f} Mbps",
                             describe_subject(), to_mbps(deviation.service), to_seconds(window_.begin), 100 * error,
                             to_mbps(deviation.share));
        });
  }

  /// Compares the flows of `flow_indexes` that have `account_index`.
  void measure_spread(std::span<const std::size_t> flow_indexes, std::optional<std::size_t> account_index) {
    std::vector<double> bytes_per_weight;
    double sum = 0;
    for (const std::size_t index : flow_indexes) {
      if (is_uplink_limited(index) && get_flow(index).account_index == account_index) {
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
  ClauseResult& rate_result_;
  std::vector<IntervalSet> uplink_falls_;  // By gateway.
  FluidModel model_;
  std::vector<std::int64_t> backlogged_step_counts_;  // Consecutive, up to the window's end.
  std::map<std::pair<GatewayId, std::size_t>, std::int64_t> account_step_counts_;  // The same for each account.
  std::int64_t end_step_ = 0;
  Interval window_;
  std::vector<WeightedDemand> demands_;
  ShareStatistics statistics_;
};

}  // namespace

ShareStatistics check_shares(const CheckContext& context, ClauseResults& results) {
  return ShareChecker(context, results).check_windows();
}

}  // namespace vuora
