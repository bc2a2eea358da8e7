#pragma once

#include <cstddef>
#include <cstdint>

namespace vuora {

/// The fates of the datagrams that one report covers.
struct LossSample {
  std::int64_t datagram_count = 0;
  std::int64_t lost_count = 0;
  std::int64_t consecutive_count = 0;  // Lost datagrams whose predecessor was lost too.
};

/// Fits a two-state Markov chain to a path's recent losses: their rate, and how often one follows another.
class LossModel {
 public:
  /// Starts from the loss rate that another gateway measured.
  void seed_loss_rate(double loss_rate);
  void add_sample(const LossSample& sample);

  [[nodiscard]] double get_loss_rate() const { return lost_count_ / datagram_count_; }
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
