#include "core/session/gateway/echo_responder.h"

#include <utility>

namespace vuora {
namespace {

/// Probes end this long after the last request for them. It exceeds every ComparisonPlan::request_interval.
constexpr Duration kProbeRequestLifetime = 300ms;
/// A running client sends its primary a request more often than this, also during an outage.
constexpr Duration kMaxPrimaryRequestInterval = 500ms;

}  // namespace

void EchoResponder::handle_status(const ClientStatus& status, Timestamp arrival_time, Timestamp now) {
  ++received_status_count_;
  if (!status.echo_request) return;
  const EchoRequest& request = *status.echo_request;
  ++echo_.requests.received_count;
  if (request.request_count <= echo_.requests.sent_count) return;
  const std::uint32_t request_count = request.request_count - echo_.requests.sent_count;
  if ((status.client_time - echo_.echoed_client_time) / request_count > kMaxPrimaryRequestInterval)
    pause_end_time_ = arrival_time;
  echo_.requests.sent_count = request.request_count;
  echo_.echoed_client_time = status.client_time;
  echo_.receive_time = arrival_time;
  statuses_ = {request.status_count, received_status_count_};
  round_trip_ = request.round_trip;
  probe_interval_ = request.probe_interval;
  comparison_ = request.comparison.value_or(comparison_);
  schedule_echo(std::max(now, last_echo_time_ + kMinEchoInterval));
}

void EchoResponder::set_comparison_plan(const std::optional<ComparisonPlan>& plan, Timestamp now) {
  if (plan && !echo_.comparison_plan) schedule_echo(now);
  echo_.comparison_plan = plan;
}

ClientEcho EchoResponder::create_echo(Timestamp now) {
  last_echo_time_ = now;
  echo_.hold_time = now - echo_.receive_time;
  const Duration jitter = std::min(idle_plan_.probe_interval, idle_plan_.heartbeat_interval) *
                          (static_cast<int>(jitter_generator_() % 3) - 1);
  previous_interval_ =
      std::exchange(echo_.heartbeat_interval, ShortDuration::from_duration(idle_plan_.heartbeat_interval + jitter));
  record_probe(now);
  return echo_;
}

LossProbe EchoResponder::create_probe(Timestamp now) {
  record_probe(now);
  return {echo_.probe_count};
}

void EchoResponder::record_probe(Timestamp now) {
  if (!std::exchange(is_probe_queued_, true)) ++echo_.probe_count;
  probe_time_ = kNever;
  if (probe_interval_.milliseconds == 0 || now >= echo_.receive_time + kProbeRequestLifetime) return;
  // With a fixed phase, a full queue in the access link would always drop the same gateway's probe.
  const auto percent = 50 + static_cast<int>(jitter_generator_() % 101);
  probe_time_ = now + (std::max(probe_interval_.to_duration(), kMinEchoInterval) * percent / 100);
}

}  // namespace vuora
