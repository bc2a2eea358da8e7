#include "core/session/gateway/health_sampler.h"

namespace vuora {
namespace {

/// The gateway knows of its own stall this long after its end, and to this resolution.
constexpr Duration kOwnStallReportDelay = 60ms;
constexpr Duration kOwnStallResolution = 20ms;

}  // namespace

HealthSampler::HealthSampler(GatewayCore& core, Timestamp now) : sample_time_(now), core_(core) {
  core_.get_health().add_session_count(1);
}

HealthSampler::~HealthSampler() { core_.get_health().add_session_count(-1); }

void HealthSampler::record_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now) {
  const Duration duration = heartbeat.stall_duration.to_duration();
  // A lasting backlog fills the window, and then counts as a new stall each time.
  const Duration known_duration = std::min(std::exchange(stall_duration_, duration), kHealthWindow / 2);
  if (duration > known_duration && new_stall_duration_ == 0ns)
    sample_time_ = now - kSampleInterval + kOwnStallReportDelay;
  new_stall_duration_ = std::max(new_stall_duration_, duration - known_duration);
  stream_stall_.sum += to_seconds(duration) / to_seconds(kHealthWindow);
  ++stream_stall_.weight;
}

void HealthSampler::submit_sample(const ClientConnection* connection, Timestamp now) {
  sample_time_ = now;
  const double own_stall_fraction = core_.get_uplink().get_health().stall_fraction;
  const double new_stall_fraction =
      to_seconds(std::exchange(new_stall_duration_, {}) - kOwnStallResolution) / to_seconds(kHealthWindow);
  HealthSample sample{.stream_stall = std::exchange(stream_stall_, {}),
                      .has_new_stall = new_stall_fraction > own_stall_fraction};
  if (connection != nullptr && connection->is_attached()) {
    const GatewayRecord& record = connection->get_gateway_record();
    const EchoResponder& echoes = connection->get_echoes();
    const Counts old = std::exchange(
        counts_, {record.identity.connection_id, record.transport.confirmed.covered.datagram_count,
                  (record.transport.confirmed.received + record.transport.confirmed.overflowed).datagram_count,
                  echoes.get_request_count(), echoes.get_lost_request_count(), echoes.get_comparison()});
    if (old.connection_id == counts_.connection_id) {
      const auto covered_count =
          static_cast<double>(std::max<std::int64_t>(counts_.covered_count - old.covered_count, 0));
      sample.downstream_loss = {covered_count - static_cast<double>(counts_.received_count - old.received_count),
                                covered_count};
      sample.upstream_loss = {static_cast<double>(counts_.lost_request_count - old.lost_request_count),
                              static_cast<double>(counts_.request_count - old.request_count)};
      sample.comparison = {counts_.comparison.request_count - old.comparison.request_count,
                           counts_.comparison.loss_count - old.comparison.loss_count,
                           counts_.comparison.reference_loss_count - old.comparison.reference_loss_count};
    }
  }
  core_.get_health().add_sample(sample, own_stall_fraction, now);
}

}  // namespace vuora
