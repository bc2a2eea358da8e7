#include "lab/check/messages.h"

#include <fmt/core.h>

namespace vuora {

std::vector<JoinedMessage> join_messages(std::vector<MessageRow> rows) {
  std::ranges::stable_sort(rows, {}, [](const MessageRow& row) { return std::pair(row.channel, row.message_index); });
  std::vector<JoinedMessage> messages;
  for (const MessageRow& row : rows) {
    if (messages.empty() || messages.back().channel != row.channel || messages.back().index != row.message_index) {
      messages.push_back({.channel = row.channel, .index = row.message_index});
    }
    JoinedMessage& message = messages.back();
    if (row.stage == MessageStage::sent) message.sent_time = row.time;
    if (row.stage == MessageStage::unconfirmed) message.is_unconfirmed = true;
    if (row.stage == MessageStage::received && message.received_count++ == 0) {
      message.received_time = row.time;
      message.size_kilobits = row.size_kilobits;
    }
  }
  for (std::size_t index = messages.size(); index-- > 1;) {
    JoinedMessage& older = messages[index - 1];
    const bool is_replaceable =
        older.channel == MessageChannel::cursor || older.channel == MessageChannel::cursor_shape;
    if (is_replaceable && messages[index].channel == older.channel && older.received_count == 0) {
      older.received_time = messages[index].received_time;
    }
  }
  return messages;
}

void check_input(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  const RunRecords& run = context.run;
  ClauseResult& result = results[Clause::input_order];
  const IntervalSet exempt_periods = context.get_exemptions(session).find_intervals(Clause::input_order);
  std::vector<MessageRow> rows;
  std::ranges::copy_if(session.messages, std::back_inserter(rows),
                       [](const MessageRow& row) { return row.channel == MessageChannel::input; });
  std::int64_t last_applied_index = -1;
  for (const MessageRow& row : rows) {
    if (row.stage != MessageStage::received) continue;
    if (row.message_index < last_applied_index) {
      result.judge_case(false, [&] {
        return fmt::format("{}: input event {} was applied after event {}", run.describe_session(session),
                           row.message_index, last_applied_index);
      });
    }
    last_applied_index = row.message_index;
  }
  for (const JoinedMessage& message : join_messages(std::move(rows))) {
    const bool was_sent = message.sent_time != kNoTime;
    if (was_sent && message.received_count == 0 && !message.is_unconfirmed &&
        exempt_periods.contains(message.sent_time)) {
      ++result.exempt_count;
      continue;
    }
    result.judge_case(
        was_sent && (message.received_count == 1 || (message.received_count == 0 && message.is_unconfirmed)), [&] {
          return fmt::format("{}: input event {} was {} and applied {} times", run.describe_session(session),
                             message.index,
                             was_sent ? fmt::format("sent at {:.3f} s", to_seconds(message.sent_time)) : "never sent",
                             message.received_count);
        });
  }
}

}  // namespace vuora
