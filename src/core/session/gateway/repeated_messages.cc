#include "core/session/gateway/repeated_messages.h"

namespace vuora {
namespace {

/// More ranges than 60 fps produces before the idle timeout closes a silent client.
constexpr std::size_t kMaxNoticeCount = 1'024;
/// Fits one datagram. The client reports outcomes in order, so it needs the oldest ones first.
constexpr std::size_t kMaxNoticesPerSend = 48;
/// The others take turns at this many for each send, so that a backlog does not cost a round trip for each datagram.
constexpr std::ptrdiff_t kMaxBacklogNoticesPerSend = 256;

/// A recovery frame waits at the client for the notices before it, so a lost one is repeated well within its deadline.
constexpr Duration kMaxNoticeInterval = 40ms;
/// Admits a 1,000 Hz pointer.
constexpr WireRate kCursorRateLimit = WireRate::from_mbps(1.2);
/// A slow session's pointer gets this fraction of what the smallest frames leave, but at least about 60 updates a
/// second.
constexpr double kMaxCursorRateFraction = 0.25;
constexpr WireRate kMinCursorRateLimit = WireRate::from_mbps(0.075);
constexpr WireRate kSmallestFramesRate = WireRate::from_mbps(0.2);
constexpr Duration kCursorLimitDepth = 20ms;
/// Duplicates of larger updates, such as cursor images, could exhaust the rate limit.
constexpr std::size_t kMaxDuplicatedCursorSize = 100;

}  // namespace

void LossNoticeSender::add_notice(const LossNotice& notice, Timestamp send_time) {
  if (get_unacknowledged_notices().size() == kMaxNoticeCount) {
    // The client waits for a notice of every index, so the two oldest merge.
    const FrameIndex first_index = notices_[0].first_index;
    const FrameIndex end_index = std::max(notices_[0].get_end_index(), notices_[1].get_end_index());
    *notices_.erase(notices_.begin()) = {first_index, static_cast<std::uint32_t>(end_index - first_index),
                                         LossReason::unknown};
  }
  const auto position = std::ranges::upper_bound(notices_, notice.first_index, {}, &LossNotice::first_index);
  LossNotice* const previous = position == notices_.begin() ? nullptr : &*std::prev(position);
  // A backlog stays short by naming no monitors, unless the client must report the loss for its monitor.
  const bool may_omit_monitor = notices_.size() >= kMaxNoticesPerSend && notice.reason != LossReason::late;
  if (previous != nullptr && previous->reason == notice.reason && previous->get_end_index() == notice.first_index &&
      (previous->monitor_id == notice.monitor_id || may_omit_monitor)) {
    if (previous->monitor_id != notice.monitor_id) previous->monitor_id.reset();
    previous->frame_count += notice.frame_count;
  } else {
    notices_.insert(position, notice);
  }
  send_time_ = std::min(send_time_, send_time);
  has_unsent_notice_ = true;
}

void LossNoticeSender::send_notices(Timestamp now) {
  if (get_send_time() == kNever) return;
  const std::span<const LossNotice> notices = get_unacknowledged_notices();
  const std::size_t max_count = connection_.get_replication_window().is_open(now) ? kMaxNoticesPerSend : 0;
  for (const LossNotice& notice : notices.first(std::min(notices.size(), max_count))) {
    connection_.send_message(notice);
  }
  if (max_count > 0) has_unsent_notice_ = false;
  if (max_count > 0 && notices.size() > max_count && !connection_.is_silent(now))
    send_backlog(notices.subspan(max_count), now);
  const Duration interval = std::min(connection_.get_path().get_status().retransmission_timeout, kMaxNoticeInterval);
  send_time_ = notices.empty() ? kNever : now + interval + (connection_.get_tolerance() / 4);
}

void LossNoticeSender::send_backlog(std::span<const LossNotice> notices, Timestamp now) {
  if (now >= backlog_repeat_time_) {
    backlog_index_ = 0;
    backlog_repeat_time_ = kNever;
  }
  const auto first = std::ranges::lower_bound(notices, backlog_index_, {}, &LossNotice::first_index);
  const auto end = std::ranges::next(first, kMaxBacklogNoticesPerSend, notices.end());
  for (const LossNotice& notice : std::span(first, end)) {
    if (!connection_.send_message(notice)) return;
    backlog_index_ = notice.first_index + 1;
  }
  if (end != notices.end()) return;
  backlog_repeat_time_ =
      std::min(backlog_repeat_time_, now + connection_.get_path().get_status().retransmission_timeout);
}

std::span<const LossNotice> LossNoticeSender::get_unacknowledged_notices() {
  const FrameIndex next_index = connection_.get_client_status().next_frame_index.value_or(0);
  std::erase_if(notices_, [&](const LossNotice& notice) { return notice.get_end_index() <= next_index; });
  return notices_;
}

CursorSender::CursorSender(ClientConnection& connection, Timestamp now)
    : connection_(connection), rate_limit_(kCursorRateLimit, kCursorLimitDepth, now) {}

void CursorSender::set_session_rate(WireRate rate) {
  rate_limit_.set_rate(
      std::clamp((rate - kSmallestFramesRate) * kMaxCursorRateFraction, kMinCursorRateLimit, kCursorRateLimit));
}

bool CursorSender::set_cursor(const CursorUpdate& update, Timestamp now) {
  const bool is_limited = !is_sent_ && rate_limit_.get_ready_time() > now;
  if (!is_sent_) {
    connection_.record_discard(DiscardCause::superseded,
                               connection_.get_path().compute_message_traffic(payload_.size()));
  }
  index_ = update.index;
  payload_.assign(update.payload.begin(), update.payload.end());
  is_sent_ = false;
  send_time_ = std::max(now, rate_limit_.get_ready_time());
  return !is_limited;
}

void CursorSender::send_cursor(Timestamp now) {
  const PathSender& path = connection_.get_path();
  send_time_ = now + path.get_status().retransmission_timeout + (connection_.get_tolerance() / 4);
  if (!connection_.get_replication_window().is_open(now)) return;
  if (!is_sent_ && path.is_lossy() && payload_.size() <= kMaxDuplicatedCursorSize)
    send_time_ = now + kMessageDuplicateDelay;
  is_sent_ = true;
  rate_limit_.charge_bytes(path.compute_message_traffic(payload_.size()).wire_bytes, now);
  send_time_ = std::max(send_time_, rate_limit_.get_ready_time());
  connection_.send_message(CursorUpdate{.index = index_, .payload = payload_});
}

}  // namespace vuora
