#include "gateway/admin/issue_time_log.h"

#include <fmt/core.h>

#include <sstream>
#include <utility>

#include "gateway/admin/token_request.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr std::size_t kMinFreeLineCount = 10'000;
/// Beyond this, only times in the future are kept.
constexpr std::size_t kMaxIssueTimeCount = 500'000;

}  // namespace

IssueTimeLog::IssueTimeLog(std::filesystem::path path) : path_(std::move(path)) {
  if (!exists(path_)) return;
  std::istringstream words(read_file(path_));
  SessionId session_id = 0;
  // A line that a crash has cut off has a lower time, or none.
  for (std::int64_t time_ns = 0; words >> session_id >> time_ns;) record_time(session_id, WallTime{Duration{time_ns}});
  unsaved_times_.clear();
}

void IssueTimeLog::record_time(SessionId session_id, WallTime issue_time) {
  const std::scoped_lock lock(mutex_);
  if (WallTime& time = times_[session_id]; time < issue_time) unsaved_times_[session_id] = time = issue_time;
}

WallTime IssueTimeLog::get_max_time(SessionId session_id) const {
  const std::scoped_lock lock(mutex_);
  const auto item = times_.find(session_id);
  return item != times_.end() ? item->second : WallTime{};
}

void IssueTimeLog::save_times(WallTime now) {
  std::unique_lock lock(mutex_);
  std::map<SessionId, WallTime> times = std::exchange(unsaved_times_, {});
  if (times.empty() && !has_save_failed_) return;
  const bool needs_rewrite = has_save_failed_ || times.size() > free_line_count_;
  if (needs_rewrite) {
    std::erase_if(times_, [&](const auto& item) { return item.second < now - kMaxTokenLifetime; });
    if (times_.size() > kMaxIssueTimeCount) std::erase_if(times_, [&](const auto& item) { return item.second < now; });
    times = times_;
  }
  lock.unlock();
  std::string lines;
  for (const auto& [session_id, time] : times)
    lines += fmt::format("{} {}\n", session_id, time.time_since_epoch().count());
  has_save_failed_ = true;
  if (needs_rewrite) {
    write_file_atomically(path_, lines);
    free_line_count_ = std::max(times.size(), kMinFreeLineCount);
  } else {
    append_file_durably(path_, lines, std::filesystem::perms{0600});
    free_line_count_ -= times.size();
  }
  has_save_failed_ = false;
}

}  // namespace vuora
