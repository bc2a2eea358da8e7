#pragma once

#include "core/session/gateway/session_endpoints.h"
#include "core/session/gateway/video_flow.h"

namespace vuora {

struct SessionSchedule {
  FlowState flow;
  Timestamp wake_time = kNever;
};

/// Connects one session's datagram path to the scheduler: it reports what the path could send, and writes its turns.
/// `flow` is null on a standby.
class SessionSender {
 public:
  SessionSender(ShardContext& context, const SessionEndpoints& endpoints, Timestamp now);

  [[nodiscard]] SessionSchedule compute_schedule(VideoFlow* flow, Timestamp now);
  /// Writes the burst of one turn, and its ledger intent.
  [[nodiscard]] OutgoingBurst write_burst(const VideoFlow* flow, bool is_urgent, MutableByteView output, Timestamp now);
  /// Returns the bulk traffic that was pending at the last compute_schedule.
  [[nodiscard]] WireBytes get_backlog() const { return backlog_; }

 private:
  [[nodiscard]] WireBytes get_turn_size(const VideoFlow* flow) const;

  ShardContext& context_;
  const SessionEndpoints& endpoints_;
  WireBytes backlog_;
  bool may_combine_ = false;  // The flow's only frame is within its share, so it may leave with urgent messages.
  TokenBucket urgent_limit_;
  TokenBucket token_limit_;  // At the lower `max_rate` of the two ends.
};

}  // namespace vuora
