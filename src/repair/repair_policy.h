#pragma once

#include <optional>

#include "base/enum.h"
#include "base/units.h"
#include "repair/fragment_layout.h"

namespace vuora {

/// Every mode retransmits what its parity does not replace.
VUORA_ENUM(RepairMode, adaptive_parity, retransmission, fixed_parity);

/// What the repair of a frame has to fit into.
struct RepairConditions {
  WireRate available_rate;
  Duration round_trip{};
  Duration time_left{};  // Until the frame's send deadline.
  bool has_standing_queue = false;
};

/// Measures a path's loss rate, and decides how much redundancy frames and retransmissions get.
class RepairPolicy {
 public:
  RepairPolicy(RepairMode mode, Timestamp now) : mode_(mode), decay_time_(now) {}

  /// Starts from the loss rate that another gateway measured.
  void seed_loss_rate(double loss_rate);
  void record_outcomes(std::int64_t datagram_count, std::int64_t lost_count);
  void record_retransmission(std::size_t size) { recent_repair_bytes_ += static_cast<double>(size); }

  /// Returns the number of parity fragments for a new frame, and records the frame and its parity.
  [[nodiscard]] std::size_t allocate_parity(const FragmentLayout& layout, const RepairConditions& conditions,
                                            Timestamp now);
  /// Beside a loss-based flow, any excess over the mean rate overflows the queue. Returns the rate for a new frame of
  /// `frame_size` bytes, queued for `wait_duration`, that avoids this as far as a smooth picture permits; nothing on
  /// other paths.
  [[nodiscard]] std::optional<WireRate> compute_smoothing_rate(WireBytes frame_size, Duration wait_duration,
                                                               const RepairConditions& conditions) const;
  /// Returns whether to send a retransmission twice. `is_repeated` says that an earlier one was lost.
  [[nodiscard]] bool should_duplicate(bool is_repeated, const RepairConditions& conditions) const;

  [[nodiscard]] double get_loss_rate() const { return lost_count_ / datagram_count_; }
  /// Returns the recent parity and retransmitted bytes per frame byte.
  [[nodiscard]] double get_repair_ratio() const { return recent_repair_bytes_ / (recent_frame_bytes_ + 1); }

 private:
  /// The weight of the initial loss rate, which keeps one early loss from reading as a high rate.
  static constexpr double kPriorDatagramCount = 100;

  [[nodiscard]] bool expects_overflow(const RepairConditions& conditions) const;
  [[nodiscard]] std::size_t allocate_adaptive_parity(const FragmentLayout& layout, const RepairConditions& conditions);

  RepairMode mode_;
  double datagram_count_ = kPriorDatagramCount;  // This and the next three are exponentially decayed sums.
  double lost_count_ = 0;
  double recent_frame_bytes_ = 0;
  double recent_repair_bytes_ = 0;
  double parity_credit_ = 0;  // In fragments.
  Timestamp decay_time_;
};

}  // namespace vuora
