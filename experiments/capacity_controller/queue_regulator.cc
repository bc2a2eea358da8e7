#include "queue_regulator.h"

#include <cmath>

namespace vuora::capacity_controller {
namespace {

/// The gain at an empty queue. While the proven rate rises, it has no error, and may use the whole pacing limit.
constexpr double kEmptyQueueGain = 1.15;
constexpr double kBacklogGrowthGain = 1.2;
/// With a 40 ms stall, this gain still gives promise 3's 90% of the link.
constexpr double kDrainGain = 0.96;
/// A longer queue leaves frames too little time in the gateway, so it drains as fast as that promise permits. Frames
/// then expire and leave pauses, which count towards this mean gain.
constexpr Duration kLongQueueDelay = 80ms;
constexpr double kLongQueueDrainGain = 0.94;
/// The flow makes up for this much of a pause, with this time constant. The positive limit is one burst.
constexpr Duration kMinDrainCredit = -40ms;
constexpr Duration kMaxDrainCredit = 4ms;
constexpr Duration kDrainCreditTimeConstant = 100ms;
/// A slower flow would not get a small keyframe across in time, so it yields only to loss.
constexpr WireRate kMinCompetingRate = WireRate::from_mbps(2.5);
/// The queue is emptied this often, for at most this long, to measure the base delay. Meanwhile a rise of the
/// capacity takes several round trips to find, and between two times the retained base delay errs by up to 6 ms.
constexpr Duration kEmptyingInterval = 30s;
constexpr Duration kMaxEmptyingDuration = 2s;
/// The flow's own queue returns to this multiple of the target within this time, even from the frame deadline.
constexpr double kMaxOwnFillRatio = 1.2;
constexpr Duration kMaxOwnQueueDuration = 10s;

/// The gain falls with the overflow rate. They balance at about 4%, within promise 3's 10%.
constexpr double kGainPerOverflowRate = 3;
constexpr double kMinOverflowGain = 0.98;

}  // namespace

Duration QueueObservation::compute_waiting_time(Duration queue_delay) const {
  return std::max(queue_delay - kFullDatagramSize / capacity - jitter / 2, 0ns);
}

/// A longer round trip needs a flatter gain to stay stable. A slower flow tolerates more delay, so the flows of a
/// shared link converge to equal rates.
Duration QueueObservation::compute_target_delay() const {
  constexpr Duration kMinTargetDelay = 12ms;
  constexpr WireBytes kOwnQueueSize{10'000};
  constexpr Duration kMaxOwnQueueDelay = 25ms;
  return kMinTargetDelay + (std::max(round_trip - delays.get_queue_delay(), 0ns) / 6) +
         std::min(kOwnQueueSize / capacity, kMaxOwnQueueDelay);
}

void QueueRegulator::update_gain(const QueueObservation& queue, WireBytes sent_size, double overflow_rate,
                                 bool is_growing, Timestamp now) {
  update_drain_credit(sent_size, queue.capacity, now);
  const double fill_ratio =
      to_seconds(queue.compute_waiting_time(queue.delays.get_queue_delay())) / to_seconds(queue.compute_target_delay());
  if (fill_ratio <= 0 || empty_queue_time_ == kNever) empty_queue_time_ = now;
  if (fill_ratio <= kMaxOwnFillRatio || short_queue_time_ == kNever) short_queue_time_ = now;
  const bool is_emptying = (now - empty_queue_time_) % kEmptyingInterval > kEmptyingInterval - kMaxEmptyingDuration;
  const double max_gain = is_growing ? kBacklogGrowthGain : kEmptyQueueGain;
  const double delay_gain = std::max(is_emptying ? 0 : std::lerp(max_gain, 1, fill_ratio), compute_min_gain(queue));
  const double loss_gain = std::max(max_gain - (kGainPerOverflowRate * overflow_rate), kMinOverflowGain);
  pacing_gain_ = std::min(delay_gain, loss_gain);
}

bool QueueRegulator::owns_queue(Timestamp now) const { return now - kMaxOwnQueueDuration < short_queue_time_; }

void QueueRegulator::update_drain_credit(WireBytes sent_size, WireRate capacity, Timestamp now) {
  // After a longer gap, the flow has only just begun to fill its link.
  if (now > update_time_ + 1s) {
    drain_credit_ = {};
  } else {
    const WireBytes surplus = sent_size - sent_size_ - capacity * kLongQueueDrainGain * (now - update_time_);
    drain_credit_ = std::clamp(drain_credit_ + surplus / capacity, kMinDrainCredit, kMaxDrainCredit);
  }
  sent_size_ = sent_size;
  update_time_ = now;
}

double QueueRegulator::compute_min_gain(const QueueObservation& queue) const {
  const bool is_long = queue.compute_waiting_time(queue.delays.get_queue_delay()) > kLongQueueDelay;
  // A long queue that has stood for a second and still grows is a loss-based flow's, which takes what this flow yields.
  const bool is_competing = queue.delays.get_standing_delay() > queue.compute_target_delay() * 3 / 2 &&
                            queue.compute_waiting_time(queue.delays.get_queue_growth()) > 0ns;
  if (is_competing && queue.capacity < kMinCompetingRate) return kEmptyQueueGain;
  const double drain_gain = is_long ? 0 : kDrainGain;
  return std::clamp(kLongQueueDrainGain - (to_seconds(drain_credit_) / to_seconds(kDrainCreditTimeConstant)),
                    is_competing ? 1 : drain_gain, kEmptyQueueGain);
}

}  // namespace vuora::capacity_controller
