#include "lab/check/link_history.h"

#include "lab/check/promise_limits.h"

namespace vuora {

LinkHistory::LinkHistory(const Scenario& scenario, std::size_t group_index)
    : end_time_(scenario.duration + promise::kMaxResumeTime),
      phases_{{{-kEndOfTime, kEndOfTime}, &scenario.groups[group_index].link}} {
  for (const Event& event : scenario.events) {
    if (event.action != Action::set_link || event.group_index != group_index) continue;
    phases_.back().interval.end = event.time;
    phases_.push_back({{event.time, kEndOfTime}, &event.link});
  }
  outages_ = find_periods([](const LinkSettings& /*link*/, WireRate capacity) { return capacity == WireRate{}; });
}

IntervalSet LinkHistory::find_shared_periods(
    std::span<const Duration> start_times,
    const std::function<bool(const LinkSettings&, WireRate, int)>& predicate) const {
  std::vector<Interval> periods;
  for (Duration time{}; time < end_time_;) {
    Segment segment = find_segment(time);
    const int session_count = count_started_sessions(start_times, time);
    if (session_count < std::ssize(start_times))
      segment.end_time = std::min(segment.end_time, start_times[session_count]);
    if (predicate(get_settings(time), segment.capacity, session_count)) periods.push_back({time, segment.end_time});
    time = segment.end_time;
  }
  return IntervalSet(std::move(periods));
}

IntervalSet LinkHistory::find_degradations(std::span<const Duration> start_times) const {
  return find_shared_periods(start_times, [](const LinkSettings& link, WireRate capacity, int session_count) {
    return capacity.to_mbps() / (session_count + link.cross_traffic_flows) < promise::kMinResumeMbps ||
           link.loss_percent > promise::kMaxResumeLossPercent || link.jitter >= promise::kFrameDeadline;
  });
}

IntervalSet LinkHistory::find_picture_outages(std::span<const Duration> start_times) const {
  return find_shared_periods(start_times, [](const LinkSettings& /*link*/, WireRate capacity, int session_count) {
    return capacity < WireRate::from_mbps(promise::kMinPictureMbps * session_count);
  });
}

IntervalSet LinkHistory::find_periods(const std::function<bool(const LinkSettings&, WireRate)>& predicate) const {
  return find_shared_periods({}, [&](const LinkSettings& link, WireRate capacity, int /*session_count*/) {
    return predicate(link, capacity);
  });
}

double LinkHistory::compute_known_capacity(Interval step) const {
  const Duration memory = std::max(promise::kCapacityMemory, 4 * get_settings(step.begin).delay);
  double bytes = compute_capacity(step);
  for (Duration time = std::max(step.begin - memory, Duration{}); time < step.begin;) {
    const Segment segment = find_segment(time);
    bytes = std::min(bytes, segment.capacity.bytes_per_second * to_seconds(step.get_length()));
    time = segment.end_time;
  }
  return bytes;
}

WireBytes LinkHistory::get_bucket_size(Duration time) const {
  const LinkSettings& link = get_settings(time);
  const bool is_policed = link.policer_rate && (link.capacity_trace || *link.policer_rate < link.capacity);
  return is_policed ? link.policer_burst_size : link.shaper_burst_size;
}

LinkHistory::DelayRange LinkHistory::find_delay_range(Interval interval) const {
  const Phase* phase = &find_phase(interval.begin);
  DelayRange range{phase->settings->delay, phase->settings->delay};
  while (phase != &phases_.back() && phase->interval.end <= interval.end) {
    const Duration delay = (++phase)->settings->delay;
    range = {std::min(range.minimum, delay), std::max(range.maximum, delay)};
  }
  return range;
}

Duration LinkHistory::compute_propagation_delay(Interval transit) const {
  Duration delay{};
  for (const Phase& phase : std::span(&find_phase(transit.begin - 1s), &find_phase(transit.end) + 1)) {
    delay = std::max(delay, phase.settings->delay - std::max(transit.begin - phase.interval.end, Duration{}));
  }
  return delay;
}

double LinkHistory::compute_capacity(Interval interval) const {
  double bytes = 0;
  for (Duration time = interval.begin; time < interval.end;) {
    const Segment segment = find_segment(time);
    bytes += segment.capacity.bytes_per_second * to_seconds(interval.compute_overlap({time, segment.end_time}));
    time = segment.end_time;
  }
  return bytes;
}

bool LinkHistory::is_steady(Interval interval) const {
  const Phase& phase = find_phase(interval.begin);
  const LinkSettings& link = *phase.settings;
  return interval.end <= phase.interval.end && !link.capacity_trace && link.hold == 0s && link.loss_percent < 100;
}

const LinkHistory::Phase& LinkHistory::find_phase(Duration time) const {
  return *std::partition_point(phases_.begin(), phases_.end() - 1,
                               [&](const Phase& phase) { return phase.interval.end <= time; });
}

LinkHistory::Segment LinkHistory::find_segment(Duration time) const {
  const Phase& phase = find_phase(time);
  const LinkSettings& link = *phase.settings;
  Segment segment{link.capacity, phase.interval.end};
  if (const auto& trace = link.capacity_trace) {
    const Duration offset = time % trace->period;
    const auto next_bin = std::ranges::upper_bound(trace->bins, offset, {}, &CapacityBin::start_time);
    const Duration end_offset = next_bin == trace->bins.end() ? trace->period : next_bin->start_time;
    segment = {std::prev(next_bin)->capacity, std::min(segment.end_time, time - offset + end_offset)};
  }
  if (link.hold > 0s) {  // A hold starts at each positive multiple of the interval.
    const Duration offset = time % link.hold_interval;
    const bool is_held = time >= link.hold_interval && offset < link.hold;
    segment.end_time = std::min(segment.end_time, time - offset + (is_held ? link.hold : link.hold_interval));
    if (is_held) segment.capacity = {};
  }
  if (link.policer_rate) segment.capacity = std::min(segment.capacity, *link.policer_rate);
  if (link.loss_percent >= 100) segment.capacity = {};
  return segment;
}

}  // namespace vuora
