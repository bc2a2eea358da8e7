#include "core/session/endpoint/common/echo_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace vuora {
namespace {

// Longer than the usual jitter, so that a healthy gateway is not probed.
constexpr Duration kOverdueTimeout = 60ms;
// A 300 ms stall that begins after a lost echo stays below this.
constexpr Duration kSilenceTimeout = 520ms;
// After an outage of the endpoint's own link, a gateway has this long to echo before it counts as failed.
constexpr Duration kMinOtherEchoDuration = 280ms;
// A gap between the answers of other gateways that exceeds a round trip by this much is an outage of the endpoint.
constexpr Duration kMaxOtherEchoGap = 200ms;
// Each direction of a stream leaves TCP's back-off at its own time, so an echo this late does not end a silence.
constexpr Duration kStaleEchoDelay = 1400ms;
// One retransmission timeout of TCP makes an echo at least this late.
constexpr Duration kMinRecordedStall = 100ms;
// While an echo is due, a running endpoint advances the time more often than this.
constexpr Duration kMinOwnPause = kOverdueTimeout + 15ms;
constexpr Duration kLatenessHalfLife = 1s;

/// Appends `value`, and removes the oldest element first if `values` is full.
void append_bounded(auto& values, const auto& value) {
  if (values.size() == values.capacity()) values.erase(values.begin());
  values.push_back(value);
}

}  // namespace

void EchoMonitor::record_heartbeat(Duration max_echo_delay, Timestamp now) {
  if (echoed_time_ >= now) return;  // An echo names its heartbeat by time.
  if (unanswered_heartbeats_.size() == unanswered_heartbeats_.capacity()) unanswered_heartbeats_.pop_back();
  unanswered_heartbeats_.push_back({now, now + max_echo_delay});
  due_time_ = std::min(due_time_, unanswered_heartbeats_.back().due_time);
}

bool EchoMonitor::record_echo(Timestamp echoed_time, Timestamp now) {
  if (echoed_time_ >= echoed_time || echoed_time > now) return false;
  advance_time(now);
  if (has_echoed() && due_time_ != kNever) record_stall(std::max(due_time_ + tolerance_, pause_end_time_), now);
  echoed_time_ = echoed_time;
  unanswered_heartbeats_.erase(
      unanswered_heartbeats_.begin(),
      std::ranges::upper_bound(unanswered_heartbeats_, echoed_time, {}, &Heartbeat::send_time));
  due_time_ = kNever;
  for (const Heartbeat& heartbeat : unanswered_heartbeats_) due_time_ = std::min(due_time_, heartbeat.due_time);
  const Duration delay = now - echoed_time - round_trip_;
  unanswered_time_ =
      is_silent() && delay >= kStaleEchoDelay + tolerance_ ? std::min(unanswered_time_, delay) : Duration{};
  is_last_echo_late_ = delay >= kOverdueTimeout / 2;
  other_echo_time_.reset();
  other_echo_duration_ = {};
  return true;
}

void EchoMonitor::record_stall(Timestamp start_time, Timestamp now) {
  if (start_time > now - kMinRecordedStall) return;
  if (stalls_.empty() || stalls_.back().end_time < start_time) append_bounded(stalls_, Stall{.start_time = start_time});
  stalls_.back().end_time = now;
}

void EchoMonitor::record_lateness(Duration lateness, Duration path_lateness, Timestamp now) {
  const double half_life_count =
      to_seconds(now - std::exchange(lateness_time_, now).value_or(now)) / to_seconds(kLatenessHalfLife);
  last_samples_ = {lateness, last_samples_[0]};
  const Duration decayed = from_seconds(to_seconds(lateness_) * std::exp2(-std::max(half_life_count, 0.0)));
  lateness_ = std::max({lateness, path_lateness, decayed});
}

void EchoMonitor::record_round_trip(Duration round_trip) {
  append_bounded(round_trips_, std::max(round_trip, Duration{}));
  round_trip_ = std::ranges::min(round_trips_);
}

void EchoMonitor::record_other_echo(Timestamp now) {
  if (now <= due_time_) return;
  const Duration gap = now - std::exchange(other_echo_time_, now).value_or(now);
  other_echo_duration_ = gap > round_trip_ + kMaxOtherEchoGap + tolerance_ ? Duration{} : other_echo_duration_ + gap;
}

void EchoMonitor::advance_time(Timestamp now) {
  const Timestamp start_time = std::max(due_time_, time_);
  if (now > start_time) unanswered_time_ += std::min(now - start_time, kMaxTimeStep);
  if (start_time < now - kMinOwnPause) pause_end_time_ = now;
  time_ = std::max(time_, now);
}

Timestamp EchoMonitor::get_overdue_time() const {
  if (due_time_ == kNever || is_overdue()) return kNever;
  return std::max(due_time_, time_) + kOverdueTimeout + tolerance_ - unanswered_time_;
}

bool EchoMonitor::is_overdue() const { return get_unanswered_time() >= kOverdueTimeout; }

bool EchoMonitor::is_silent() const { return get_unanswered_time() >= kSilenceTimeout; }

bool EchoMonitor::is_silent_without_tolerance() const { return unanswered_time_ >= kSilenceTimeout; }

bool EchoMonitor::has_failed() const {
  return has_echoed() && is_silent() && other_echo_duration_ >= kMinOtherEchoDuration;
}

EchoMonitor::StallSummary EchoMonitor::summarize_stalls(Duration window, Timestamp now) const {
  StallSummary summary;
  for (const Stall& stall : stalls_) {
    const Duration duration = std::max(stall.end_time - std::max(stall.start_time, now - window), Duration{});
    summary.total += duration;
    summary.longest = std::max(summary.longest, duration);
  }
  return summary;
}

}  // namespace vuora
