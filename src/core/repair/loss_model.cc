#include "core/repair/loss_model.h"

#include <algorithm>
#include <cmath>

namespace vuora {
namespace {

/// Holds about 20 losses at a loss rate of 1%.
constexpr double kLossWindowDatagramCount = 2'000;
/// A few isolated losses do not prove independence, so the fit includes this many losses from bursts of mean length 2.
constexpr double kPriorLossCount = 2;
constexpr double kPriorContinuationRate = 0.5;
/// A longer run of losses is an outage.
constexpr std::int64_t kMaxCountedBurstLength = 16;

}  // namespace

void LossModel::seed_loss_rate(double loss_rate) { lost_count_ = std::min(loss_rate, 1.0) * datagram_count_; }

void LossModel::add_sample(const LossSample& sample) {
  // Parity cannot repair an outage, so one counts no more than a burst and heavy random loss.
  const std::int64_t lost_count = std::min(sample.lost_count, kMaxCountedBurstLength + (sample.datagram_count / 8));
  const std::int64_t burst_count = std::min(sample.lost_count - sample.consecutive_count, lost_count);
  datagram_count_ += static_cast<double>(sample.datagram_count);
  lost_count_ = std::min(lost_count_ + static_cast<double>(lost_count), datagram_count_);
  consecutive_count_ = std::min(consecutive_count_ + static_cast<double>(lost_count - burst_count), lost_count_);
  const double decay = std::min(kLossWindowDatagramCount / datagram_count_, 1.0);
  datagram_count_ *= decay;
  lost_count_ *= decay;
  consecutive_count_ *= decay;
}

void LossModel::limit_loss_rate(double max_rate) {
  if (get_loss_rate() <= max_rate) return;
  consecutive_count_ *= max_rate / get_loss_rate();
  seed_loss_rate(max_rate);
}

double LossModel::compute_continuation_rate() const {
  return std::max((consecutive_count_ + (kPriorLossCount * kPriorContinuationRate)) / (lost_count_ + kPriorLossCount),
                  get_loss_rate());
}

double LossModel::compute_loss_rate_bound() const {
  return std::min((lost_count_ + std::sqrt(lost_count_)) / datagram_count_, 1.0);
}

FailureRates compute_failure_rates(const LossParameters& losses, std::size_t data_count) {
  const auto [loss_rate, continuation_rate] = losses;
  const double burst_rate = loss_rate * (1 - continuation_rate) / std::max(1 - loss_rate, loss_rate);

  // Each arrival follows a run of losses that is empty or has a geometric length. This sums `data_count` such runs.
  FailureRates loss_count_probabilities{1};
  for (std::size_t arrival_index = 0; arrival_index < data_count; ++arrival_index) {
    const double run_rate = arrival_index == 0 ? loss_rate : burst_rate;
    double run_probability = 0;
    for (double& probability : loss_count_probabilities) {
      const double next_run_probability = (probability * run_rate) + (run_probability * continuation_rate);
      probability += run_probability - next_run_probability;
      run_probability = next_run_probability;
    }
  }
  FailureRates failure_rates{};
  double failure_rate = 1;
  for (std::size_t parity_count = 0; parity_count < failure_rates.size(); ++parity_count) {
    failure_rate -= loss_count_probabilities[parity_count];
    failure_rates[parity_count] = failure_rate;
  }
  return failure_rates;
}

}  // namespace vuora
