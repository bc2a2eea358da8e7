#pragma once

#include "core/congestion/delivery_report.h"

namespace vuora {

enum class LossVerdict : std::uint8_t {
  random,      // Also if nothing was lost.
  undecided,   // The loss is too high to ignore, and only more small datagrams can show its cause.
  congestion,  // A queue overflows, or a policer drops.
};

/// Tells random loss from congestion. Random loss hits datagrams of any size, whether or not there is a queue, so its
/// rate is that of the small datagrams that met no queue. Loss significantly above that rate is congestion.
class LossClassifier {
 public:
  /// The number of small datagrams to send after the verdict `undecided`. Six are lost at a rate of 5%.
  static constexpr int kTestDatagramCount = 128;

  [[nodiscard]] LossVerdict add_sample(const LossSample& sample, bool has_queue, Timestamp now);
  /// Returns the fraction of the datagrams that was lost before the latest verdict `congestion`.
  [[nodiscard]] double get_loss_rate() const { return loss_rate_; }
  /// Returns the loss rate of small datagrams if there has been congestion lately, and otherwise 1.
  [[nodiscard]] double get_max_random_loss_rate(Timestamp now) const {
    return now < congestion_end_time_ ? small_lost_count_ / small_count_ : 1;
  }

 private:
  /// The state of a cumulative sum test, since the sum was last zero.
  struct Excursion {
    double excess_count = 0;
    std::int64_t datagram_count = 0;
    std::int64_t lost_count = 0;
  };

  void update_random_loss(const LossSample& sample);

  double small_count_ = 1;  // This and the next are exponentially decayed sums.
  double small_lost_count_ = 0;
  Excursion excursion_;
  double loss_rate_ = 0;
  std::int64_t missing_test_count_ = 0;
  Timestamp congestion_end_time_ = Timestamp::min();
  Timestamp next_test_time_ = Timestamp::min();
};

}  // namespace vuora
