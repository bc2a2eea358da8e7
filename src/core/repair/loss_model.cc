#include "core/repair/loss_model.h"

#include <algorithm>
#include <array>

#include "core/repair/fragment_layout.h"

namespace vuora {
namespace {

/// Holds about 20 losses at a loss rate of 1%.
constexpr double kLossWindowDatagramCount = 2'000;
/// A few isolated losses do not prove independence, so the fit includes this many losses from bursts of mean length 2.
constexpr double kPriorLossCount = 2;
constexpr double kPriorContinuationRate = 0.5;

}  // namespace

void LossModel::seed_loss_rate(double loss_rate) { lost_count_ = std::min(loss_rate, 1.0) * datagram_count_; }

void LossModel::add_sample(const LossSample& sample) {
  // Parity cannot repair an outage, so one counts no more than heavy random loss.
  const std::int64_t lost_count = std::min(sample.lost_count, 4 + (sample.datagram_count / 8));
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

std::size_t LossModel::compute_parity_count(std::size_t data_count, double failure_rate) const {
  const double loss_rate = get_loss_rate();
  if (loss_rate * static_cast<double>(data_count) <= failure_rate) return 0;
  const double continuation_rate = compute_continuation_rate();
  const double burst_rate = lost_count_ * (1 - continuation_rate) / std::max(datagram_count_ - lost_count_, 1.0);

  // Each arrival follows a run of losses that is empty or has a geometric length. This sums `data_count` such runs.
  std::array<double, FragmentLayout::kMaxBlockParityCount> loss_count_probabilities{1};
  for (std::size_t arrival_index = 0; arrival_index < data_count; ++arrival_index) {
    const double run_rate = arrival_index == 0 ? loss_rate : burst_rate;
    double run_probability = 0;
    for (double& probability : loss_count_probabilities) {
      const double next_run_probability = (probability * run_rate) + (run_probability * continuation_rate);
      probability += run_probability - next_run_probability;
      run_probability = next_run_probability;
    }
  }
  double success_rate = 0;
  for (std::size_t parity_count = 0; parity_count < loss_count_probabilities.size(); ++parity_count) {
    success_rate += loss_count_probabilities[parity_count];
    if (1 - success_rate <= failure_rate) return parity_count;
  }
  return loss_count_probabilities.size();
}

}  // namespace vuora
