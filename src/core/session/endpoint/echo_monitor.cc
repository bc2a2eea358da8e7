#include "core/session/endpoint/echo_monitor.h"

#include <algorithm>

namespace vuora {
namespace {

// Longer than a primary's echo interval, so that a healthy gateway is not probed.
constexpr Duration kOverdueTimeout = 150ms;
// A 300 ms stall that begins after a lost echo stays below this.
constexpr Duration kSilenceTimeout = 550ms;
// After an outage of the endpoint's own link, a gateway has this long to echo before it counts as failed.
constexpr Duration kMinOtherEchoDuration = 400ms;
// A longer gap between the echoes of other gateways is an outage of the endpoint's own link or process.
constexpr Duration kMaxOtherEchoGap = 300ms;

// Each direction of a stream leaves TCP's back-off at its own time, so an echo this old does not end a silence.
constexpr Duration kStaleEchoAge = 1400ms;
static_assert(kStandbyHeartbeatInterval < kMaxOtherEchoGap && kMaxOtherEchoGap < kMinOtherEchoDuration);

}  // namespace

void EchoMonitor::record_heartbeat(Timestamp now) {
  if (is_awaiting_echo_) unanswered_time_ += std::min(now - last_heartbeat_time_, kStandbyHeartbeatInterval);
  is_awaiting_echo_ = true;
  last_heartbeat_time_ = now;
}

bool EchoMonitor::record_echo(Timestamp echoed_time, Timestamp now) {
  if (echoed_time_ >= echoed_time || echoed_time > now) return false;
  echoed_time_ = echoed_time;
  is_awaiting_echo_ = false;
  const Duration age = now - echoed_time;
  unanswered_time_ = is_silent() && age >= kStaleEchoAge ? std::min(unanswered_time_, age) : Duration{};
  other_echo_start_time_ = other_echo_end_time_ = now;
  return true;
}

void EchoMonitor::record_other_echo(Timestamp now) {
  if (now - other_echo_end_time_ > kMaxOtherEchoGap) other_echo_start_time_ = now;
  other_echo_end_time_ = now;
}

bool EchoMonitor::is_overdue() const { return unanswered_time_ >= kOverdueTimeout; }

bool EchoMonitor::is_silent() const { return unanswered_time_ >= kSilenceTimeout; }

bool EchoMonitor::has_failed() const {
  return has_echoed() && is_silent() && other_echo_end_time_ - other_echo_start_time_ >= kMinOtherEchoDuration;
}

}  // namespace vuora
