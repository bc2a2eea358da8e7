#pragma once

#include <array>

#include "core/repair/fragment_layout.h"
#include "core/repair/loss_sample.h"

namespace vuora {

/// A two-state Markov chain of losses.
struct LossParameters {
  double loss_rate = 0;
  double continuation_rate = 0;  // The probability that the datagram after a lost one is lost too.
};

using FailureRates = std::array<double, FragmentLayout::kMaxBlockParityCount + 1>;

/// Returns the probability that a block of `data_count` fragments cannot be decoded, for each parity count.
[[nodiscard]] FailureRates compute_failure_rates(const LossParameters& losses, std::size_t data_count);

/// Fits LossParameters to a path's recent losses.
class LossModel {
 public:
  /// Starts from the loss rate that another gateway measured.
  void seed_loss_rate(double loss_rate);
  void add_sample(const LossSample& sample);
  /// Forgets the losses beyond `max_rate`.
  void limit_loss_rate(double max_rate);

  [[nodiscard]] double get_loss_rate() const { return lost_count_ / datagram_count_; }
  /// Returns the probability that the datagram after a lost one is lost too.
  [[nodiscard]] double compute_continuation_rate() const;
  /// Returns the loss rate plus the standard error of its estimate.
  [[nodiscard]] double compute_loss_rate_bound() const;

 private:
  /// The weight of the initial loss rate, which keeps one early loss from reading as a high rate.
  static constexpr double kPriorDatagramCount = 100;

  double datagram_count_ = kPriorDatagramCount;  // These are exponentially decayed sums.
  double lost_count_ = 0;
  double consecutive_count_ = 0;
};

}  // namespace vuora
