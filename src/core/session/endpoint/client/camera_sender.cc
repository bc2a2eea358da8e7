#include "core/session/endpoint/client/camera_sender.h"

#include "core/base/error.h"

namespace vuora {
namespace {

// An encoder that uses its target keeps about 20 ms of backlog, without which the pacer could not find the capacity.
constexpr double kCameraRateFraction = 1.2;
// The target falls to 0 as the unsent bytes approach this duration, which leaves the rest of the deadline to repair.
constexpr Duration kMaxCameraBacklog = 120ms;
constexpr Duration kCameraKeyframeDuration = 80ms;
constexpr PayloadRate kMaxCameraRate = PayloadRate::from_mbps(25);

}  // namespace

CameraTarget CameraSender::compute_target(std::optional<Duration> round_trip, Timestamp now) {
  if (!round_trip || is_stalled(*round_trip, now)) return {};
  const PayloadRate rate = std::min(channel_.estimate_rate(), kMaxCameraRate);
  const double free_fraction = 1 - (to_seconds(channel_.get_unsent_size() / rate) / to_seconds(kMaxCameraBacklog));
  if (free_fraction <= 0) return {};
  const PayloadBytes budget = std::max(rate * free_fraction * kCameraKeyframeDuration, kMinKeyframeBudget);
  return {.rate = rate * (kCameraRateFraction * free_fraction),
          .keyframe_budget = needs_keyframe_ ? budget : PayloadBytes{}};
}

FrameIndex CameraSender::submit_frame(const CameraFrame& frame, std::optional<Duration> round_trip, Timestamp now) {
  if (frame.payload.empty() || frame.payload.size() > kMaxCameraFrameSize) {
    throw InputError("a camera frame's size must be from 1 to " + std::to_string(kMaxCameraFrameSize) + " bytes, got " +
                     std::to_string(frame.payload.size()));
  }
  CameraFrameRecord record{.index = next_index_++,
                           .capture_time = std::min(frame.capture_time, now),
                           .is_keyframe = frame.is_keyframe,
                           .loss_reason = find_loss_reason(frame, round_trip, now)};
  if (!record.loss_reason) record.payload = frame.payload;
  if (!channel_.write_record(record, now)) {
    record.loss_reason = LossReason::shed;
    record.payload = {};
    channel_.write_record(record, now);
  }
  needs_keyframe_ = record.loss_reason.has_value();
  if (!record.loss_reason) unacknowledged_frames_.push_back({channel_.get_written_size(), record.capture_time});
  return record.index;
}

bool CameraSender::is_stalled(Duration round_trip, Timestamp now) {
  const std::uint64_t acknowledged_size = channel_.get_acknowledged_size();
  std::erase_if(unacknowledged_frames_,
                [&](const WrittenFrame& frame) { return frame.end_offset <= acknowledged_size; });
  return !unacknowledged_frames_.empty() &&
         now - unacknowledged_frames_.front().capture_time > kFrameDeadline + round_trip;
}

std::optional<LossReason> CameraSender::find_loss_reason(const CameraFrame& frame, std::optional<Duration> round_trip,
                                                         Timestamp now) {
  if (!round_trip) return LossReason::no_gateway;
  if (needs_keyframe_ && !frame.is_keyframe) return LossReason::reference_lost;
  const Duration time_left = frame.capture_time + kFrameDeadline - now;
  if (time_left <= 0ns) return LossReason::deadline_expired;
  if (is_stalled(*round_trip, now)) return LossReason::shed;
  // Only traffic raises the estimate, so a keyframe on an idle channel is sent whatever its size.
  if (frame.is_keyframe && unacknowledged_frames_.empty()) return std::nullopt;
  const PayloadBytes size = channel_.get_unsent_size() + PayloadBytes{std::ssize(frame.payload)};
  return size / channel_.estimate_rate() > time_left ? std::optional(LossReason::shed) : std::nullopt;
}

}  // namespace vuora
