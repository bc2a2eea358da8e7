#include "core/session/gateway/monitor_recovery.h"

#include <bit>
#include <boost/container/static_vector.hpp>

#include "core/protocol/monitors.h"

namespace vuora {
namespace {

/// As KeyframeAdmission repeats a grant that goes unanswered.
constexpr Duration kMonitorRetryInterval = 1s;
/// The first monitor answers a grant from before the others were opened within this time.
constexpr Duration kEarlyAnswerTimeout = 150ms;
/// Whatever made an answer late or incomplete, a smaller one is less exposed to it.
constexpr int kMaxBudgetHalvingCount = 4;

}  // namespace

MonitorRecovery::MonitorRecovery(ClientConnection& connection, EncoderControl& encoder, FrameQueue& queue,
                                 std::optional<FrameIndex> newest_index, FrameIndex newest_keyframe_index,
                                 Timestamp now)
    : connection_(connection), encoder_(encoder), queue_(queue) {
  queue_.track_monitors();
  const KeyframeAdmission& admission = encoder_.get_admission();
  for (Monitor& monitor : monitors_) monitor.keyframe_size = admission.get_last_keyframe_size();
  Monitor& first = monitors_[0];
  first.newest_index = newest_index;
  first.newest_keyframe_index = first.newest_recovery_index = newest_keyframe_index;
  first.needs_keyframe = !newest_index;
  if (!admission.is_awaiting_answer()) return;
  first.granted_count = 1;
  first.retry_time = now + kEarlyAnswerTimeout;
}

void MonitorRecovery::inherit_chains(const InheritedPicture& picture, FrameIndex first_index) {
  for (MonitorId monitor_id = 0; monitor_id < kMaxMonitorCount && first_index > 0; ++monitor_id) {
    const std::optional<FrameIndex> index = picture.get_change_index(monitor_id);
    if (!index) continue;
    Monitor& monitor = monitors_[monitor_id];
    monitor.newest_index = std::min(*index, first_index - 1);
    monitor.newest_recovery_index = first_index;
    monitor.needs_keyframe = false;
    queue_.inherit_head(monitor_id, *monitor.newest_index);
  }
}

void MonitorRecovery::set_open_monitors(MonitorMask monitors) {
  open_monitors_ = monitors;
  for (MonitorId monitor_id = 0; monitor_id < kMaxMonitorCount; ++monitor_id) {
    Monitor& monitor = monitors_[monitor_id];
    if ((monitors & get_monitor_bit(monitor_id)) == 0) monitor = {.keyframe_size = monitor.keyframe_size};
  }
}

bool MonitorRecovery::record_frame(Frame& frame, WireBytes wire_size) {
  const FrameDescriptor& descriptor = frame.descriptor;
  Monitor& monitor = monitors_[descriptor.monitor_id];
  frame_monitor_ids_[descriptor.index % frame_monitor_ids_.size()] = descriptor.monitor_id;
  const bool is_answer = monitor.granted_count > 0 && (descriptor.is_keyframe() || descriptor.get_reference_index() ==
                                                                                       monitor.granted_reference_index);
  encoder_.record_monitor_frame(frame, wire_size, is_answer ? std::exchange(monitor.granted_count, 0) : 0);
  monitor.newest_index = descriptor.index;
  monitor.is_newest_frame_missing = false;
  monitor.refresh_time = kNever;
  if (descriptor.is_keyframe()) {
    monitor.newest_keyframe_index = monitor.newest_recovery_index = descriptor.index;
    monitor.needs_keyframe = false;
    if (is_answer) monitor.keyframe_size = {static_cast<std::int64_t>(frame.get_body_size())};
    if (!is_answer) storm_monitor_id_ = descriptor.monitor_id;
  }
  if (!is_answer) return false;
  monitor.newest_recovery_index = descriptor.index;
  monitor.retry_time = Timestamp::min();
  frame.recovery_attempt = ++monitor.attempt_count;
  return true;
}

void MonitorRecovery::handle_desktop_loss(const LossNotice& notice, Timestamp now) {
  if (notice.monitor_id.value_or(kMaxMonitorCount) >= kMaxMonitorCount) return;
  Monitor& monitor = monitors_[*notice.monitor_id];
  if (notice.reason == LossReason::encoder_dropped) {
    monitor.refresh_time =
        now + (monitor.newest_index == monitor.newest_keyframe_index ? kKeyframeRefreshDelay : kRefreshDelay);
  } else {
    monitor.is_newest_frame_missing = true;
  }
}

MonitorStatus MonitorRecovery::get_client_status(MonitorId monitor_id) const {
  // Until the client confirms this epoch, its status describes the previous one.
  return connection_.is_epoch_confirmed() ? get_monitor_status(connection_.get_client_status(), monitor_id)
                                          : MonitorStatus{};
}

bool MonitorRecovery::handle_client_status(Timestamp now) {
  if (const std::optional<FrameIndex> index = connection_.get_path().get_status().newest_incomplete_index) {
    monitors_[frame_monitor_ids_[*index % frame_monitor_ids_.size()]].incomplete_index = index;
  }
  bool has_new_loss = false;
  for (MonitorId monitor_id = 0; (open_monitors_ >> monitor_id) != 0; ++monitor_id) {
    const MonitorStatus status = get_client_status(monitor_id);
    Monitor& monitor = monitors_[monitor_id];
    if (status.last_decoded_index >= monitor.newest_recovery_index && !status.newest_late_index)
      monitor.attempt_count = 0;
    if (!status.last_undecodable_index || !queue_.is_decodable(*status.last_undecodable_index)) continue;
    queue_.invalidate_frame(*status.last_undecodable_index, now);
    has_new_loss = true;
  }
  return has_new_loss;
}

Timestamp MonitorRecovery::get_request_time(MonitorId monitor_id, bool is_frozen) const {
  if ((open_monitors_ & get_monitor_bit(monitor_id)) == 0) return kNever;
  const Monitor& monitor = monitors_[monitor_id];
  if (monitor.needs_keyframe || queue_.needs_recovery(monitor_id) || encoder_.needs_continuation_grant(monitor_id))
    return monitor.retry_time;
  const MonitorStatus client = get_client_status(monitor_id);
  const std::optional<FrameIndex> next_index = connection_.get_client_status().next_frame_index;
  const bool is_settled = next_index > monitor.newest_index;
  // A static monitor sends no later frame that would replace a lost or late one.
  const bool is_stale =
      (monitor.is_newest_frame_missing && is_settled) || client.newest_late_index >= monitor.newest_index;
  // The loss report precedes the client's verdict, which a late fragment may still reverse.
  const bool is_incomplete =
      monitor.incomplete_index >= monitor.newest_recovery_index && client.last_decoded_index < monitor.incomplete_index;
  // A monitor resumes at a keyframe that is shown, also after its decoder has failed.
  const bool lacks_keyframe =
      connection_.is_epoch_confirmed() && !client.last_decoded_index && next_index > monitor.newest_keyframe_index;
  const bool is_outdated = client.last_decoded_index < monitor.newest_index || client.newest_late_index;
  if (is_stale || is_incomplete || lacks_keyframe || (is_frozen && is_outdated)) return monitor.retry_time;
  return is_settled ? std::max(monitor.refresh_time, monitor.retry_time) : kNever;
}

Timestamp MonitorRecovery::get_request_time(bool has_standing_queue) const {
  const bool is_frozen = encoder_.needs_freeze_grant(has_standing_queue);
  Timestamp time = kNever;
  for (MonitorId monitor_id = 0; (open_monitors_ >> monitor_id) != 0; ++monitor_id) {
    time = std::min(time, get_request_time(monitor_id, is_frozen));
  }
  return time;
}

void MonitorRecovery::poll_grants(EndpointStream& desktop, const ServiceForecast& forecast, Duration send_budget,
                                  bool has_standing_queue) {
  const bool is_frozen = encoder_.needs_freeze_grant(has_standing_queue);
  boost::container::static_vector<MonitorId, kMaxMonitorCount> requests;
  for (MonitorId monitor_id = 0; monitor_id < kMaxMonitorCount; ++monitor_id) {
    if (get_request_time(monitor_id, is_frozen) <= forecast.now) requests.push_back(monitor_id);
  }
  if (requests.empty()) return;
  // A monitor's storm of keyframes replaces only its own grants.
  queue_.set_broken_chain(requests.size() > 1 || requests.front() != storm_monitor_id_);
  const std::optional<KeyframeGrant> grant = encoder_.poll_grant(queue_, forecast, send_budget);
  if (!grant) return;
  std::ranges::sort(requests, {},
                    [&](MonitorId monitor_id) { return std::pair(monitors_[monitor_id].grant_time, monitor_id); });
  requests.resize(count_fitting_answers({requests.data(), requests.size()}, grant->byte_budget));
  const auto count = static_cast<int>(requests.size());
  for (const MonitorId monitor_id : requests) {
    desktop.send_message(create_grant(monitor_id, grant->byte_budget / count, count, forecast.now));
  }
}

std::size_t MonitorRecovery::count_fitting_answers(std::span<const MonitorId> requests, PayloadBytes budget) const {
  std::size_t count = 0;
  PayloadBytes total_size;
  for (const MonitorId monitor_id : requests) {
    const PayloadBytes size = monitors_[monitor_id].keyframe_size;
    total_size += encoder_.get_admission().obeys_budgets() ? kMinKeyframeBudget : size.count > 0 ? size : budget;
    if (total_size > budget) break;
    ++count;
  }
  return std::max<std::size_t>(count, 1);
}

KeyframeGrant MonitorRecovery::create_grant(MonitorId monitor_id, PayloadBytes budget, int granted_count,
                                            Timestamp now) {
  Monitor& monitor = monitors_[monitor_id];
  const std::optional<FrameIndex> decoded_index = get_client_status(monitor_id).last_decoded_index;
  const bool has_reference = encoder_.permits_reference_recovery(monitor_id) && !monitor.needs_keyframe &&
                             decoded_index && queue_.is_decodable(*decoded_index);
  monitor.granted_reference_index = has_reference ? decoded_index : std::nullopt;
  monitor.granted_count = granted_count;
  monitor.grant_time = now;
  monitor.retry_time = now + kMonitorRetryInterval;
  const int divisor = 1 << std::clamp(monitor.attempt_count - 1, 0, kMaxBudgetHalvingCount);
  return {std::max(budget / divisor, kMinKeyframeBudget), monitor.granted_reference_index, monitor_id};
}

}  // namespace vuora
