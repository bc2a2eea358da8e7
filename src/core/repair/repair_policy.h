#pragma once

#include "core/base/units.h"
#include "core/repair/fragment_layout.h"
#include "core/repair/loss_model.h"
#include "core/repair/repair_mode.h"

namespace vuora {

/// Below this loss rate, retransmission delays too few frames and messages to justify redundancy.
inline constexpr double kMinRedundancyLossRate = 0.001;
/// On a lossy path, a cursor update or input event is sent again after this time, which outlasts most bursts of loss.
inline constexpr Duration kMessageDuplicateDelay = 3ms;

/// What the repair of a frame has to fit into.
struct RepairConditions {
  WireRate available_rate;
  Duration round_trip{};
  Duration time_left{};  // Until the frame's send deadline.
  WireBytes fragment_overhead;
  WireRate drain_rate;       // At which the frame will leave.
  int recovery_attempt = 0;  // See Frame.
};

struct FrameCoding {
  FragmentLayout layout;
  std::size_t parity_count = 0;
};

/// Decides how much redundancy frames and retransmissions get.
class RepairPolicy {
 public:
  RepairPolicy(RepairMode mode, Timestamp now) : mode_(mode), decay_time_(now) {}

  void record_retransmission(std::size_t size) { recent_repair_bytes_ += static_cast<double>(size); }

  /// Divides a new frame of `body_size` bytes and sizes its parity, and records both.
  [[nodiscard]] FrameCoding plan_frame(std::size_t body_size, std::size_t max_fragment_size,
                                       const RepairConditions& conditions, Timestamp now);
  /// Returns whether to send a retransmission twice. `is_repeated` says that an earlier one was lost.
  [[nodiscard]] bool should_duplicate(bool is_repeated, const RepairConditions& conditions) const;

  [[nodiscard]] LossModel& get_loss_model() { return loss_model_; }
  [[nodiscard]] bool is_path_lossy() const { return loss_model_.get_loss_rate() >= kMinRedundancyLossRate; }
  [[nodiscard]] std::size_t get_latest_parity_count() const { return latest_parity_count_; }
  /// Returns the recent parity and retransmitted bytes per frame byte. It omits a light flow's additional parity, which
  /// does not grow with the frames.
  [[nodiscard]] double get_repair_ratio() const { return recent_repair_bytes_ / (recent_frame_bytes_ + 1); }

 private:
  /// Buys one parity fragment for a failure rate of about 0.15%.
  static constexpr double kInitialByteCost = 1e-6;

  [[nodiscard]] bool is_adaptive() const {
    return mode_ == RepairMode::adaptive_parity || mode_ == RepairMode::burst_parity;
  }
  /// Returns whether a light flow now gets enough parity for a whole burst of losses.
  [[nodiscard]] bool covers_bursts() const;
  /// Returns the wire bytes of parity that a frame earns, `frame_interval` after the previous one.
  [[nodiscard]] double compute_parity_allowance(const FragmentLayout& layout, const RepairConditions& conditions,
                                                Duration frame_interval) const;
  [[nodiscard]] LossParameters predict_losses(const RepairConditions& conditions) const;
  [[nodiscard]] FrameCoding plan_adaptive_parity(const FragmentLayout& plain_layout, const RepairConditions& conditions,
                                                 Duration frame_interval);

  RepairMode mode_;
  LossModel loss_model_;
  double recent_seconds_ = 0.1;  // This and the next two are exponentially decayed sums.
  double recent_frame_bytes_ = 0;
  double recent_repair_bytes_ = 0;
  std::size_t unrepairable_fragment_count_ = 0;
  double byte_cost_ = kInitialByteCost;  // In failure rate per wire byte. Rises while parity exceeds its allowance.
  std::size_t latest_parity_count_ = 0;
  Timestamp decay_time_;
};

}  // namespace vuora
