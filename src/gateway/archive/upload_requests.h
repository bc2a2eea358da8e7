#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <optional>
#include <set>

#include "core/base/time.h"
#include "core/protocol/types.h"
#include "platform/io/clock.h"

namespace vuora {

/// Combines the queries that wait for an upload, and bounds the time that their uploads take. Thread-safe.
class UploadRequests {
 public:
  /// Unset for every session.
  using SessionIds = std::optional<std::set<SessionId>>;

  /// Returns the receipt of the next upload.
  [[nodiscard]] std::shared_future<std::uint64_t> add_request(std::optional<SessionId> session_id) {
    const std::scoped_lock lock(mutex_);
    if (!pending_) pending_ = Batch{};
    if (!session_id) pending_->session_ids.reset();
    if (pending_->session_ids) pending_->session_ids->insert(session_id.value());
    return pending_->receipt;
  }

  /// Calls `upload` for the pending requests if the budget permits. Returns when to call it again.
  Timestamp serve_requests(const std::function<std::uint64_t(const SessionIds&)>& upload) {
    const Timestamp start_time = get_monotonic_time();
    std::unique_lock lock(mutex_);
    if (!pending_) return kNever;
    if (start_time < next_upload_time_) return next_upload_time_;
    Batch batch = std::exchange(pending_, std::nullopt).value();
    lock.unlock();
    try {
      batch.result.set_value(upload(batch.session_ids));
    } catch (const std::runtime_error&) {
      batch.result.set_exception(std::current_exception());
    }
    const Timestamp end_time = get_monotonic_time();
    lock.lock();
    return next_upload_time_ = end_time + std::min(kIdleFactor * (end_time - start_time), kMaxIdleDuration);
  }

 private:
  /// Queries occupy the archive connection for about a quarter of the time at most.
  static constexpr int kIdleFactor = 3;
  static constexpr Duration kMaxIdleDuration = 1s;

  struct Batch {
    SessionIds session_ids{std::in_place};
    std::promise<std::uint64_t> result;
    std::shared_future<std::uint64_t> receipt = result.get_future();
  };

  std::mutex mutex_;
  std::optional<Batch> pending_;
  Timestamp next_upload_time_ = Timestamp::min();
};

}  // namespace vuora
