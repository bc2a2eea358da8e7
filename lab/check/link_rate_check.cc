#include "lab/check/link_rate_check.h"

#include <fmt/core.h>

#include <numeric>

#include "lab/check/fluid_model.h"

namespace vuora {
namespace {

/// Returns the wire bytes that `sessions` were sent before the start of each step.
std::vector<double> accumulate_link_bytes(std::span<const SessionRecords> sessions, Duration duration) {
  const std::int64_t step_count = duration / kFluidStep;
  std::vector<double> bytes(step_count + 1);
  for (const SessionRecords& session : sessions) {
    for (const WireRow& row : select_rows(session.wire, {0s, step_count * kFluidStep}, &WireRow::time)) {
      bytes[(row.time / kFluidStep) + 1] += row.wire_bytes;
    }
  }
  std::partial_sum(bytes.begin(), bytes.end(), bytes.begin());
  return bytes;
}

/// Returns the bytes that the link sustains in a second. A trace sustains at least its mean of the preceding 3 s.
double compute_sustained_bytes(const LinkHistory& link, Interval window) {
  const LinkSettings& settings = link.get_settings(window.begin);
  if (!settings.capacity_trace) {
    return std::min(settings.capacity, settings.policer_rate.value_or(settings.capacity)).bytes_per_second;
  }
  const Interval recent{std::max(window.begin - promise::kPacingSettlingTime, Duration{}), window.begin + kFluidStep};
  return std::max(link.compute_capacity(window), link.compute_capacity(recent) / to_seconds(recent.get_length()));
}

void check_link_rate(const CheckContext& context, std::span<const SessionRecords> sessions, ClauseResult& result) {
  const SessionRecords& session = sessions.front();
  const LinkHistory& link = context.run.get_group(session).link;
  const IntervalSet outages = context.get_exemptions(session).find_intervals(Clause::link_rate);
  const std::vector<double> cumulative_bytes = accumulate_link_bytes(sessions, context.run.scenario.duration);
  Duration excess_time{};  // Covered by the windows over the sustained rate, since the last set_link.
  Duration excess_end{};
  for (std::int64_t step = 0; step + kStepsPerWindow < std::ssize(cumulative_bytes); ++step) {
    const Interval window{step * kFluidStep, (step * kFluidStep) + promise::kShareWindow};
    if (window.end > link.get_phase_interval(window.begin).end) {
      excess_time = {};
      continue;
    }
    const double sent = cumulative_bytes[step + kStepsPerWindow] - cumulative_bytes[step];
    const double sustained = compute_sustained_bytes(link, window);
    if (excess_time < promise::kPacingSettlingTime) {
      if (sent <= sustained) continue;
      excess_time += window.end - std::max(window.begin, excess_end);
      excess_end = window.end;
    }
    if (window.begin < excess_end) continue;
    if (outages.compute_overlap(window) > 0s) {
      ++result.exempt_count;
      continue;
    }
    const auto bucket_size = static_cast<double>(link.get_bucket_size(window.begin).count);
    result.judge_timed_case(
        sent <= (promise::kMaxPacingGain * sustained) + bucket_size,
        [&] { return context.rig.is_disturbed(session, window); },
        [&] {
          return fmt::format(
              "the link of {} was sent {:.2f} Mbps in the second from {:.2f} s, {:.2f} times its sustained rate",
              context.run.describe_session(session), WireRate{sent}.to_mbps(), to_seconds(window.begin),
              sent / sustained);
        });
  }
}

}  // namespace

void check_link_rates(const CheckContext& context, ClauseResults& results) {
  for (std::size_t index = 0; index < context.run.sessions.size();) {
    const std::span<const SessionRecords> sessions = context.run.find_link_sessions(context.run.sessions[index]);
    if (sessions.front().is_judged()) check_link_rate(context, sessions, results[Clause::link_rate]);
    index += sessions.size();
  }
}

}  // namespace vuora
