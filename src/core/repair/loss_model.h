#pragma once

#include "core/repair/loss_sample.h"

namespace vuora {

/// Fits a two-state Markov chain to a path's recent losses: their rate, and how often one follows another.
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
  /// Returns the least parity with which a block of `data_count` fragments fails at most at `failure_rate`, up to
  /// FragmentLayout::kMaxBlockParityCount.
  [[nodiscard]] std::size_t compute_parity_count(std::size_t data_count, double failure_rate) const;

 private:
  /// The weight of the initial loss rate, which keeps one early loss from reading as a high rate.
  static constexpr double kPriorDatagramCount = 100;

  double datagram_count_ = kPriorDatagramCount;  // These are exponentially decayed sums.
  double lost_count_ = 0;
  double consecutive_count_ = 0;
};

}  // namespace vuora
