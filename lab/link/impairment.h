#pragma once

#include <random>

#include "lab/scenario/scenario.h"

namespace vuora {

/// The seeded random decisions of one direction of one link.
class Impairment {
 public:
  explicit Impairment(std::uint64_t seed) : generator_(seed) {}

  /// Returns true with a probability of `percent`.
  bool draw_event(double percent) { return percent > 0 && draw_fraction() * 100 < percent; }
  /// Returns a uniform value from 0 to `jitter`.
  Duration draw_jitter(Duration jitter) {
    return jitter > 0ns ? from_seconds(to_seconds(jitter) * draw_fraction()) : 0ns;
  }

  /// Returns whether the next packet is lost, by a Gilbert model with the configured loss rate and mean burst length.
  /// Losses are independent if that alone gives bursts of the configured length.
  bool draw_loss(const LinkSettings& settings) {
    const double delivery_percent = 100 - settings.loss_percent;
    const double recovery_percent = 100 / settings.loss_burst_length;
    if (recovery_percent >= delivery_percent || settings.loss_percent <= 0) {
      is_in_loss_burst_ = draw_event(settings.loss_percent);
    } else if (is_in_loss_burst_) {
      is_in_loss_burst_ = !draw_event(recovery_percent);
    } else {
      is_in_loss_burst_ = draw_event(recovery_percent * settings.loss_percent / delivery_percent);
    }
    return is_in_loss_burst_;
  }

  /// Returns an independent generator.
  Impairment split_generator() { return Impairment(generator_()); }

 private:
  double draw_fraction() { return std::uniform_real_distribution<double>()(generator_); }

  std::mt19937_64 generator_;
  bool is_in_loss_burst_ = false;
};

}  // namespace vuora
