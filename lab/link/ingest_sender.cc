#include "lab/link/ingest_sender.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr Duration kIngestRoundTrip = 500us;
/// Two round trips, Linux's TCP_TIMEOUT_MIN_US and the rounding to a timer tick.
constexpr Duration kTailProbeTimeout = 6ms;
/// CUBIC's, from RFC 9438.
constexpr double kWindowReductionFactor = 0.7;
constexpr double kMinSlowStartThreshold = 2;

}  // namespace

Timestamp IngestSender::send_segments(std::size_t segment_count, Timestamp write_time) {
  if (last_write_time_) write_interval_ += (write_time - *last_write_time_ - write_interval_) / 4;
  last_write_time_ = write_time;
  Timestamp& time = finish_time_ = std::max(finish_time_, write_time);
  for (int timeout_count = 0; segment_count > 0 && time != kNever;) {
    const Flight flight = send_flight(std::min(segment_count, static_cast<std::size_t>(window_)), time);
    const bool has_unsent_data = segment_count > flight.segment_count || time > write_time + write_interval_;
    segment_count -= flight.segment_count - flight.lost_count;
    if (flight.is_acknowledged) timeout_count = 0;
    const std::optional<Duration> delay = probe_flight(flight, has_unsent_data ? 0ns : write_interval_, time);
    if (delay && flight.lost_count == 0) {
      const auto sent_count = static_cast<double>(flight.segment_count);
      if (has_unsent_data) window_ += window_ < slow_start_threshold_ ? sent_count : sent_count / window_ / 2;
      if (segment_count > 0) time += *delay + kIngestRoundTrip;
      is_recovering_ = false;
      continue;
    }
    const Timestamp send_time = time;
    if (!is_recovering_) slow_start_threshold_ = std::max(window_ * kWindowReductionFactor, kMinSlowStartThreshold);
    is_recovering_ = true;
    window_ = delay ? std::min(window_, slow_start_threshold_) : 1;
    time += delay ? *delay + kIngestRoundTrip : kMinRetransmissionTimeout * (1 << timeout_count++);
    if (timeout_count > kMaxRetransmissionCount) time = kNever;
    if (segment_count == 0) return send_time;  // Only acknowledgments were lost, which delays the next write.
  }
  return time;
}

Timestamp IngestSender::send_syn(Timestamp time) {
  *this = IngestSender(*schedule_, impairment_);
  for (int timeout_count = 0; timeout_count < kMaxRetransmissionCount; ++timeout_count) {
    if (!draw_loss(time)) return time;
    time += kSynRetransmissionTimeout * (1 << timeout_count);
  }
  return kNever;
}

IngestSender::Flight IngestSender::send_flight(std::size_t segment_count, Timestamp time) {
  Flight flight{segment_count};
  for (std::size_t index = 0; index < segment_count; ++index) {
    const bool is_ack_delayed = flight.lost_count == 0 && index % 2 == 0 && index + 1 < segment_count;
    if (draw_loss(time)) {
      ++flight.lost_count;
    } else if (!is_ack_delayed && !draw_loss(time + (kIngestRoundTrip / 2))) {
      flight.is_acknowledged = true;
      flight.is_loss_reported = flight.lost_count > 0;
    }
  }
  return flight;
}

std::optional<Duration> IngestSender::probe_flight(const Flight& flight, Duration segment_interval, Timestamp time) {
  if (flight.lost_count == 0 ? flight.is_acknowledged : flight.is_loss_reported) return 0ns;
  const std::size_t outstanding_count = flight.is_acknowledged ? flight.lost_count : flight.segment_count;
  // With one segment outstanding, the probe waits for a delayed acknowledgment, which takes as long as a timeout.
  const bool has_tail_probe = !is_recovering_ && (outstanding_count > 1 || segment_interval == 0ns);
  std::optional<Duration> delay;
  if (has_tail_probe && send_flight(1, time).is_acknowledged) delay = kTailProbeTimeout;
  Duration elapsed = segment_interval;
  for (auto count = outstanding_count; count < static_cast<std::size_t>(window_); ++count) {
    if (elapsed >= delay.value_or(kMinRetransmissionTimeout)) break;
    if (send_flight(1, time + elapsed).is_acknowledged) return elapsed;
    elapsed += segment_interval;
  }
  return delay;
}

}  // namespace vuora
