#include "lab/check/short_interruptions.h"

#include <map>

#include "lab/check/gateway_health.h"

namespace vuora {
namespace {

/// Less is the jitter of timers and threads.
constexpr Duration kMinInterruption = 5ms;
constexpr Duration kUplinkSamplePeriod = kMinObservedStall / 2;
/// A gateway that runs takes a sample, and reads a frame, within this time.
constexpr Duration kTimerTolerance = 1ms;
/// A gateway reads what arrived during an interruption within this time.
constexpr Duration kBacklogReadTime = 10ms;
/// A larger frame may be in transit for a whole interruption.
constexpr std::uint32_t kMaxPromptFrameBytes = 16'000;

struct FrameArrival {
  Duration time{};
  Duration due_time{};  // The capture, plus the least delay of any frame from its host.
  std::uint32_t host_index = 0;
  bool is_prompt = false;  // Nothing but an interruption delays it.
};

std::vector<FrameArrival> list_arrivals(const GatewayRecords& gateway) {
  std::vector<FrameArrival> arrivals;
  std::map<std::uint32_t, Duration> min_delays;  // By host. They include the error of its clock.
  for (const auto& [session, interval] : gateway.attached_sessions) {
    Duration& min_delay = min_delays.try_emplace(session->host_index, kEndOfTime).first->second;
    for (const CapturedRow& frame : select_rows(session->captured, interval, &CapturedRow::capture_time)) {
      const std::span<const SendRow> sends = session->find_sends(frame.frame_index);
      if (sends.size() != 1) continue;
      min_delay = std::min(min_delay, sends.front().enqueue_time - frame.capture_time);
      // A session's first frames may have waited for its move.
      arrivals.push_back(
          {sends.front().enqueue_time, frame.capture_time, session->host_index,
           frame.size_bytes <= kMaxPromptFrameBytes && frame.capture_time >= interval.begin + promise::kFrameDeadline});
    }
  }
  for (FrameArrival& arrival : arrivals) arrival.due_time += min_delays[arrival.host_index];
  std::ranges::sort(arrivals, {}, &FrameArrival::time);
  return arrivals;
}

/// The periods in which no frame arrived although some were due.
struct FrameWaits {
  std::vector<Interval> from_any_host;
  std::vector<Interval> from_two_hosts;  // The lateness of one host's desktops cannot cause these.
};

FrameWaits find_frame_waits(const std::vector<FrameArrival>& arrivals) {
  FrameWaits waits;
  for (std::size_t index = 1; index < arrivals.size(); ++index) {
    const Interval silence{arrivals[index - 1].time, arrivals[index].time};
    if (silence.get_length() < kMinInterruption) continue;
    const std::span<const FrameArrival> backlog =
        select_rows(arrivals, {silence.end, silence.end + kBacklogReadTime}, &FrameArrival::time);
    const auto find_first_due = [&](std::optional<std::uint32_t> excluded_host) {
      FrameArrival first{.due_time = kEndOfTime};
      for (const FrameArrival& arrival : backlog) {
        if (arrival.is_prompt && arrival.host_index != excluded_host && arrival.due_time < first.due_time)
          first = arrival;
      }
      return first;
    };
    const auto add_wait = [&](std::vector<Interval>& list, const FrameArrival& arrival) {
      const Interval wait = silence.clip_to({arrival.due_time, kEndOfTime});
      if (wait.get_length() >= kMinInterruption) list.push_back(wait);
    };
    const FrameArrival first = find_first_due({});
    add_wait(waits.from_any_host, first);
    add_wait(waits.from_two_hosts, find_first_due(first.host_index));
  }
  return waits;
}

/// Adds the periods without a datagram in which an uplink sample was overdue. One of `waits` may show an earlier begin.
void add_process_stalls(const GatewayRecords& gateway, const IntervalSet& waits, std::vector<Interval>& stalls) {
  for (std::size_t index = 1; index < gateway.uplink.size(); ++index) {
    const UplinkRow& previous = gateway.uplink[index - 1];
    Interval stall{previous.time + kUplinkSamplePeriod, gateway.uplink[index].time};
    if (previous.status.offered_rate == WireRate{} || stall.get_length() <= kTimerTolerance) continue;
    const std::span<const Interval> wait = waits.find_intersecting({stall.begin, stall.begin});
    if (!wait.empty()) stall.begin = std::max(wait.front().begin, previous.time);
    // The cycle that takes the late sample has already sent its datagrams.
    const auto sent = select_rows(gateway.wire, {stall.begin, stall.end - kTimerTolerance}, &WireSample::time);
    for (const WireSample& sample : sent) {
      if (sample.time - stall.begin >= kMinInterruption) stalls.push_back({stall.begin, sample.time});
      stall.begin = sample.time;
    }
    if (stall.get_length() >= kMinInterruption) stalls.push_back(stall);
  }
}

}  // namespace

std::vector<Interval> find_short_interruptions(const RunRecords& run, const GatewayRecords& gateway) {
  if (run.status.kind != RunKind::real) return {};
  auto [waits, candidates] = find_frame_waits(list_arrivals(gateway));
  add_process_stalls(gateway, IntervalSet(std::move(waits)), candidates);
  std::erase_if(candidates, [&](Interval interval) {
    return interval.get_length() > promise::kMaxStall || gateway.is_faulty(interval);
  });
  const IntervalSet found(candidates);
  std::ranges::copy(gateway.interruptions.get_intervals(), std::back_inserter(candidates));
  const IntervalSet all(std::move(candidates));
  std::vector<Interval> windows;
  for (const Interval& first : all.get_intervals()) {
    const Interval window{first.begin, first.begin + promise::kGrayWindow};
    if (all.compute_overlap(window) > promise::kMaxStall) windows.push_back(window);
  }
  const IntervalSet degraded_periods(std::move(windows));
  std::vector<Interval> interruptions = found.get_intervals();
  std::erase_if(interruptions, [&](Interval interval) { return !degraded_periods.intersects(interval); });
  return interruptions;
}

}  // namespace vuora
