#include "core/session/gateway/health_sampler.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// The gateway knows of its own stall this long after its end, and to this resolution.
constexpr Duration kOwnStallReportDelay = 60ms;
constexpr Duration kOwnStallResolution = 20ms;
/// The interval between the samples of all sessions together, and the bounds of one session's.
constexpr Duration kTotalSampleInterval = 5ms;
constexpr Duration kMinHealthSampleInterval = 40ms;
constexpr Duration kMaxHealthSampleInterval = 200ms;
/// The interval between the probes of all clients together.
constexpr Duration kTotalProbeInterval = 1500us;
/// The probes of two gateways.
constexpr WireBytes kProbePairSize{210};
/// A standby has no estimate of the access link.
constexpr WireRate kAssumedStandbyCapacity = WireRate::from_mbps(0.5);
/// Up to promise 5's slowest link, a link is assumed to carry this multiple of its wire budget.
constexpr double kMaxBudgetReduction = 3;
constexpr WireRate kSlowestPromisedLinkRate = WireRate::from_mbps(4);
/// The echoes of so few static screens would not reveal 10% loss in time. Their probes keep each under 20 kbps.
constexpr int kMaxIdleProbeSessionCount = 12;
constexpr Duration kIdleProbeInterval = 85ms;

}  // namespace

HealthSampler::HealthSampler(GatewayCore& core, Timestamp now) : sample_time_(now), core_(core) {
  core_.get_health().add_session_count(is_active_, 1);
}

HealthSampler::~HealthSampler() { core_.get_health().add_session_count(is_active_, -1); }

void HealthSampler::record_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now) {
  const Duration duration = heartbeat.stall_duration.to_duration();
  // A lasting backlog fills the window, and then counts as a new stall each time.
  const Duration known_duration = std::min(std::exchange(stall_duration_, duration), kHealthWindow / 2);
  if (duration > known_duration && new_stall_duration_ == 0ns) sample_time_ = now + kOwnStallReportDelay;
  new_stall_duration_ = std::max(new_stall_duration_, duration - known_duration);
  stream_stall_.sum += to_seconds(duration) / to_seconds(kHealthWindow);
  ++stream_stall_.weight;
}

void HealthSampler::submit_sample(ClientConnection* connection, Timestamp now) {
  HealthMonitor& health = core_.get_health();
  const bool is_attached = connection != nullptr && connection->is_attached();
  set_active(is_attached && connection->get_gateway_record().identity.epoch != 0);
  sample_time_ = now + std::clamp(kTotalSampleInterval * health.get_session_count(), kMinHealthSampleInterval,
                                  kMaxHealthSampleInterval);
  const double own_stall_fraction = core_.get_uplink().get_health().stall_fraction;
  const double new_stall_fraction =
      to_seconds(std::exchange(new_stall_duration_, {}) - kOwnStallResolution) / to_seconds(kHealthWindow);
  HealthSample sample{.stream_stall = std::exchange(stream_stall_, {}),
                      .has_new_stall = new_stall_fraction > own_stall_fraction};
  if (is_attached) sample.path = sample_path(*connection, now);
  health.add_sample(sample, own_stall_fraction, now);
  if (!is_attached) return;
  EchoResponder& echoes = connection->get_echoes();
  echoes.set_comparison_plan(plan_comparison(connection->get_path().get_status()), now);
  const bool needs_idle_probes = is_active_ && health.get_active_count() <= kMaxIdleProbeSessionCount;
  echoes.set_idle_probe_interval(needs_idle_probes ? std::optional(kIdleProbeInterval) : std::nullopt);
}

void HealthSampler::set_active(bool is_active) {
  if (is_active == is_active_) return;
  core_.get_health().add_session_count(std::exchange(is_active_, is_active), -1);
  core_.get_health().add_session_count(is_active_, 1);
}

PathLossSample HealthSampler::sample_path(ClientConnection& connection, Timestamp now) {
  const GatewayRecord& record = connection.get_gateway_record();
  const ReceiveCounters& confirmed = record.transport.confirmed;
  Counts counts{record.identity.connection_id,
                record.transport.sent.wire_bytes,
                {.comparison = connection.get_echoes().get_comparison()}};
  counts.path.datagrams[PathDirection::downstream] = {
      static_cast<std::uint32_t>(confirmed.covered.datagram_count),
      static_cast<std::uint32_t>((confirmed.received + confirmed.overflowed).datagram_count)};
  counts.path.datagrams[PathDirection::upstream] = connection.get_echoes().get_status_counts();
  const Counts previous = std::exchange(counts_, counts);
  PathLossSample sample;
  if (previous.connection_id != counts.connection_id) return sample;
  send_rate_.add_bytes(counts.sent_size - previous.sent_size, now);
  for (const PathDirection direction : kEnumValues<PathDirection>) {
    if (is_active_) sample.datagrams[direction] = counts.path.datagrams[direction] - previous.path.datagrams[direction];
    const auto& [tested, reference] = counts.path.comparison[direction];
    sample.comparison[direction] = {tested - previous.path.comparison[direction].tested,
                                    reference - previous.path.comparison[direction].reference};
  }
  return sample;
}

std::optional<ComparisonPlan> HealthSampler::plan_comparison(const PathStatus& path) const {
  const HealthMonitor& health = core_.get_health();
  const std::optional<PathDirection> direction = health.get_compared_direction();
  // Standbys test only a gateway that has no active session.
  if (!direction || (!is_active_ && health.get_active_count() > 0)) return std::nullopt;
  // The loss under test lowers the wire budget.
  const WireRate capacity =
      is_active_ ? std::max(path.drain_rate,
                            std::min({path.drain_rate * kMaxBudgetReduction, path.peak_rate, kSlowestPromisedLinkRate}))
                 : kAssumedStandbyCapacity;
  const WireRate unused_rate =
      is_active_ ? path.drain_rate - std::min(send_rate_.get_rate(), path.drain_rate) : WireRate{};
  // The probes use a tenth of the access link, or half of its unused rate if that is more.
  const Duration probe_interval =
      std::max({kTotalProbeInterval * (is_active_ ? health.get_active_count() : health.get_session_count()),
                EchoResponder::kMinEchoInterval, kProbePairSize / std::max(capacity * 0.1, unused_rate * 0.5)});
  const Duration request_interval =
      direction == PathDirection::upstream ? probe_interval : std::max(4 * probe_interval, kProbeHeartbeatInterval);
  return ComparisonPlan{ShortDuration::from_duration(std::min(request_interval, get_primary_heartbeat_interval({}))),
                        ShortDuration::from_duration(probe_interval)};
}

}  // namespace vuora
