#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "core/protocol/token.h"

namespace vuora {

/// An observer's request for the desktop of the observed session, or the refusal that answers it.
struct ObserverNotice {
  SessionId observer_id = 0;
  SessionId observed_session_id = 0;
  std::optional<TokenClaims> request;  // The observer's claims. Unset in a refusal.
  ObserverRefusalReason refusal_reason = ObserverRefusalReason::observers_disabled;
  Timestamp time;

  [[nodiscard]] SessionId get_receiver_id() const { return request ? observed_session_id : observer_id; }
};

/// The notices for the sessions of one shard. Thread-safe. It may drop a notice, because requests are repeated.
class ObserverMailbox {
 public:
  /// A shard that has sessions takes its notices far sooner. One without any takes none.
  static constexpr Duration kNoticeLifetime = 1s;
  static constexpr std::size_t kMaxNoticeCount = 4'096;

  void post_notice(ObserverNotice notice);
  [[nodiscard]] bool has_notices() const { return has_notices_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::deque<ObserverNotice> take_notices(Timestamp now);

 private:
  std::atomic<bool> has_notices_ = false;
  std::mutex mutex_;
  std::deque<ObserverNotice> notices_;
};

}  // namespace vuora
