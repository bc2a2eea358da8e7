#pragma once

#include "core/base/token_bucket.h"
#include "core/session/gateway/client_connection.h"

namespace vuora {

/// Repeats loss notices to the client until its status has passed them.
class LossNoticeSender {
 public:
  explicit LossNoticeSender(ClientConnection& connection) : connection_(connection) {}

  /// The notice is first sent at `send_time` at the latest.
  void add_notice(const LossNotice& notice, Timestamp send_time);
  /// Sends the unacknowledged notices, also before get_send_time.
  void send_notices(Timestamp now);
  [[nodiscard]] Timestamp get_send_time() const { return connection_.is_epoch_current() ? send_time_ : kNever; }
  [[nodiscard]] bool has_unsent_notice() const { return has_unsent_notice_; }
  [[nodiscard]] std::span<const LossNotice> get_unacknowledged_notices();

 private:
  void send_backlog(std::span<const LossNotice> notices, Timestamp now);

  ClientConnection& connection_;
  Timestamp send_time_ = kNever;
  bool has_unsent_notice_ = false;
  FrameIndex backlog_index_ = 0;  // Where the next send continues among the notices beyond the oldest ones.
  Timestamp backlog_repeat_time_ = kNever;
  std::vector<LossNotice> notices_;  // In index order.
};

/// Repeats the newest cursor update until the client acknowledges it. Updates over the rate limit replace each other.
class CursorSender {
 public:
  CursorSender(ClientConnection& connection, Timestamp now);

  /// Limits the updates to a part of `rate`, which is the most that the session may send.
  void set_session_rate(WireRate rate);
  /// Returns false if the update replaced one that the rate limit was holding.
  bool set_cursor(const CursorUpdate& update, Timestamp now);
  void send_cursor(Timestamp now);
  [[nodiscard]] Timestamp get_send_time() const {
    return connection_.is_epoch_current() && connection_.get_client_status().next_cursor_index <= index_ ? send_time_
                                                                                                         : kNever;
  }

 private:
  ClientConnection& connection_;
  Timestamp send_time_ = kNever;
  std::uint64_t index_ = 0;
  bool is_sent_ = true;
  ByteVector payload_;
  TokenBucket rate_limit_;
};

}  // namespace vuora
