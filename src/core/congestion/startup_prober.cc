#include "core/congestion/startup_prober.h"

#include <algorithm>

namespace vuora {
namespace {

/// Ten of the smallest datagrams, which take under 100 ms at 0.5 Mbps.
constexpr WireBytes kFirstTrainSize{6'000};
constexpr std::int64_t kTrainGrowthFactor = 4;
/// A frame behind a train of this duration is still on time.
constexpr Duration kMaxTrainDuration = 150ms;
/// Jitter and batching merge arrivals, so this many separate ones, and one per millisecond or datagram, show a link
/// without them.
constexpr int kMinSeparateArrivalCount = 8;

}  // namespace

WireBytes StartupProber::start_probing() {
  trains_.assign(1, {});
  return train_size_ = kFirstTrainSize;
}

void StartupProber::add_samples(std::span<const DeliverySample> samples) {
  Train& train = trains_.back();
  for (const DeliverySample& sample : samples) {
    if (!sample.is_probe) continue;
    if (train.sample_count++ == 0) train.send_time = sample.first_send_time;
    train.arrival_time = sample.arrival_time;
    train.size += sample.size;
  }
}

WireBytes StartupProber::finish_train(const DelayEstimator& delays) {
  // Each train corrects the base delay, on which the bounds of the earlier ones rest.
  proven_rate_ = {};
  for (const Train& train : trains_) {
    proven_rate_ = std::max(proven_rate_, delays.compute_min_rate(train.size, train.send_time, train.arrival_time));
  }
  const Train train = trains_.back();
  if (trains_.size() == kMaxTrainCount) return {};
  trains_.emplace_back();
  if (train.sample_count == 0) return train_size_;
  const std::int64_t possible_count =
      std::min(train.size.count / 2'000, train.size / std::max(proven_rate_, kMinCapacity) / 1ms);
  const bool is_evenly_spaced = train.sample_count >= std::max<std::int64_t>(kMinSeparateArrivalCount, possible_count);
  const bool is_fast = proven_rate_ >= kInitialCapacity && train_size_ > kFirstTrainSize;
  const WireBytes next_size = std::min(train_size_ * kTrainGrowthFactor, proven_rate_ * kMaxTrainDuration);
  if (is_evenly_spaced || is_fast || next_size < train_size_ * 3 / 2) return {};
  return train_size_ = next_size;
}

}  // namespace vuora
