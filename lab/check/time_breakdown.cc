#include "lab/check/time_breakdown.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

#include "lab/check/fluid_model.h"
#include "lab/check/host_tables.h"
#include "lab/check/pictures.h"

namespace vuora {
namespace {

using PhaseNames = std::array<std::string_view, kPhaseCount>;
using Milestones = std::array<Duration, kPhaseCount + 1>;

constexpr PhaseNames kLoginPhaseNames{"client's first datagram", "keyframe's capture", "its last datagram", "shown"};
constexpr PhaseNames kResumePhaseNames{"move", "keyframe's capture", "its last datagram", "shown"};
constexpr PhaseNames kFramePhaseNames{"gateway's queue", "first datagram", "last datagram", "shown"};
constexpr std::size_t kListedWaitCount = 3;
/// A host that loses less of its time delays little.
constexpr double kMinNotableStealPercent = 10;

/// Counts millions of samples without keeping each.
class PhaseCounter {
 public:
  /// A milestone that precedes the previous one, as a clock error can make it, counts as simultaneous.
  void add_case(const Milestones& milestones, Duration limit) {
    Duration previous = milestones.front();
    for (std::size_t index = 0; index < kPhaseCount; ++index) {
      const Duration time = std::max(previous, std::min(milestones.at(index + 1), milestones.back()));
      count_sample(phases_.at(index), time - std::exchange(previous, time));
    }
    count_sample(totals_, milestones.back() - milestones.front());
    count_sample(limits_, limit);
  }

  void add_unfinished_case() { ++totals_[std::numeric_limits<float>::infinity()]; }

  [[nodiscard]] PhaseTimes get_times() const {
    PhaseTimes times{.totals = convert_counts(totals_), .limits = convert_counts(limits_)};
    std::ranges::transform(phases_, times.phases.begin(), convert_counts);
    return times;
  }

 private:
  using Counts = boost::unordered_flat_map<float, std::uint32_t>;

  static void count_sample(Counts& counts, Duration time) {
    ++counts[round_up_sample(static_cast<float>(to_milliseconds(time)))];
  }

  static Distribution convert_counts(const Counts& counts) {
    Distribution distribution;
    for (const auto& [value, count] : counts) distribution.add_sample(value, count);
    return distribution;
  }

  std::array<Counts, kPhaseCount> phases_;
  Counts totals_;
  Counts limits_;
};

const SendRow* find_send(const SessionRecords& session, const OutcomeRow& outcome) {
  const std::span<const SendRow> sends = session.find_sends(outcome.frame_index);
  const auto send = std::ranges::find(sends, outcome.gateway, &SendRow::gateway);
  return send != sends.end() && send->first_send_time != kNoTime ? &*send : nullptr;
}

Duration compute_link_time(const CapturedRow& frame, const LinkSettings& link) {
  return from_seconds(compute_offered_bytes(frame) / std::max(link.capacity.bytes_per_second, 1.0));
}

/// Keeps the first kListedWaitCount of each kind.
void remove_shorter_waits(auto& waits) {
  EnumArray<WaitKind, std::size_t> counts;
  std::erase_if(waits, [&](const auto& entry) { return ++counts[entry.first.kind] > kListedWaitCount; });
}

class TimeMeter {
 public:
  explicit TimeMeter(const CheckContext& context) : context_(context), run_(context.run), frames_(run_.groups.size()) {}

  TimeBreakdown measure_sessions() {
    for (const SessionRecords& session : run_.sessions) {
      if (!session.is_judged()) continue;
      add_frames(session);
      add_login(session);
      add_resumes(session);
      add_longest_freeze(session);
      remove_shorter_waits(waits_);
    }
    TimeBreakdown breakdown{logins_.get_times(), resumes_.get_times(), {}, std::move(waits_)};
    for (const PhaseCounter& counter : frames_) breakdown.frames.push_back(counter.get_times());
    for (auto& [key, wait] : breakdown.longest_waits) {
      wait.evidence =
          find_evidence(run_.sessions[key.session_id], wait.gateway, {wait.begin, wait.begin - key.negated_length});
    }
    return breakdown;
  }

 private:
  void add_frames(const SessionRecords& session) {
    PhaseCounter& counter = frames_[session.plan.group_index];
    const Interval measured{run_.scenario.warmup, session.plan.stop_time};
    for (const OutcomeRow& outcome : session.outcomes) {
      const CapturedRow* frame = session.find_frame(outcome.frame_index);
      if (frame == nullptr || frame->is_static() || !measured.contains(frame->capture_time)) continue;
      if (!outcome.is_shown) {
        counter.add_unfinished_case();
      } else if (const SendRow* send = find_send(session, outcome)) {
        const LinkSettings& link = run_.get_group(session).link.get_settings(frame->capture_time);
        counter.add_case({frame->capture_time, send->enqueue_time, send->first_send_time, send->dequeue_time,
                          outcome.time - link.delay},
                         compute_link_time(*frame, link));
      }
    }
  }

  void add_login(const SessionRecords& session) {
    const Duration begin = session.plan.start_time;
    const auto gateway =
        session.attachments.empty() ? std::nullopt : std::optional(session.attachments.front().gateway);
    add_wait(session, WaitKind::login, {begin, session.wire.empty() ? begin : session.wire.front().time}, gateway);
  }

  void add_resumes(const SessionRecords& session) {
    for (const Attachment& attachment : session.attachments) {
      for (const Fault& fault : run_.gateways[attachment.gateway].faults) {
        const Duration begin = fault.interval.begin;
        if (!fault.permits_failover || fault.event->action == Action::drain_gateway ||
            !attachment.interval.contains(begin) || begin + promise::kMaxResumeTime > session.plan.stop_time)
          continue;
        add_wait(session, WaitKind::resume, {begin, std::min(attachment.interval.end, fault.interval.end)},
                 attachment.gateway);
        break;
      }
    }
  }

  /// The wait ends with the first shown frame that was captured after `first_phase` began.
  void add_wait(const SessionRecords& session, WaitKind kind, Interval first_phase, std::optional<GatewayId> gateway) {
    PhaseCounter& counter = kind == WaitKind::login ? logins_ : resumes_;
    const Duration begin = first_phase.begin;
    for (const OutcomeRow& outcome : session.find_outcomes_since(begin)) {
      const CapturedRow* frame = session.find_frame(outcome.frame_index);
      if (!outcome.is_shown || frame == nullptr || frame->capture_time < begin) continue;
      if (kind == WaitKind::resume && outcome.gateway == gateway && frame->capture_time < first_phase.end) continue;
      const SendRow* send = find_send(session, outcome);
      const LinkSettings& link = run_.get_group(session).link.get_settings(begin);
      const Milestones milestones{begin, std::min(first_phase.end, frame->capture_time), frame->capture_time,
                                  send != nullptr ? send->dequeue_time : frame->capture_time, outcome.time};
      counter.add_case(milestones, (2 * link.delay) + compute_link_time(*frame, link));
      Milestones lengths{};
      std::adjacent_difference(milestones.begin(), milestones.end(), lengths.begin());
      const std::size_t longest_index = std::max_element(lengths.begin() + 1, lengths.end()) - lengths.begin() - 1;
      const PhaseNames& names = kind == WaitKind::login ? kLoginPhaseNames : kResumePhaseNames;
      waits_[{kind, begin - outcome.time, session.plan.session_id}] = {begin, gateway,
                                                                       fmt::format("to {}", names.at(longest_index))};
      return;
    }
    counter.add_unfinished_case();
    waits_[{kind, -kEndOfTime, session.plan.session_id}] = {begin, gateway};
  }

  void add_longest_freeze(const SessionRecords& session) {
    std::optional<Picture> longest;
    for (const Picture& picture : list_all_pictures(run_, session)) {
      if (picture.frame == nullptr || picture.shown.end <= run_.scenario.warmup) continue;
      if (!longest || picture.get_frozen_time() > longest->get_frozen_time()) longest = picture;
    }
    if (!longest) return;
    const Duration length = longest->get_frozen_time();
    waits_[{WaitKind::freeze, -length, session.plan.session_id}] = {longest->shown.end - length, longest->gateway};
  }

  /// Lists what the records show to have gone wrong around the session in `interval`.
  [[nodiscard]] std::string find_evidence(const SessionRecords& session, std::optional<GatewayId> gateway_id,
                                          Interval interval) const {
    std::vector<std::string> items;
    const auto add_overlap = [&](std::string_view name, const IntervalSet& periods) {
      const Duration overlap = periods.compute_overlap(interval.clip_to({0s, run_.scenario.duration}));
      if (overlap > 0s) items.push_back(fmt::format("{} for {:.0f} ms", name, to_milliseconds(overlap)));
    };
    const auto add_faults = [&](std::span<const Fault> faults) {
      const auto fault =
          std::ranges::find_if(faults, [&](const Fault& item) { return item.interval.intersects(interval); });
      if (fault != faults.end()) items.emplace_back(get_enum_name(fault->event->action));
    };
    const auto add_steal = [&](std::string_view name, std::uint32_t host_index) {
      const double percent = compute_steal_percent(run_, host_index, interval).value_or(0);
      if (percent >= kMinNotableStealPercent)
        items.push_back(fmt::format("{} host {} lost {:.0f}%", name, host_index, percent));
    };
    if (gateway_id) {
      const GatewayRecords& gateway = run_.gateways[*gateway_id];
      add_faults(gateway.faults);
      add_overlap("gateway stalled", gateway.stalls);
      add_overlap("gateway hung", gateway.hangs);
      const Interval window{interval.begin, interval.begin + promise::kShareWindow};
      const double load =
          gateway.sum_wire_bytes(window) / promise::kShareWindow / run_.get_usable_rate(*gateway_id, window.begin);
      if (load >= kMinSaturatedLoad) items.push_back(fmt::format("uplink at {:.0f}%", 100 * load));
      const WireRate pacing_rate = gateway.compute_mean_pacing_rate(window).value_or(run_.get_pacing_rate());
      if (pacing_rate < run_.get_pacing_rate() * (1 - promise::kShareTolerance))
        items.push_back(fmt::format("pacing rate lowered to {:.0f} Mbps", pacing_rate.to_mbps()));
      add_steal("gateway's", gateway.host_index);
    }
    add_faults(run_.get_group(session).faults);
    add_overlap("link degraded", run_.links[session.plan.link_index].degradations);
    add_overlap("rig late", context_.rig.get_late_periods(session));
    add_steal("session's", session.host_index);
    const std::size_t drop_count = select_rows(session.drops, interval, &RelayDropRow::time).size();
    if (drop_count > 0) items.push_back(fmt::format("{} drops", drop_count));
    return items.empty() ? "none" : fmt::format("{}", fmt::join(items, "; "));
  }

  const CheckContext& context_;
  const RunRecords& run_;
  PhaseCounter logins_;
  PhaseCounter resumes_;
  std::vector<PhaseCounter> frames_;
  std::map<WaitKey, WaitDetails> waits_;
};

void add_phase_rows(ResultTable& table, std::string_view subject, const PhaseNames& names, const PhaseTimes& times) {
  if (times.totals.get_sample_count() == 0) return;
  const auto add_row = [&](const std::string& phase, const Distribution& values) {
    table.add_row({{"of", subject},
                   {"phase", phase},
                   {"count", values.get_sample_count()},
                   {"p50_ms", values.compute_quantile(0.5)},
                   {"p90_ms", values.compute_quantile(0.9)},
                   {"p99_ms", values.compute_quantile(0.99)},
                   {"max_ms", values.compute_quantile(1)}});
  };
  for (std::size_t index = 0; index < kPhaseCount; ++index)
    add_row(fmt::format("to {}", names.at(index)), times.phases.at(index));
  add_row("all", times.totals);
  add_row("limit", times.limits);
}

}  // namespace

TimeBreakdown measure_time_breakdown(const CheckContext& context) { return TimeMeter(context).measure_sessions(); }

std::vector<ResultTable> build_time_tables(const RunRecords& run, const TimeBreakdown& breakdown,
                                           std::span<const GroupStatistics> groups) {
  ResultTable phases{
      "phases", "Where the time goes (limit: the frame's time on its link, plus a round trip for a login or a resume)"};
  PhaseTimes light_frames;
  PhaseTimes other_frames;
  for (std::size_t index = 0; index < groups.size(); ++index)
    merge_value(groups[index].is_light ? light_frames : other_frames, breakdown.frames[index]);
  add_phase_rows(phases, "login", kLoginPhaseNames, breakdown.logins);
  add_phase_rows(phases, "light frame", kFramePhaseNames, light_frames);
  add_phase_rows(phases, "other frame", kFramePhaseNames, other_frames);
  add_phase_rows(phases, "resume", kResumePhaseNames, breakdown.resumes);

  ResultTable table{"longest_waits", "Who was last, and what the records show meanwhile"};
  std::map<WaitKey, WaitDetails> waits = breakdown.longest_waits;
  remove_shorter_waits(waits);
  for (const auto& [key, wait] : waits) {
    const SessionRecords& session = run.sessions[key.session_id];
    const bool is_endless = key.negated_length == -kEndOfTime;
    table.add_row(
        {{"wait", get_enum_name(key.kind)},
         {"session", key.session_id},
         {"group", run.scenario.groups[session.plan.group_index].name},
         {"host", session.host_index},
         {"gateway", wait.gateway},
         {"time_s", to_seconds(wait.begin)},
         {"length_ms", is_endless ? std::numeric_limits<double>::infinity() : to_milliseconds(-key.negated_length)},
         {"longest_phase", wait.longest_phase},
         {"evidence", wait.evidence}});
  }
  return {phases, table};
}

}  // namespace vuora
