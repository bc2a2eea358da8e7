#include "lab/check/starvation_check.h"

#include <fmt/core.h>

#include <map>
#include <utility>

#include "lab/check/messages.h"

namespace vuora {
namespace {

/// Returns the periods in which frames were shown without a long gap, which proves that the session had a path.
IntervalSet find_streaming_periods(const SessionRecords& session) {
  std::vector<Interval> periods;
  for (const OutcomeRow& outcome : session.outcomes) {
    if (!outcome.is_shown) continue;
    if (periods.empty() || outcome.time > periods.back().end + promise::kMaxStreamingGap) {
      periods.push_back({outcome.time, outcome.time});
    }
    periods.back().end = outcome.time;
  }
  return IntervalSet(std::move(periods));
}

class StarvationChecker {
 public:
  StarvationChecker(const CheckContext& context, const SessionRecords& session, ClauseResult& result)
      : context_(context), session_(session), result_(result), streaming_periods_(find_streaming_periods(session)) {}

  void check_channels() {
    std::map<std::pair<ChannelDirection, std::uint64_t>, EnumArray<ChannelStage, std::vector<ChannelRow>>> streams;
    for (const ChannelRow& row : session_.channels) streams[{row.direction, row.stream_id}][row.stage].push_back(row);
    for (const auto& [key, stream] : streams) {
      check_stream(stream[ChannelStage::written], stream[ChannelStage::read],
                   fmt::format("the reliable channel {}", get_enum_name(key.first)));
    }
  }

  /// A message may be lost, so a wait lasts only while later ones are sent.
  void check_messages() {
    EnumArray<MessageChannel, std::optional<Interval>> waits;
    EnumArray<MessageChannel, Duration> delivery_times;
    for (const JoinedMessage& message : join_messages(session_.messages)) {
      if (message.sent_time == kNoTime) continue;
      std::optional<Interval>& wait = waits[message.channel];
      Duration& delivery_time = delivery_times[message.channel];
      wait = Interval{wait ? wait->begin : std::max(message.sent_time, delivery_time), message.sent_time};
      if (message.received_time == kNoTime) continue;
      judge_wait({wait->begin, message.received_time}, get_enum_name(message.channel));
      delivery_time = std::max(delivery_time, message.received_time);
      wait.reset();
    }
    for (const MessageChannel channel : kEnumValues<MessageChannel>) {
      if (const std::optional<Interval>& wait = waits[channel]) judge_wait(*wait, get_enum_name(channel));
    }
  }

 private:
  void check_stream(std::span<const ChannelRow> writes, std::span<const ChannelRow> reads, std::string_view subject) {
    ChannelRow previous_read;
    for (std::size_t index = 0; index <= reads.size(); ++index) {
      const auto unread = std::ranges::upper_bound(writes, previous_read.byte_count, {}, &ChannelRow::byte_count);
      if (unread == writes.end()) return;
      const Duration begin = std::max(unread->time, previous_read.time);
      if (index < reads.size()) {
        previous_read = reads[index];
        judge_wait({begin, previous_read.time}, subject);
      } else if (!has_fault(context_.run.get_group(session_).faults,
                            {Action::restart_clients, Action::restart_desktops}, {writes.front().time, kEndOfTime})) {
        judge_wait({begin, session_.plan.stop_time}, subject);  // A restart would have ended the stream.
      }
    }
  }

  /// `wait` is a period in which `subject` had data to deliver, and delivered none.
  void judge_wait(Interval wait, std::string_view subject) {
    Interval longest;
    for (const Interval& period : streaming_periods_.find_intersecting(wait)) {
      longest = std::ranges::max(longest, period.clip_to(wait), {}, &Interval::get_length);
    }
    const Duration excess = longest.get_length() - promise::kMaxStarvationTime;
    result_.judge_timed_case(
        excess <= 0s, [&] { return context_.rig.explains_failure(session_, longest, excess); },
        [&] {
          return fmt::format("{}: {} delivered nothing for {:.3f} s from {:.3f} s, while frames were shown",
                             context_.run.describe_session(session_), subject, to_seconds(longest.get_length()),
                             to_seconds(longest.begin));
        });
  }

  const CheckContext& context_;
  const SessionRecords& session_;
  ClauseResult& result_;
  IntervalSet streaming_periods_;
};

}  // namespace

void check_starvation(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  StarvationChecker checker(context, session, results[Clause::no_starvation]);
  checker.check_channels();
  checker.check_messages();
}

}  // namespace vuora
