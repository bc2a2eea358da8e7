#include "core/session/endpoint/common/audio_repair_policy.h"

#include <cmath>
#include <utility>

namespace vuora {
namespace {

// A third of the 0.1% that the product states, because the estimates rest on a few dozen losses.
constexpr double kTargetAudioLoss = 0.0003;
constexpr Duration kAudioLossTimeConstant = 20s;
// Until several losses show otherwise, they are taken to come in bursts of four.
constexpr double kPriorContinuationRate = 0.75;
constexpr double kPriorLostCount = 3;
// One packet in every 2.5 ms.
constexpr int kMaxAudioRepeatCount = 15;
// Every packet of a report has waited this long, or this fraction is lost: repair would add to the congestion.
constexpr Duration kMaxAudioQueueDelay = 15ms;
constexpr double kMaxAudioLossRate = 0.15;
constexpr WireRate kMinCongestedAudioRate = WireRate::from_mbps(0.05);
constexpr WireRate kAudioRateGrowthPerSecond = WireRate::from_mbps(0.04);

}  // namespace

bool AudioRepairPolicy::handle_report(const AudioReport& report, Timestamp now) {
  const AudioPacketCounts& counts = report.packets;
  if (static_cast<std::int32_t>(counts.received_count - reported_.received_count) <= 0) return false;
  const AudioPacketCounts previous = std::exchange(reported_, counts);
  const double interval_s = to_seconds(now - std::exchange(report_time_, now).value_or(now));
  const double decay = std::exp(-interval_s / to_seconds(kAudioLossTimeConstant));
  const std::uint32_t lost_count = counts.lost_count - previous.lost_count;
  packet_count_ = (packet_count_ * decay) + (counts.received_count - previous.received_count) + lost_count;
  lost_count_ = (lost_count_ * decay) + lost_count;
  burst_count_ = (burst_count_ * decay) + std::min(counts.burst_count - previous.burst_count, lost_count);
  prior_packet_count_ *= decay;
  const bool is_congested = report.queue_delay.to_duration() > kMaxAudioQueueDelay ||
                            (lost_count > 0 && lost_count_ > (packet_count_ + prior_packet_count_) * kMaxAudioLossRate);
  congestion_limit_ = is_congested
                          ? std::max(get_max_rate() / 2, kMinCongestedAudioRate)
                          : std::min(congestion_limit_ + kAudioRateGrowthPerSecond * interval_s, kMaxAudioRate);
  update_repeat_count();
  return true;
}

void AudioRepairPolicy::set_limits(const AudioLimits& limits) {
  limits_ = limits;
  update_repeat_count();
}

void AudioRepairPolicy::update_repeat_count() {
  const double prior_lost_count = prior_packet_count_ * limits_.loss_per_million / 1e6;
  const double loss_rate = (lost_count_ + prior_lost_count) / std::max(packet_count_ + prior_packet_count_, 1.0);
  repeat_count_ = 0;
  if (loss_rate <= kTargetAudioLoss) return;
  // A frame is lost with probability loss_rate * continuation_rate^repeat_count.
  const double continuation_rate =
      (lost_count_ - burst_count_ + (kPriorContinuationRate * kPriorLostCount)) / (lost_count_ + kPriorLostCount);
  const double count = std::ceil(std::log(kTargetAudioLoss / loss_rate) / std::log(std::min(continuation_rate, 0.99)));
  repeat_count_ = static_cast<int>(std::clamp<double>(count, 1, limits_.is_gateway_busy ? 1 : kMaxAudioRepeatCount));
}

}  // namespace vuora
