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
constexpr Duration kTotalUrgentProbeInterval = 500us;
/// A comparison counts the probes that an overflow dropped within a round trip and this time of the overflow's report.
constexpr Duration kOverflowReportDelay = 600ms;
/// A shorter stall does not overflow the gateway's receive buffer.
constexpr Duration kMinOverflowingStall = 60ms;
constexpr Duration kMinUplinkQueueDelay = 4ms;
constexpr double kLimitedPacingFraction = 0.9;
/// A flow exceeds its peak rate by this factor only after a fall of the capacity.
constexpr double kOverloadRatio = 1.15;
/// The probes of two gateways.
constexpr WireBytes kProbePairSize{210};
/// The probes of both gateways use this fraction of the access link, or more while the comparison is urgent.
constexpr double kProbeLinkFraction = 0.04;
constexpr double kUrgentProbeLinkFraction = 0.12;
/// A cut of 300 ms takes enough probes of this interval for a verdict.
constexpr Duration kCutProbeInterval = 8ms;
/// A standby has no estimate of the access link.
constexpr WireRate kStandbyProbeBudget = WireRate::from_mbps(0.05);
/// Up to promise 5's slowest link, a link is assumed to carry this multiple of its wire budget.
constexpr double kMaxBudgetReduction = 3;
constexpr WireRate kSlowestPromisedLinkRate = WireRate::from_mbps(4);
constexpr int kMaxSparseSessionCount = 32;
/// Heartbeats are all that a static screen costs, so they are as rare as promise 5 permits.
constexpr Duration kMinStaticDuration = 200ms;
constexpr Duration kTotalIdleHeartbeatInterval = 1500us;
constexpr Duration kTotalStandbyHeartbeatInterval = 5ms;
constexpr Duration kMaxIdleHeartbeatInterval = 470ms;
constexpr Duration kDistantIdleHeartbeatInterval = 180ms;
constexpr Duration kTunnelHeartbeatInterval = 100ms;
/// The extra samples of a static screen. Those to the client keep its access link under 20 kbps.
constexpr Duration kIdleClientProbeInterval = 90ms;
constexpr Duration kProbedIdleHeartbeatInterval = 3 * kIdleClientProbeInterval - 5ms;
constexpr Duration kIdleDesktopProbeInterval = 40ms;
/// TCP repairs a loss at the next write, so a frame is about one frame interval late. A test of the stream follows.
constexpr Duration kRetransmissionDelay = 12ms;
constexpr Duration kStreamTestDuration = 1500ms;
/// The kernel is asked for the segment counts of about this many streams.
constexpr int kCountedStreamCount = 64;
/// At 10% loss a stream stalls for more than both of these: a fraction of the time, and a time for each heartbeat.
/// At 2% it rarely does.
constexpr double kToleratedStallFraction = 0.03;
constexpr Duration kToleratedStallPerHeartbeat = 1200us;

}  // namespace

HealthSampler::HealthSampler(GatewayCore& core, Timestamp now)
    : sample_time_(now), core_(core), source_id_(core.get_health().create_source_id()), busy_time_(now) {
  if (core_.get_health().get_session_count() == 0) core_.get_health().record_first_session(now);
  core_.get_health().add_session_count(is_active_, 1);
}

HealthSampler::~HealthSampler() { core_.get_health().add_session_count(is_active_, -1); }

void HealthSampler::record_heartbeat(const DesktopHeartbeat& heartbeat, bool has_datagram_path, Timestamp now) {
  const DesktopHeartbeat previous = std::exchange(heartbeat_, heartbeat).value_or(heartbeat);
  const Duration arrival_interval = now - std::exchange(heartbeat_arrival_time_, now);
  const Duration duration = heartbeat.stall_duration.to_duration();
  // A lasting backlog fills the window, and then counts as a new stall each time.
  const Duration known_duration = std::min(previous.stall_duration.to_duration(), kHealthWindow * 9 / 10);
  if (duration > known_duration && new_stall_duration_ == 0ns) sample_time_ = now + kOwnStallReportDelay;
  new_stall_duration_ = std::max(new_stall_duration_, duration - known_duration);

  const Duration send_interval = heartbeat.desktop_time - previous.desktop_time;
  if (send_interval <= 0ns) return;
  // A light or static session sends only datagrams, whose loss is counted, so its delay needs no test.
  const bool uses_stream = !has_datagram_path || heartbeat.max_echo_delay.to_duration() < kSteadyCheckpointInterval;
  if (uses_stream && arrival_interval - kRetransmissionDelay > send_interval)
    stream_test_end_time_ = now + kStreamTestDuration;
  ++heartbeat_count_;
  heartbeat_span_ += std::min(send_interval, kHealthWindow);
}

void HealthSampler::record_datagram(const SocketAddress& source, Timestamp now) {
  Duration extra_delay{};
  if (heartbeat_ && heartbeat_arrival_time_ == now) {
    const Timestamp send_time = heartbeat_->desktop_time;
    const Duration send_interval = send_time - std::exchange(datagram_send_time_, send_time).value_or(send_time);
    const Duration read_interval = now - std::exchange(datagram_read_time_, now);
    if (send_interval > 0ns) extra_delay = read_interval - send_interval;
  }
  core_.get_health().record_ingest_datagram(source, extra_delay, now);
}

GatewayHealth HealthSampler::describe_health(Timestamp now) const {
  const HealthMonitor& monitor = core_.get_health();
  GatewayHealth health{.session_count = static_cast<std::uint32_t>(monitor.get_session_count()),
                       .has_stalling_streams = is_standby_lossy_ || monitor.has_stalling_streams(source_id_),
                       .is_comparing_loss = monitor.get_comparison_state().is_running,
                       .heartbeat_interval = ShortDuration::from_duration(idle_plan_.heartbeat_interval)};
  // A gateway that its sessions have left keeps testing itself through its standbys.
  const bool is_tested = is_active_ ? now < stream_test_end_time_ && !monitor.is_degraded(now)
                                    : monitor.find_degradation(now) == DegradationCause::ingest_stalls;
  if (is_tested || needs_extra_samples()) {
    health.probe_interval =
        ShortDuration::from_duration(is_tested ? health.get_test_interval() : kIdleDesktopProbeInterval);
  } else if (monitor.has_stalling_streams() && monitor.get_active_count() <= 1) {
    // Only the standbys' streams can show whether the fault is the gateway's.
    health.probe_interval =
        ShortDuration::from_duration(std::max(health.get_test_interval(), kIdleDesktopProbeInterval));
  }
  return health;
}

bool HealthSampler::has_stalled_stream(Timestamp now) const {
  if (!heartbeat_) return false;
  const Duration silence = now - heartbeat_arrival_time_ - kMaxIdleHeartbeatInterval;
  const Duration own_stall = from_seconds(to_seconds(kHealthWindow) * core_.get_uplink().get_health().stall_fraction);
  return std::max(silence, heartbeat_->stall_duration.to_duration()) - own_stall > kFrameDeadline;
}

bool HealthSampler::needs_extra_samples() const {
  return is_active_ && core_.get_health().get_active_count() <= kMaxSparseSessionCount;
}

StreamSample HealthSampler::sample_stream(double own_stall_fraction) {
  // The gateway's own stalls delay the stream too, and have their own threshold.
  const auto compute_fraction = [own_stall_fraction](Duration duration) {
    return std::max((to_seconds(duration - kOwnStallResolution) / to_seconds(kHealthWindow)) - own_stall_fraction, 0.0);
  };
  StreamSample sample{.has_new_stall = compute_fraction(std::exchange(new_stall_duration_, {})) > 0};
  if (!heartbeat_ || heartbeat_count_ == 0) return sample;
  sample.heartbeat_count = std::exchange(heartbeat_count_, 0);
  sample.duration = std::exchange(heartbeat_span_, {});
  const double heartbeat_rate = sample.heartbeat_count / to_seconds(sample.duration);
  sample.stall_ratio = compute_fraction(heartbeat_->stall_duration.to_duration()) /
                       std::max(kToleratedStallFraction, to_seconds(kToleratedStallPerHeartbeat) * heartbeat_rate);
  return sample;
}

void HealthSampler::submit_sample(const SessionEndpoints& endpoints, Timestamp now) {
  ClientConnection* const connection = endpoints.get_connection();
  HealthMonitor& health = core_.get_health();
  const bool is_attached = connection != nullptr && connection->is_attached();
  set_active(is_attached && connection->is_primary());
  sample_time_ = now + std::clamp(kTotalSampleInterval * health.get_session_count(), kMinHealthSampleInterval,
                                  kMaxHealthSampleInterval);
  const double own_stall_fraction = core_.get_uplink().get_health().stall_fraction;
  if (kHealthWindow * (own_stall_fraction - std::exchange(own_stall_fraction_, own_stall_fraction)) >=
      kMinOverflowingStall)
    own_stall_time_ = now;
  HealthSample sample{.stream = sample_stream(own_stall_fraction), .source_id = source_id_};
  if (const SessionEndpoint* desktop = endpoints.get_desktop(); desktop != nullptr && desktop->stream.is_open())
    sample.segments = sample_segments(desktop->stream, now);
  if (is_attached) sample.path = sample_path(*connection, now);
  health.add_sample(sample, own_stall_fraction, now);
  is_standby_lossy_ = !is_active_ && health.is_stream_lossy(source_id_);
  if (!is_attached) return;
  EchoResponder& echoes = connection->get_echoes();
  echoes.set_comparison_plan(plan_comparison(connection->get_path().get_status()), now);
  idle_plan_ = plan_idle_traffic(connection->get_path().get_status(), echoes.get_round_trip().to_duration(), now);
  echoes.set_idle_plan(idle_plan_);
}

IdlePlan HealthSampler::plan_idle_traffic(const PathStatus& path, Duration round_trip, Timestamp now) const {
  const HealthMonitor& health = core_.get_health();
  // Probes start, and a verdict reaches the desktop, only with a heartbeat.
  const bool is_suspect = health.has_stalling_streams() || health.get_comparison_state().is_urgent;
  if (!is_active_) {
    const Duration interval =
        get_standby_heartbeat_interval(kTotalStandbyHeartbeatInterval * health.get_session_count());
    // A gateway without active sessions tests itself through its standbys.
    const bool is_tested = is_suspect && health.get_active_count() <= kMaxSparseSessionCount;
    return {interval > kStandbyHeartbeatInterval && !is_tested && round_trip <= kShortRoundTrip ? interval : 0ns};
  }
  const bool is_static = now >= busy_time_ + kMinStaticDuration;
  // A tunnel's failure takes longer to detect, and TCP hides its losses.
  if (path.route.is_tunnelled) return {is_static ? 0ns : kTunnelHeartbeatInterval};
  if (round_trip > kLongRoundTrip) return {is_static ? kDistantIdleHeartbeatInterval : 0ns};
  if (needs_extra_samples()) return {is_static ? kProbedIdleHeartbeatInterval : 0ns, kIdleClientProbeInterval};
  if (is_suspect) return {};
  const Duration interval = std::clamp(kTotalIdleHeartbeatInterval * health.get_active_count(),
                                       get_primary_heartbeat_interval(round_trip), kMaxIdleHeartbeatInterval);
  return {is_static ? interval : 0ns};
}

SegmentLosses HealthSampler::sample_segments(const EndpointStream& stream, Timestamp now) {
  const StreamId stream_id = stream.get_id();
  if (std::exchange(counted_stream_id_, stream_id) != stream_id) segment_counts_.reset();
  // The stride is odd, because the ids of desktops' and clients' streams may alternate.
  const auto stride = static_cast<StreamId>(core_.get_health().get_session_count() / kCountedStreamCount) | 1U;
  if (stream_id % stride != 0) {
    segment_counts_.reset();
    return {};
  }
  const SegmentCounts counts = stream.get_desktop_channel()->read_segment_counts();
  const SegmentCounts previous = segment_counts_.value_or(counts);
  // Retransmissions to a desktop that has died say nothing about this gateway.
  if (segment_counts_ && counts.received_count == previous.received_count) return {};
  segment_counts_ = counts;
  const auto lost_count = static_cast<std::int32_t>(counts.lost_count - previous.lost_count);
  // One lost segment puts any number of later ones out of order.
  const int gap_count = (counts.out_of_order_count != previous.out_of_order_count ? 1 : 0) +
                        static_cast<std::int32_t>(counts.missing_count - previous.missing_count);
  if (lost_count > 0 || gap_count > 0) stream_test_end_time_ = now + kStreamTestDuration;
  return {{{static_cast<double>(lost_count), static_cast<double>(counts.sent_count - previous.sent_count)},
           {static_cast<double>(gap_count), static_cast<double>(counts.received_count - previous.received_count)}}};
}

void HealthSampler::set_active(bool is_active) {
  if (is_active == is_active_) return;
  core_.get_health().add_session_count(std::exchange(is_active_, is_active), -1);
  core_.get_health().add_session_count(is_active_, 1);
}

PathLossSample HealthSampler::sample_path(ClientConnection& connection, Timestamp now) {
  const GatewayRecord& record = connection.get_gateway_record();
  const ReceiveCounters& confirmed = record.transport.confirmed;
  Counts counts{
      record.identity.connection_id,
      record.transport.sent.wire_bytes,
      static_cast<std::uint32_t>(record.transport.sent.datagram_count) - connection.get_echoes().get_sent_probe_count(),
      {.comparison = connection.get_echoes().get_comparison()}};
  counts.path.datagrams[PathDirection::downstream] = {
      static_cast<std::uint32_t>(confirmed.covered.datagram_count),
      static_cast<std::uint32_t>((confirmed.received + confirmed.overflowed).datagram_count)};
  counts.path.datagrams[PathDirection::upstream] = connection.get_echoes().get_status_counts();
  const Counts previous = std::exchange(counts_, counts);
  PathLossSample sample;
  if (previous.connection_id != counts.connection_id) return sample;
  if (counts.other_datagram_count != previous.other_datagram_count) busy_time_ = now;
  sample.is_tunnelled = connection.get_path().get_status().route.is_tunnelled;
  sample.may_be_congested =
      connection.get_path().get_status().queue_delay >= kMinUplinkQueueDelay ||
      core_.get_uplink().get_pacing_rate() < core_.get_config().scheduler.uplink_rate * kLimitedPacingFraction;
  send_rate_.add_bytes(counts.sent_size - previous.sent_size, now);
  sample.overloads_link = send_rate_.get_rate() > connection.get_path().get_status().peak_rate * kOverloadRatio;
  // A paused client's socket drops the probes of its primary alone.
  if (std::exchange(overflow_count_, confirmed.overflowed.datagram_count) != confirmed.overflowed.datagram_count)
    overflow_time_ = now;
  const Timestamp report_start_time =
      now - kOverflowReportDelay - connection.get_echoes().get_round_trip().to_duration();
  if (overflow_time_ > report_start_time) return sample;
  for (const PathDirection direction : kEnumValues<PathDirection>) {
    // A stalled gateway's socket drops the clients' datagrams, and stalls have their own threshold.
    if (direction == PathDirection::upstream && own_stall_time_ > report_start_time) continue;
    if (is_active_) sample.datagrams[direction] = counts.path.datagrams[direction] - previous.path.datagrams[direction];
    const auto& [tested, reference] = counts.path.comparison[direction];
    sample.comparison[direction] = {tested - previous.path.comparison[direction].tested,
                                    reference - previous.path.comparison[direction].reference};
  }
  return sample;
}

WireRate HealthSampler::compute_probe_budget(const PathStatus& path, bool is_urgent) const {
  if (!is_active_) return kStandbyProbeBudget;
  // The loss under test lowers the wire budget.
  const WireRate promised_rate =
      std::min({path.drain_rate * kMaxBudgetReduction, path.peak_rate, kSlowestPromisedLinkRate});
  const WireRate budget = std::max(path.drain_rate, promised_rate) * kProbeLinkFraction;
  if (!is_urgent) return budget;
  const WireRate unused_rate = path.drain_rate - std::min(send_rate_.get_rate(), path.drain_rate);
  return std::max({budget, promised_rate * kUrgentProbeLinkFraction, unused_rate * 0.5});
}

std::optional<ComparisonPlan> HealthSampler::plan_comparison(const PathStatus& path) const {
  const HealthMonitor& health = core_.get_health();
  const ComparisonState state = health.get_comparison_state();
  // Standbys test only a gateway that has no active session.
  if (!state.is_running || (!is_active_ && health.get_active_count() > 0)) return std::nullopt;
  const Duration probe_interval = std::max({(state.is_urgent ? kTotalUrgentProbeInterval : kTotalProbeInterval) *
                                                (is_active_ ? health.get_active_count() : health.get_session_count()),
                                            state.is_urgent ? EchoResponder::kMinEchoInterval : kCutProbeInterval,
                                            kProbePairSize / compute_probe_budget(path, state.is_urgent)});
  const Duration request_interval = state.lossy_direction == PathDirection::upstream
                                        ? probe_interval
                                        : std::max(4 * probe_interval, kProbeHeartbeatInterval);
  return ComparisonPlan{ShortDuration::from_duration(std::min(request_interval, get_primary_heartbeat_interval({}))),
                        ShortDuration::from_duration(probe_interval)};
}

}  // namespace vuora
