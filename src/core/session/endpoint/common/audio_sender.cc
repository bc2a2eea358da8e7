#include "core/session/endpoint/common/audio_sender.h"

#include <algorithm>
#include <utility>

#include "core/session/endpoint/common/endpoint_observer.h"

namespace vuora {
namespace {

// A frame's size prefix and age.
constexpr std::size_t kAudioFrameOverhead = 7;
// The other fields, the seal, and the headers of the datagram.
constexpr std::size_t kAudioPacketOverhead = 135;
// A timer may fire this late and still repeat a frame.
constexpr Duration kAudioTimerSlack = 3ms;
// A copy in the next frame's packet costs the least, and a frame's last repair packet gains the most. Each kind leaves
// this much of the rate limit to the kinds before it.
constexpr Duration kAudioCopyReserve = 50ms;
// Two reports are then missing. During an outage, copies would only pile up in front of the session's recovery.
constexpr Duration kAudioReportTimeout = 700ms;
constexpr Duration kAudioEndPacketInterval = 100ms;
constexpr WireRate kMinAudioLimitRate = WireRate::from_mbps(0.01);

}  // namespace

AudioPacket AudioSender::create_packet(ByteView payload, Timestamp capture_time, Timestamp now) {
  remove_expired_frames(now + kAudioTimerSlack);
  if (!may_repeat_frames(now, {})) frames_.clear();
  std::size_t size = payload.size();
  const auto last_excess = std::find_if(frames_.rbegin(), frames_.rend(), [&](const SentFrame& frame) {
    return (size += frame.payload.size() + kAudioFrameOverhead) > kMaxApplicationMessageSize;
  });
  frames_.erase(frames_.begin(), last_excess.base());
  for (SentFrame& frame : frames_) frame.is_repeated = true;
  frames_.push_back({ByteVector(payload.begin(), payload.end()), capture_time, now + kRepairWindow});
  sent_end_index_ = ++next_index_;
  AudioPacket packet = finish_packet(frames_, false, now);
  schedule_repair(now);
  return packet;
}

void AudioSender::skip_frame() {
  frames_.clear();
  repair_time_ = kNever;
  ++next_index_;
}

std::optional<AudioPacket> AudioSender::poll_repair_packet(Timestamp now) {
  if (now >= end_packet_time_) {
    end_packet_time_ = now + kAudioEndPacketInterval;
    return finish_packet({}, false, now);
  }
  if (now < repair_time_) return std::nullopt;
  remove_expired_frames(now);
  std::optional<AudioPacket> packet;
  const bool is_last = !frames_.empty() && now >= frames_.front().repair_deadline;
  if (!frames_.empty() && may_repeat_frames(now, is_last ? kAudioCopyReserve : 2 * kAudioCopyReserve)) {
    packet = finish_packet(std::span(frames_).first(1), true, now);
    frames_.front().is_repeated = true;
  }
  if (is_last) frames_.front().repair_deadline = Timestamp::min();  // The packet still points into it.
  schedule_repair(now);
  return packet;
}

void AudioSender::end_stream(Timestamp now) {
  if (!has_unreported_frames() || end_packet_time_ != kNever) return;
  // The receiver drops the copies that follow the end.
  end_packet_time_ = repair_time_ == kNever ? now : now + kRepairWindow + kAudioTimerSlack;
}

void AudioSender::schedule_repair(Timestamp now) {
  const int repeat_count = policy_.get_repeat_count();
  const auto oldest = std::ranges::find_if(frames_, [&](const SentFrame& frame) {
    return frame.repair_deadline > now && (repeat_count > 1 || (repeat_count == 1 && !frame.is_repeated));
  });
  repair_time_ = kNever;
  if (oldest == frames_.end()) return;
  // The packets divide the time evenly, and the last one leaves at the deadline, when a burst has most likely ended.
  const Duration remaining_time = oldest->repair_deadline - now;
  const std::int64_t count = ((remaining_time * repeat_count) + (kRepairWindow / 2)) / kRepairWindow;
  repair_time_ = now + (remaining_time / std::max<std::int64_t>(count, 1));
}

void AudioSender::remove_expired_frames(Timestamp now) {
  std::erase_if(frames_, [&](const SentFrame& frame) { return frame.repair_deadline + kAudioTimerSlack < now; });
}

bool AudioSender::may_repeat_frames(Timestamp now, Duration reserve) {
  rate_limit_.set_rate(std::max(policy_.get_max_rate(), kMinAudioLimitRate));
  if (policy_.get_repeat_count() == 0) return false;
  report_deadline_ = std::min(report_deadline_, now + kAudioReportTimeout);
  return now < report_deadline_ && rate_limit_.get_ready_time() + reserve <= now;
}

AudioPacket AudioSender::finish_packet(std::span<SentFrame> frames, bool is_repair, Timestamp now) {
  AudioPacket packet{.sequence = next_sequence_++,
                     .send_time = now,
                     .first_index = next_index_ - (frames.empty() ? 0 : frames_.size()),
                     .is_repair = is_repair};
  std::size_t size = kAudioPacketOverhead;
  for (const SentFrame& frame : frames) {
    const std::int64_t age_us = std::clamp<std::int64_t>((now - frame.capture_time) / 1us, 0, UINT32_MAX);
    packet.frames.push_back({static_cast<std::uint32_t>(age_us), frame.payload});
    size += frame.payload.size() + kAudioFrameOverhead;
  }
  // New frames are sent whatever the limit, so their debt needs a bound.
  if (rate_limit_.get_ready_time() < now + 1s) rate_limit_.charge_bytes({static_cast<std::int64_t>(size)}, now);
  return packet;
}

void AudioSender::handle_report(const AudioReport& report, Timestamp now) {
  reported_end_index_ = std::max(reported_end_index_, report.next_index.value_or(0));
  if (!has_unreported_frames()) end_packet_time_ = kNever;
  if (!policy_.handle_report(report, now)) return;
  report_deadline_ = kNever;
  counters_.add_difference(report.frames, std::exchange(reported_, report.frames));
}

void AudioSender::reset_receiver() {
  policy_ = {};
  reported_ = {};
  sent_end_index_ = reported_end_index_ = 0;
  end_packet_time_ = kNever;
  report_deadline_ = kNever;
  frames_.clear();
  repair_time_ = kNever;
}

}  // namespace vuora
