#include "lab/check/group_statistics.h"

#include "core/scheduler/max_min.h"
#include "lab/check/messages.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// Ten frames at 60 fps.
constexpr Duration kMinFreeze = 167ms;

/// Follows the picture on one client's screen.
class PictureMeter {
 public:
  /// Until the first frame, the empty screen ages from `start_time`.
  PictureMeter(Interval measured, Duration start_time, GroupStatistics& statistics)
      : measured_(measured),
        statistics_(statistics),
        origin_time_(start_time),
        is_second_smooth_(measured.get_length() / 1s, true) {}

  /// `origin_time` is the frame's capture time plus the link's one-way delay.
  void show_frame(Duration time, Duration origin_time) {
    end_picture(std::min(time, measured_.end));
    show_time_ = time;
    origin_time_ = origin_time;
  }

  void finish_session() {
    end_picture(measured_.end);
    statistics_.whole_second_count += std::ssize(is_second_smooth_);
    statistics_.smooth_second_count += std::ranges::count(is_second_smooth_, true);
    statistics_.session_max_picture_ages.add_sample(to_milliseconds(max_age_));
  }

 private:
  void end_picture(Duration time) {
    if (time <= measured_.begin || show_time_ >= measured_.end) return;
    max_age_ = std::max(max_age_, time - origin_time_);
    if (show_time_ != kNoTime && time - show_time_ > kMinFreeze) ++statistics_.freeze_count;
    const Duration stale_time = std::max({origin_time_ + promise::kMaxSmoothPictureAge, show_time_, measured_.begin});
    if (stale_time >= time) return;
    const auto last_second = std::min((time - 1ns - measured_.begin) / 1s, std::ssize(is_second_smooth_) - 1);
    for (auto second = (stale_time - measured_.begin) / 1s; second <= last_second; ++second) {
      is_second_smooth_[second] = false;
    }
  }

  Interval measured_;
  GroupStatistics& statistics_;
  Duration show_time_ = kNoTime;
  Duration origin_time_;
  Duration max_age_{};
  std::vector<bool> is_second_smooth_;
};

void add_frames(const SessionRecords& session, const LinkHistory& link, Interval measured,
                GroupStatistics& statistics) {
  const std::span<const CapturedRow> frames = select_rows(session.captured, measured, &CapturedRow::capture_time);
  for (const CapturedRow& frame : frames) statistics.offered_bytes += frame.size_bytes;
  PictureMeter picture(measured, session.plan.start_time, statistics);
  Distribution delays;
  for (const OutcomeRow& outcome : session.outcomes) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (frame == nullptr) continue;
    const Duration origin_time = frame->capture_time + link.get_settings(frame->capture_time).delay;
    if (outcome.is_shown) picture.show_frame(outcome.time, origin_time);
    if (!measured.contains(frame->capture_time)) continue;
    if (outcome.is_shown) {
      delays.add_delay(origin_time, outcome.time);
      statistics.shown_bytes += frame->size_bytes;
      ++statistics.shown_frame_count;
    } else {
      ++statistics.lost_frame_counts[outcome.reason];
    }
  }
  picture.finish_session();
  statistics.session_fps.add_sample(static_cast<double>(delays.get_sample_count()) / to_seconds(measured.get_length()));
  while (delays.get_sample_count() < frames.size()) delays.add_delay(0s, kEndOfTime);
  if (const std::optional<double> p99 = delays.compute_quantile(0.99)) statistics.session_p99_delays.add_sample(*p99);
  statistics.frame_delays.add_samples(delays);
}

void add_sends(const SessionRecords& session, Interval measured, GroupStatistics& statistics) {
  Distribution estimates;
  for (const SendRow& send : session.sends) {
    const CapturedRow* frame = session.find_frame(send.frame_index);
    if (frame == nullptr || !measured.contains(send.first_send_time)) continue;
    statistics.sent_payload_bytes += frame->size_bytes;
    estimates.add_sample(send.estimate_mbps);
  }
  if (const std::optional<double> median = estimates.compute_quantile(0.5)) {
    statistics.session_estimates.add_sample(*median);
  }
}

void add_wire(const SessionRecords& session, Interval measured, GroupStatistics& statistics) {
  std::int64_t wire_bytes = 0;
  for (const WireRow& row : select_rows(session.wire, measured, &WireRow::time)) {
    wire_bytes += row.wire_bytes;
    statistics.datagram_count += row.datagram_count;
  }
  const double wire_rate = static_cast<double>(wire_bytes) / to_seconds(measured.get_length());
  statistics.wire_bytes += wire_bytes;
  statistics.wire_rate_sum += wire_rate;
  statistics.squared_wire_rate_sum += wire_rate * wire_rate;
  for (const RelayDropRow& row : select_rows(session.drops, measured, &RelayDropRow::time)) {
    const bool is_queue_drop = row.cause == RelayDropCause::link_queue || row.cause == RelayDropCause::uplink_queue;
    if (is_queue_drop) statistics.queue_drop_count += row.datagram_count;
  }
}

void add_messages(const SessionRecords& session, const LinkHistory& link, Interval measured,
                  GroupStatistics& statistics) {
  for (const JoinedMessage& message : join_messages(session.messages)) {
    if (!measured.contains(message.sent_time)) continue;
    const Duration origin_time = message.sent_time + link.get_settings(message.sent_time).delay;
    statistics.message_delays[message.channel].add_delay(origin_time, message.received_time);
  }
}

/// Returns what a group's initial trace offers with no rate target, so that a throttled encoder does not seem light.
PayloadRate compute_trace_rate(const Group& group) {
  if (!group.trace) return {};
  PayloadBytes size;
  for (const TraceFrame& frame : group.trace->frames) size += frame.size;
  return size / group.trace->period * group.size_scale;
}

/// Returns the rate per weight of the heaviest sessions, or an equal part of `capacity` if that is more.
WireRate compute_reference_share(std::span<const FlowDemand> demands, WireRate capacity) {
  double total_weight = 0;
  WireRate highest_demand;
  for (const FlowDemand& demand : demands) {
    total_weight += demand.weight;
    highest_demand = std::max(highest_demand, demand.rate / demand.weight);
  }
  return std::max(capacity / total_weight, std::min(highest_demand, compute_share_per_weight(demands, capacity)));
}

void mark_light_groups(const RunRecords& run, std::vector<GroupStatistics>& groups) {
  const auto compute_demand = [&](std::size_t index) {
    const Group& group = run.scenario.groups[index];
    const WireRate offered_rate{static_cast<double>(groups[index].offered_bytes) /
                                std::max(groups[index].session_seconds, 1.0)};
    return FlowDemand{.rate = std::max(offered_rate, WireRate{compute_trace_rate(group).bytes_per_second}),
                      .weight = static_cast<std::uint32_t>(group.weight)};
  };
  std::vector<FlowDemand> demands;
  demands.reserve(run.scenario.sessions.size());
  for (const SessionPlan& session : run.scenario.sessions) demands.push_back(compute_demand(session.group_index));
  const WireRate share = compute_reference_share(demands, run.get_pacing_rate() * run.scenario.cluster.gateway_count);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    GroupStatistics& group = groups[index];
    const FlowDemand demand = compute_demand(index);
    group.is_light = demand.rate < share * demand.weight / 4 &&
                     demand.rate.bytes_per_second * group.session_seconds < group.link_capacity_bytes / 4;
  }
}

}  // namespace

std::vector<GroupStatistics> compute_group_statistics(const RunRecords& run) {
  std::vector<GroupStatistics> groups(run.groups.size());
  std::optional<std::size_t> previous_link_index;
  for (const SessionRecords& session : run.sessions) {
    const Interval measured{std::max(run.scenario.warmup, session.plan.start_time), session.plan.stop_time};
    if (measured.get_length() == 0s) continue;
    GroupStatistics& statistics = groups[session.plan.group_index];
    const LinkHistory& link = run.get_group(session).link;
    statistics.session_seconds += to_seconds(measured.get_length());
    if (previous_link_index != session.plan.link_index) {
      statistics.link_capacity_bytes += link.compute_capacity(measured);
    }
    previous_link_index = session.plan.link_index;
    add_frames(session, link, measured, statistics);
    add_sends(session, measured, statistics);
    add_wire(session, measured, statistics);
    add_messages(session, link, measured, statistics);
  }
  mark_light_groups(run, groups);
  return groups;
}

}  // namespace vuora
