#include "core/session/gateway/ingest_hold_meter.h"

#include <algorithm>

#include "core/scheduler/worker_meter.h"

namespace vuora {
namespace {

/// The datagrams that a hold has delayed are read within this time of its end.
constexpr Duration kHoldReleaseDuration = 5ms;
/// Most datagrams follow another within this time, and take no lock.
constexpr Duration kReadTimeResolution = 200us;

}  // namespace

bool IngestHoldMeter::record_datagram(const SocketAddress& source, Duration extra_delay, Timestamp now) {
  const bool is_overdue = extra_delay >= kMinStallDuration;
  if (!is_overdue && read_time_.load() > now - kReadTimeResolution) return false;
  const std::scoped_lock lock(mutex_);
  const Timestamp previous_time = read_time_.exchange(std::max(read_time_.load(), now));
  if (previous_time <= now - kMinStallDuration) {
    silence_ = {previous_time, now};
    first_host_ = {};
  }
  if (!is_overdue || silence_.end_time < now - kHoldReleaseDuration) return false;
  const OverdueHost host{source.ip, now - std::min(extra_delay, kHealthWindow)};
  const OverdueHost other_host = first_host_;
  if (host.due_time < first_host_.due_time) first_host_ = host;
  // The hold counts from when a second host was overdue, because one host's delay may be its own.
  return other_host.due_time != kNever && other_host.ip != host.ip &&
         add_hold({std::max({silence_.start_time, other_host.due_time, host.due_time}), silence_.end_time});
}

bool IngestHoldMeter::add_hold(Period hold) {
  const Duration duration = hold.end_time - hold.start_time;
  // A longer one is a fault, which the endpoints detect. It does not show that more will follow.
  if (duration < kMinStallDuration || duration > kMaxLoneStall) return false;
  if (!holds_.empty() && holds_.back().end_time == hold.end_time) {
    if (holds_.back().start_time <= hold.start_time) return false;
    holds_.pop_back();
  }
  holds_.push_back(hold);
  while (holds_.front().end_time < hold.end_time - kHealthWindow) holds_.pop_front();
  return true;
}

double IngestHoldMeter::compute_held_fraction(Timestamp now) const {
  const std::scoped_lock lock(mutex_);
  Duration total{};
  for (const auto [start_time, end_time] : holds_)
    total += std::max(end_time - std::max(start_time, now - kHealthWindow), Duration{});
  return to_seconds(total) / to_seconds(kHealthWindow);
}

}  // namespace vuora
