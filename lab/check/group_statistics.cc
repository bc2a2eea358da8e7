#include "lab/check/group_statistics.h"

#include <cmath>

#include "core/scheduler/max_min.h"
#include "lab/check/messages.h"
#include "lab/check/pictures.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

/// Ten frames at 60 fps.
constexpr Duration kMinFreeze = 167ms;

/// The time in `late_periods` adds neither to a picture's age nor to a freeze, and a second with any is not counted.
void add_pictures(std::span<const Picture> pictures, const IntervalSet& late_periods, Interval measured,
                  PictureStatistics& statistics) {
  std::vector<bool> is_second_smooth(measured.get_length() / 1s, true);
  Duration max_age{};
  for (const Picture& picture : pictures) {
    if (picture.shown.end <= measured.begin) continue;
    const Duration frozen_time = picture.get_frozen_time() - late_periods.compute_overlap(picture.shown);
    // The wait for the first frame is no freeze, but a user who never gets one has the worst of all.
    if (picture.frame != nullptr || picture.shown.end >= measured.end) {
      statistics.worst_freeze = std::max(statistics.worst_freeze, frozen_time);
    }
    if (picture.frame != nullptr && frozen_time > kMinFreeze) ++statistics.freeze_count;
    Interval aging = picture.get_aging_period();
    aging.begin += late_periods.compute_overlap(aging);
    max_age = std::max(max_age, aging.get_length());
    const Duration begin = std::max({aging.begin + promise::kMaxSmoothPictureAge, picture.shown.begin, measured.begin});
    if (begin >= aging.end) continue;
    const auto last_second = std::min((aging.end - 1ns - measured.begin) / 1s, std::ssize(is_second_smooth) - 1);
    for (auto second = (begin - measured.begin) / 1s; second <= last_second; ++second) is_second_smooth[second] = false;
  }
  for (std::int64_t second = 0; second < std::ssize(is_second_smooth); ++second) {
    const Duration begin = measured.begin + (second * 1s);
    if (late_periods.compute_overlap({begin, begin + 1s}) > 0s) continue;
    ++statistics.whole_second_count;
    if (is_second_smooth[second]) ++statistics.smooth_second_count;
  }
  statistics.session_max_ages.add_sample(to_milliseconds(max_age));
}

/// A tick of a static screen is no frame.
void add_frames(const SessionRecords& session, const LinkHistory& link, const IntervalSet& late_periods,
                Interval measured, GroupStatistics& statistics) {
  std::vector<Duration> show_times(session.captured.size(), kEndOfTime);
  std::int64_t shown_count = 0;
  for (const OutcomeRow& outcome : session.outcomes) {
    const CapturedRow* frame = session.find_frame(outcome.frame_index);
    if (frame == nullptr || frame->is_static() || !measured.contains(frame->capture_time)) continue;
    if (outcome.is_shown) {
      show_times[frame - session.captured.data()] = outcome.time;
      statistics.shown_bytes += frame->size_bytes;
      ++shown_count;
    } else {
      ++statistics.lost_frame_counts[outcome.reason];
    }
  }
  statistics.shown_frame_count += shown_count;
  statistics.session_fps.add_sample(static_cast<double>(shown_count) / to_seconds(measured.get_length()));
  Distribution delays;
  for (const CapturedRow& frame : select_rows(session.captured, measured, &CapturedRow::capture_time)) {
    if (frame.is_static()) continue;
    statistics.offered_bytes += frame.size_bytes;
    const Duration origin_time = frame.get_change_time() + link.get_settings(frame.capture_time).delay;
    const Duration show_time = show_times[&frame - session.captured.data()];
    const Interval transit{frame.capture_time, std::min(show_time, origin_time + promise::kFrameDeadline)};
    if (late_periods.compute_overlap(transit) > 0s) statistics.left_out_delays.add_delay(origin_time, show_time);
    delays.add_delay(origin_time, show_time);
    const auto attachment = std::ranges::partition_point(
        session.attachments, [&](const Attachment& item) { return item.interval.end <= frame.capture_time; });
    if (attachment != session.attachments.end()) {
      statistics.frame_delays_by_gateway[attachment->gateway].add_delay(origin_time, show_time);
    }
  }
  if (const std::optional<double> p99 = delays.compute_quantile(0.99)) statistics.session_p99_delays.add_sample(*p99);
  statistics.frame_delays.add_samples(delays);
}

void add_sends(const SessionRecords& session, Interval measured, GroupStatistics& statistics) {
  Distribution estimates;
  for (const SendRow& send : session.sends) {
    const CapturedRow* frame = session.find_frame(send.frame_index);
    if (frame == nullptr || !measured.contains(send.first_send_time)) continue;
    statistics.sent_payload_bytes += std::llround(frame->size_bytes * (1.0 - send.unsent_fraction));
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
    const bool is_queue_drop = row.cause == RelayDropCause::link_queue || row.cause == RelayDropCause::uplink_queue ||
                               row.cause == RelayDropCause::policer;
    if (row.cause == RelayDropCause::host_network) statistics.host_network_drop_count += row.datagram_count;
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
  return size / group.trace->period * (group.size_scale * group.monitor_count);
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

}  // namespace

std::vector<GroupStatistics> compute_group_statistics(const RunRecords& run, const RigHealth& rig) {
  std::vector<GroupStatistics> groups(run.groups.size());
  std::optional<std::size_t> previous_link_index;
  for (const SessionRecords& session : run.sessions) {
    const Interval measured{std::max(run.scenario.warmup, session.plan.start_time), session.plan.stop_time};
    if (measured.get_length() == 0s || !session.is_judged()) continue;
    GroupStatistics& statistics = groups[session.plan.group_index];
    const LinkHistory& link = run.get_group(session).link;
    statistics.session_seconds += to_seconds(measured.get_length());
    if (previous_link_index != session.plan.link_index) {
      statistics.link_capacity_bytes += link.compute_capacity(measured);
    }
    previous_link_index = session.plan.link_index;
    const IntervalSet& late_periods = rig.get_late_periods(session);
    statistics.left_out_seconds += to_seconds(late_periods.compute_overlap(measured));
    add_frames(session, link, late_periods, measured, statistics);
    const std::vector<Picture> pictures = list_all_pictures(run, session);
    add_pictures(pictures, {}, measured, statistics.pictures);
    add_pictures(pictures, late_periods, measured, statistics.pictures_without_late_rig);
    add_sends(session, measured, statistics);
    add_wire(session, measured, statistics);
    add_messages(session, link, measured, statistics);
  }
  return groups;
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

}  // namespace vuora
