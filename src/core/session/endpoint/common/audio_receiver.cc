#include "core/session/endpoint/common/audio_receiver.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

constexpr Duration kCleanAudioReportInterval = 1s;
// A sender that repeats frames must hear soon if that builds a queue, and stops if it hears nothing.
constexpr Duration kAudioLossMemory = 2s;
constexpr Duration kLossyAudioReportInterval = 200ms;
// A longer gap is an outage, which no redundancy repairs.
constexpr Duration kMaxAudioBurstDuration = 250ms;
// Beyond every frame that a session can send.
constexpr std::uint64_t kFinalAudioIndex = std::uint64_t{1} << 48;
// As in RFC 3550.
constexpr int kJitterSmoothingDivisor = 16;

}  // namespace

std::size_t AudioReceiver::accept_packet(const AudioPacket& packet, Duration queue_delay, Timestamp now) {
  record_packet(packet, queue_delay, now);
  const std::uint64_t end_index = packet.first_index + packet.frames.size();
  if (packet.frames.empty()) report_time_ = now;
  // The copies in the first packet are of frames from before this receiver listened.
  if (!next_index_) next_index_ = end_index - (packet.frames.empty() ? 0 : 1);
  const std::uint64_t next_index = *next_index_;
  if (end_index <= next_index) return packet.frames.size();
  const std::uint64_t first_index = std::max(next_index, packet.first_index);
  report_.frames.lost_count += first_index - next_index;
  report_.frames.received_count += end_index - first_index;
  report_.frames.repaired_count += end_index - first_index - (packet.is_repair || packet.frames.empty() ? 0 : 1);
  next_index_ = end_index;
  return first_index - packet.first_index;
}

void AudioReceiver::record_packet(const AudioPacket& packet, Duration queue_delay, Timestamp now) {
  if (packet.sequence < next_sequence_) return;
  if (next_sequence_ && now - last_arrival_time_ <= kMaxAudioBurstDuration) {
    jitter_ += (std::chrono::abs(queue_delay - last_queue_delay_) - jitter_) / kJitterSmoothingDivisor;
    report_.frames.jitter_us = static_cast<std::uint32_t>(std::min<std::int64_t>(jitter_ / 1us, UINT32_MAX));
    if (packet.sequence > *next_sequence_) {
      report_.packets.lost_count += static_cast<std::uint32_t>(packet.sequence - *next_sequence_);
      ++report_.packets.burst_count;
      last_repair_time_ = now;
    }
  }
  if (packet.is_repair || packet.frames.size() > 1) last_repair_time_ = now;
  ++report_.packets.received_count;
  next_sequence_ = packet.sequence + 1;
  last_arrival_time_ = now;
  last_queue_delay_ = queue_delay;
  min_queue_delay_ = std::min(min_queue_delay_, queue_delay);
  const bool is_lossy = last_repair_time_ > now - kAudioLossMemory;
  report_time_ = std::max(now, last_report_time_ + (is_lossy ? kLossyAudioReportInterval : kCleanAudioReportInterval));
}

void AudioReceiver::reset_sender() {
  const AudioCounters counters = report_.frames;
  *this = {};
  report_.frames = counters;
  previous_senders_counters_ = counters;
}

bool AudioReceiver::stop_reception() {
  const std::optional<std::uint64_t> next_index = std::exchange(next_index_, kFinalAudioIndex);
  return next_index && next_index != kFinalAudioIndex;
}

AudioReport AudioReceiver::create_report(Timestamp now) {
  report_time_ = kNever;
  last_report_time_ = now;
  report_.queue_delay = ShortDuration::from_duration(std::exchange(min_queue_delay_, Duration::max()));
  AudioReport report = report_;
  report.next_index = next_index_;
  report.frames = {};
  report.frames.add_difference(report_.frames, previous_senders_counters_);
  return report;
}

}  // namespace vuora
