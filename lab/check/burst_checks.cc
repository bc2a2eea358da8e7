#include "lab/check/burst_checks.h"

#include <fmt/core.h>

#include <queue>
#include <set>

#include "core/transport/frame_transfer.h"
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

/// A period, and an upper bound on a flow's pacing rate in it.
struct PacingPeriod {
  Interval interval;
  WireRate rate;
  bool is_pause = false;  // It repeats the rate of the previous period.

  bool operator<(const PacingPeriod& other) const { return rate < other.rate; }
};

bool has_attachment_end(const SessionRecords& session, Interval interval) {
  const auto get_end = [](const Attachment& attachment) { return attachment.interval.end; };
  const auto next = std::ranges::lower_bound(session.attachments, interval.begin, {}, get_end);
  return next != session.attachments.end() && interval.contains(get_end(*next));
}

/// A frame's `pacing_mbps` applies from the previous frame's last send to its own. In a longer pause than
/// kPacingRateWindow, the previous frame's applies first.
std::vector<PacingPeriod> collect_pacing_periods(const RunRecords& run, const SessionRecords& session,
                                                 GatewayId gateway) {
  std::vector<PacingPeriod> periods;
  std::int64_t previous_index = 0;
  for (const SendRow& send : session.sends) {
    if (send.gateway != gateway || send.last_send_time == kNoTime) continue;
    const Duration previous_end = periods.empty() ? send.enqueue_time : periods.back().interval.end;
    Interval interval{std::min(previous_end, send.first_send_time), send.last_send_time};
    const auto extend_previous_rate = [&](Duration end) {
      periods.push_back({.interval = {previous_end, end}, .rate = periods.back().rate, .is_pause = true});
    };
    const bool is_new_connection =
        has_fault(run.gateways[gateway].faults, {Action::kill_gateway, Action::partition}, interval) ||
        has_fault(run.get_group(session).faults, {Action::restart_clients, Action::restart_desktops}, interval) ||
        has_attachment_end(session, interval);
    if (is_new_connection) {
      interval.begin = send.first_send_time;
    } else if (!periods.empty() && session.find_sends(previous_index + 1).empty()) {
      // A frame that reached no gateway separates two connections, so the gap can hold the probes of both.
      extend_previous_rate(send.first_send_time);
    } else if (!periods.empty() && interval.begin < send.first_send_time - kPacingRateWindow) {
      interval.begin = send.first_send_time - kPacingRateWindow;
      extend_previous_rate(interval.begin);
    }
    previous_index = send.frame_index;
    periods.push_back({interval, WireRate::from_mbps(send.pacing_mbps)});
  }
  return periods;
}

void check_pacing_rate(const RunRecords& run, const RigHealth& rig, const SessionRecords& session, GatewayId gateway,
                       const PacingPeriod& period, ClauseResult& result) {
  const GroupRecords& group = run.get_group(session);
  const Interval settled{period.interval.begin - promise::kPacingSettlingTime, period.interval.end};
  // Each end keeps the capacity estimate, so only a restart of both leaves the link as unknown as at the start.
  const bool has_new_ends = has_fault(group.faults, {Action::restart_clients}, settled) &&
                            has_fault(group.faults, {Action::restart_desktops}, settled);
  if (settled.begin < session.plan.start_time || !group.link.is_steady(settled) || has_new_ends) {
    ++result.exempt_count;
    return;
  }
  const WireRate capacity = group.link.get_settings(settled.begin).capacity;
  // The table holds the rate in single precision.
  const bool is_satisfied =
      static_cast<float>(period.rate.to_mbps()) <= static_cast<float>(capacity.to_mbps() * promise::kMaxPacingGain);
  result.judge_timed_case(
      is_satisfied,
      [&] {
        return rig.get_flow_path(session, gateway)
            .explains_failure({settled.end - promise::kShareWindow, settled.end}, 0s);
      },
      [&] {
        return fmt::format("{} was paced at {:.2f} Mbps at {:.3f} s, {:.3f} times its link's {:g} Mbps",
                           run.describe_session(session), period.rate.to_mbps(), to_seconds(settled.end),
                           period.rate / capacity, capacity.to_mbps());
      });
}

/// TCP merges the timestamps of the tunnelled datagrams that an overloaded relay has not read.
bool may_have_wrong_timestamp(const RigHealth& rig, GatewayId gateway, Duration arrival_time) {
  const RigPath path = rig.get_gateway_path(gateway);
  return path.is_overloaded() && path.explains_failure({arrival_time, arrival_time}, 0s);
}

Duration check_flow_bursts(const RunRecords& run, const RigHealth& rig, const SessionRecords& session,
                           GatewayId gateway, std::vector<PacingPeriod> periods, ClauseResult& result) {
  std::ranges::sort(periods, {}, [](const PacingPeriod& period) { return period.interval.begin; });
  auto next_period = periods.begin();
  std::priority_queue<PacingPeriod> started_periods;
  BurstMeter meter;
  Duration max_burst{};
  for (const WireRow& row : session.wire) {
    if (row.gateway != gateway) continue;
    // Removing ended periods before adding new ones keeps the heap small while the rate is constant.
    while (!started_periods.empty() && started_periods.top().interval.end < row.time) started_periods.pop();
    for (; next_period != periods.end() && next_period->interval.begin <= row.time; ++next_period) {
      if (next_period->interval.end >= row.time) started_periods.push(*next_period);
    }
    if (started_periods.empty()) {  // A standby, or a connection before its first frame or after its last.
      ++result.exempt_count;
      continue;
    }
    const WireRate rate = std::max(started_periods.top().rate, WireRate{1});
    const Duration burst = meter.add_arrival(row.time, row.wire_bytes, rate, promise::kMaxDatagramWireBytes);
    max_burst = std::max(max_burst, burst);
    result.judge_timed_case(
        burst <= promise::kMaxBurst, [&] { return may_have_wrong_timestamp(rig, gateway, row.time); },
        [&] {
          return fmt::format("{} got a burst of {:.2f} ms at its pacing rate of {:.2f} Mbps, ending at {:.6f} s",
                             run.describe_session(session), to_milliseconds(burst), rate.to_mbps(),
                             to_seconds(row.time));
        });
  }
  return max_burst;
}

Duration check_gateway_bursts(const RunRecords& run, const RigHealth& rig, GatewayId gateway, ClauseResult& result) {
  BurstMeter meter;
  Duration max_burst{};
  std::int64_t previous_bytes = 0;
  for (const WireSample& sample : run.gateways[gateway].wire) {
    const auto bytes = static_cast<double>(sample.cumulative_bytes - previous_bytes);
    previous_bytes = sample.cumulative_bytes;
    const Duration burst = meter.add_arrival(sample.time, bytes, run.get_uplink_rate(), 0);
    max_burst = std::max(max_burst, burst);
    result.judge_timed_case(
        burst <= promise::kMaxBurst, [&] { return may_have_wrong_timestamp(rig, gateway, sample.time); },
        [&] {
          return fmt::format("gateway {} sent a burst of {:.2f} ms of its uplink, ending at {:.6f} s", gateway,
                             to_milliseconds(burst), to_seconds(sample.time));
        });
  }
  return max_burst;
}

}  // namespace

BurstStatistics check_bursts(const RunRecords& run, const RigHealth& rig, ClauseResults& results) {
  BurstStatistics statistics;
  for (const SessionRecords& session : run.sessions) {
    std::set<GatewayId> gateways;
    for (const Attachment& attachment : session.attachments) gateways.insert(attachment.gateway);
    for (const GatewayId gateway : gateways) {
      std::vector<PacingPeriod> periods = collect_pacing_periods(run, session, gateway);
      for (const PacingPeriod& period : periods) {
        if (!period.is_pause) check_pacing_rate(run, rig, session, gateway, period, results[Clause::pacing_rate]);
      }
      const Duration burst =
          check_flow_bursts(run, rig, session, gateway, std::move(periods), results[Clause::flow_burst]);
      statistics.max_flow_burst = std::max(statistics.max_flow_burst, burst);
    }
  }
  for (GatewayId gateway = 0; gateway < run.gateways.size(); ++gateway) {
    const Duration burst = check_gateway_bursts(run, rig, gateway, results[Clause::gateway_burst]);
    statistics.max_gateway_burst = std::max(statistics.max_gateway_burst, burst);
  }
  return statistics;
}

}  // namespace vuora
