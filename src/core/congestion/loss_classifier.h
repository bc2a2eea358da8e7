#pragma once

#include <cstdint>

#include "core/congestion/delivery_report.h"

namespace vuora {

enum class LossVerdict : std::uint8_t {
  random,      // Also if nothing was lost.
  undecided,   // The loss is too high to ignore, and only more small datagrams can show its cause.
  congestion,  // A queue overflows, or a policer drops.
  overload,    // The same, by far more than one cut of the rate would end.
};

/// Tells random loss from congestion. Random loss hits datagrams of any size, whether or not there is a queue, so its
/// rate is that of the small datagrams that met no queue. A significantly higher rate of large ones is congestion.
class LossClassifier {
 public:
  /// The number of small datagrams to send after the verdict `undecided`. Six are lost at a rate of 5%.
  static constexpr int kTestDatagramCount = 128;

  [[nodiscard]] LossVerdict add_sample(const LossSample& sample, bool has_queue, Timestamp now);
  /// Call for congestion loss that add_sample has not seen.
  void record_congestion(Timestamp now);
  /// Returns the loss rate of small datagrams if there has been congestion lately, and otherwise 1.
  [[nodiscard]] double get_max_random_loss_rate(Timestamp now) const {
    return now < congestion_end_time_ ? small_.lost_count / small_.datagram_count : 1;
  }

 private:
  /// Exponentially decayed sums.
  struct LossCounts {
    double datagram_count = 1;
    double lost_count = 0;

    void add_counts(double added_count, double added_lost_count, double window_count);
  };

  /// Returns an upper confidence bound of the random loss rate.
  [[nodiscard]] double compute_tolerated_rate(bool has_queue) const;

  LossCounts small_;
  LossCounts large_;
  LossCounts uncongested_;       // Large datagrams over a longer window, since the latest congestion ended.
  double clean_count_ = 1;       // Of the datagrams since the latest loss.
  double log_ratio_ = 0;         // The cumulative sum test's log-likelihood ratio of congestion to random loss.
  bool has_loss_ended_ = false;  // The loss has stopped soon after the latest verdict of congestion.
  std::int64_t missing_test_count_ = 0;
  Timestamp congestion_end_time_ = Timestamp::min();
  Timestamp next_test_time_ = Timestamp::min();
};

}  // namespace vuora
