#include "core/session/gateway/health_sampler.h"

namespace vuora {

HealthSampler::HealthSampler(GatewayCore& core, Timestamp now) : sample_time_(now), core_(core) {
  core_.get_health().add_session_count(1);
}

HealthSampler::~HealthSampler() { core_.get_health().add_session_count(-1); }

void HealthSampler::record_heartbeat(const DesktopHeartbeat& heartbeat) {
  const Duration duration = heartbeat.stall_duration.to_duration();
  if (duration > std::min(std::exchange(stall_duration_, duration), kHealthWindow / 2)) has_new_stall_ = true;
  stream_stall_.sum += to_seconds(duration) / to_seconds(kHealthWindow);
  ++stream_stall_.weight;
}

void HealthSampler::submit_sample(const ClientConnection* connection, Timestamp now) {
  sample_time_ = now;
  HealthSample sample{.stream_stall = std::exchange(stream_stall_, {}),
                      .has_new_stall = std::exchange(has_new_stall_, false)};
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
  core_.get_health().add_sample(sample, core_.get_uplink().get_health().stall_fraction, now);
}

}  // namespace vuora
