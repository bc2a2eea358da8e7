#include "lab/check/burst_checks.h"

#include <fmt/core.h>

#include <queue>
#include <span>
#include <utility>

#include "lab/check/pacing_periods.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// A leaky bucket. Its level is the maximum, over every interval that ends now, of bytes sent minus rate x length.
class BurstMeter {
 public:
  /// Returns the level after the arrival, less `allowance` bytes, as time at `rate`.
  Duration add_arrival(Duration time, double bytes, WireRate rate, double allowance) {
    level_ = std::max(0.0, level_ - (std::max(rate, rate_).bytes_per_second * to_seconds(time - time_)));
    // An interval that began at a higher rate keeps the 5 ms of that rate.
    if (rate < rate_) {
      level_ = std::max(0.0, level_ - ((rate_ - rate).bytes_per_second * to_seconds(promise::kMaxBurst)));
    }
    level_ += bytes;
    time_ = time;
    rate_ = rate;
    return from_seconds((level_ - allowance) / rate.bytes_per_second);
  }

 private:
  double level_ = 0;
  Duration time_{};
  WireRate rate_;
};

/// Meters all traffic, and that over UDP alone. A tunnelled datagram has the time at which its client read it.
class WireMeter {
 public:
  struct Level {
    Duration burst{};
    Duration udp_burst{};

    [[nodiscard]] bool is_caused_by_tunnel() const { return udp_burst <= promise::kMaxBurst; }
  };

  /// `tunnel_uses` is sorted by time. Only the rows of `gateway` count.
  WireMeter(std::span<const TunnelUseRow> tunnel_uses, GatewayId gateway)
      : tunnel_uses_(tunnel_uses), gateway_(gateway) {}

  Level add_arrival(Duration time, double bytes, WireRate rate, double allowance) {
    return {all_meter_.add_arrival(time, bytes, rate, allowance),
            udp_meter_.add_arrival(time, bytes - take_tunnelled_bytes(time, bytes), rate, allowance)};
  }
  void reset_levels() { all_meter_ = udp_meter_ = {}; }

 private:
  double take_tunnelled_bytes(Duration time, double max_bytes) {
    if (std::exchange(time_, time) != time) tunnelled_bytes_ = 0;
    for (; !tunnel_uses_.empty() && tunnel_uses_.front().time <= time; tunnel_uses_ = tunnel_uses_.subspan(1)) {
      const TunnelUseRow& row = tunnel_uses_.front();
      if (row.time == time && row.gateway == gateway_) tunnelled_bytes_ += row.read_wire_bytes;
    }
    const double bytes = std::min(tunnelled_bytes_, max_bytes);
    tunnelled_bytes_ -= bytes;
    return bytes;
  }

  std::span<const TunnelUseRow> tunnel_uses_;  // Those after `time_`.
  GatewayId gateway_;
  Duration time_{};
  double tunnelled_bytes_ = 0;  // Read at `time_`, and not yet matched with an arrival.
  BurstMeter all_meter_;
  BurstMeter udp_meter_;
};

/// TCP merges the timestamps of the tunnelled datagrams that an overloaded relay has not read.
bool may_have_wrong_timestamp(const RigHealth& rig, const SessionRecords& session, const WireRow& row) {
  return rig.is_count_disturbed(session, row.gateway, {row.time, row.time});
}

/// Judges the flow's pacing by what the relay saw, whatever rate the gateway recorded.
void check_pacing_rate(const CheckContext& context, const SessionRecords& session, GatewayId gateway,
                       ClauseResult& result) {
  const IntervalSet exempt_periods = context.get_exemptions(session).find_intervals(Clause::pacing_rate);
  const LinkHistory& link = context.run.get_group(session).link;
  WireMeter meter(session.tunnel_uses, gateway);
  for (const WireRow& row : session.wire) {
    if (row.gateway != gateway) continue;
    if (exempt_periods.contains(row.time)) {
      ++result.exempt_count;
      meter.reset_levels();
      continue;
    }
    const WireRate capacity = link.get_settings(row.time).capacity;
    const WireMeter::Level level =
        meter.add_arrival(row.time, row.wire_bytes, capacity * promise::kMaxPacingGain, promise::kMaxDatagramWireBytes);
    const Duration burst = level.burst;
    result.judge_wire_case(
        burst <= promise::kMaxBurst, [&] { return level.is_caused_by_tunnel(); },
        [&] { return may_have_wrong_timestamp(context.rig, session, row); },
        [&] {
          return fmt::format(
              "{} got a burst of {:.2f} ms at {:g} times its link's {:g} Mbps from gateway {}, ending at {:.6f} s",
              context.run.describe_session(session), to_milliseconds(burst), promise::kMaxPacingGain,
              capacity.to_mbps(), gateway, to_seconds(row.time));
        });
  }
}

Duration check_flow_bursts(const CheckContext& context, const SessionRecords& session, GatewayId gateway,
                           ClauseResult& result) {
  const RunRecords& run = context.run;
  const IntervalSet exempt_periods = context.get_exemptions(session).find_intervals(Clause::flow_burst, gateway);
  std::vector<PacingPeriod> periods = collect_pacing_periods(run, session, gateway);
  std::ranges::sort(periods, {}, [](const PacingPeriod& period) { return period.interval.begin; });
  auto next_period = periods.begin();
  std::priority_queue<PacingPeriod> started_periods;
  WireMeter meter(session.tunnel_uses, gateway);
  Duration max_burst{};
  for (const WireRow& row : session.wire) {
    if (row.gateway != gateway) continue;
    // Removing ended periods before adding new ones keeps the heap small while the rate is constant.
    while (!started_periods.empty() && started_periods.top().interval.end < row.time) started_periods.pop();
    for (; next_period != periods.end() && next_period->interval.begin <= row.time; ++next_period) {
      if (next_period->interval.end >= row.time) started_periods.push(*next_period);
    }
    if (exempt_periods.contains(row.time)) {  // These are the times outside every period.
      ++result.exempt_count;
      continue;
    }
    const WireRate rate = std::max(started_periods.top().rate, WireRate{1});
    const WireMeter::Level level = meter.add_arrival(row.time, row.wire_bytes, rate, promise::kMaxDatagramWireBytes);
    const Duration burst = level.burst;
    max_burst = std::max(max_burst, burst);
    result.judge_wire_case(
        burst <= promise::kMaxBurst, [&] { return level.is_caused_by_tunnel(); },
        [&] { return may_have_wrong_timestamp(context.rig, session, row); },
        [&] {
          return fmt::format("{} got a burst of {:.2f} ms at its pacing rate of {:.2f} Mbps, ending at {:.6f} s",
                             run.describe_session(session), to_milliseconds(burst), rate.to_mbps(),
                             to_seconds(row.time));
        });
  }
  return max_burst;
}

Duration check_uplink_bursts(const RunRecords& run, const RigHealth& rig, GatewayId gateway, ClauseResult& result) {
  WireMeter meter(run.gateways[gateway].tunnel_uses, gateway);
  Duration max_burst{};
  std::int64_t previous_bytes = 0;
  for (const WireSample& sample : run.gateways[gateway].wire) {
    const auto bytes = static_cast<double>(sample.cumulative_bytes - previous_bytes);
    previous_bytes = sample.cumulative_bytes;
    const WireMeter::Level level = meter.add_arrival(sample.time, bytes, run.get_uplink_rate(), 0);
    const Duration burst = level.burst;
    max_burst = std::max(max_burst, burst);
    result.judge_wire_case(
        burst <= promise::kMaxBurst, [&] { return level.is_caused_by_tunnel(); },
        [&] { return rig.is_relay_disturbed(gateway, {sample.time, sample.time}); },
        [&] {
          return fmt::format("gateway {} sent a burst of {:.2f} ms of its uplink, ending at {:.6f} s", gateway,
                             to_milliseconds(burst), to_seconds(sample.time));
        });
  }
  return max_burst;
}

}  // namespace

Duration check_session_bursts(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  Duration max_burst{};
  for (const GatewayId gateway : session.wire_gateways) {
    check_pacing_rate(context, session, gateway, results[Clause::pacing_rate]);
    max_burst = std::max(max_burst, check_flow_bursts(context, session, gateway, results[Clause::flow_burst]));
  }
  return max_burst;
}

Duration check_gateway_bursts(const CheckContext& context, ClauseResults& results) {
  Duration max_burst{};
  for (const GatewayId gateway : context.run.judged_gateways) {
    max_burst =
        std::max(max_burst, check_uplink_bursts(context.run, context.rig, gateway, results[Clause::gateway_burst]));
  }
  return max_burst;
}

}  // namespace vuora
