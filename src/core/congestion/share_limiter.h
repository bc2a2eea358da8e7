#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "core/congestion/delivery_report.h"
#include "core/congestion/windowed_extremum.h"

namespace vuora {

/// What one report says of the link.
struct LinkObservation {
  Timestamp time = kNever;
  WireRate peak_rate = kInitialCapacity;
  WireRate delivery_rate;
  Duration queue_delay{};  // The lowest that other traffic has caused.
  Duration mean_queue_delay{};
  Duration jitter{};
  Duration round_trip{};
  /// A cut costs whole frames if the encoder ignores its target, and is needless if only the capacity varies. Such a
  /// flow yields only to a long queue, and regains a cut within a fraction of a second.
  bool tolerates_queue = false;
  bool has_congestion_loss = false;  // Recently, in a short queue or a policer.
  bool is_delay_uncertain = false;   // The path is noisy, or the flow keeps a queue of its own.
  bool is_route_change_pending = false;
};

/// Finds a flow's part of a shared or policed link. A higher limit is cut by a larger fraction and grows more slowly,
/// so the flows of one link converge to equal limits.
class ShareLimiter {
 public:
  enum class State : std::uint8_t {
    growing,    // Other traffic's queue is under its target.
    congested,  // It is above its target, and the limit falls until it drains.
    competing,  // It has ignored the cuts, so it belongs to a loss-based flow, and only loss cuts the limit.
  };

  static constexpr WireRate kSlowStartLimit = WireRate::from_mbps(1);

  ShareLimiter();

  void set_limit(WireRate limit) { limit_ = std::clamp(limit, kMinCapacity, kMaxCapacity); }
  /// Starts far below `peak_rate`, and grows to it within seconds unless there is congestion.
  void start_slowly(WireRate peak_rate);
  void add_observation(const LinkObservation& link);
  /// Call after add_observation if its report shows that the link's queue has overflowed.
  void handle_overflow();
  /// The same if the link drops all that exceeds the delivery rate.
  void handle_overload();
  /// Keeps the limit unchanged for one response time.
  void hold_limit();
  /// Makes the limit grow as an old one does.
  void accelerate_growth();
  /// Undoes a recent series of cuts.
  void undo_cuts();

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] WireRate get_limit() const { return limit_; }
  /// Returns the limit before the series of cuts that is in progress, if there is one.
  [[nodiscard]] WireRate get_settled_limit() const { return is_cutting_ ? uncongested_limit_ : limit_; }
  [[nodiscard]] WireRate get_max_delivery_rate() const { return max_delivery_rate_.get_value(); }
  /// Returns whether the reports cannot yet show the effect of the latest cut.
  [[nodiscard]] bool is_held() const { return link_.time < hold_end_time_; }
  /// Returns whether the link had congestion loss at the latest cut.
  [[nodiscard]] bool is_limited_by_loss() const { return is_limited_by_loss_; }

 private:
  [[nodiscard]] WireRate get_available_rate() const;
  [[nodiscard]] Duration compute_target_delay() const;
  [[nodiscard]] WireRate compute_cut_limit(bool is_for_loss) const;
  void handle_standing_queue();
  void cut_limit(WireRate limit);
  void grow_limit(Duration interval);

  LinkObservation link_;
  State state_ = State::growing;
  bool is_limited_by_loss_ = false;
  bool was_cut_for_overload_ = false;
  bool is_cutting_ = false;  // A series of cuts is in progress.
  WireRate limit_ = kMaxCapacity;
  WireRate uncongested_limit_ = kMaxCapacity;  // Before the latest series of cuts.
  WireRate congested_delivery_rate_;           // At its first cut.
  double growth_age_s_ = 0;
  Timestamp congestion_time_;  // In `congested`, when that state began. In `competing`, when the queue was last long.
  Timestamp hold_end_time_ = Timestamp::min();
  Duration ignored_delay_{};    // A short delay that has ignored the cuts, such as that behind one frame.
  Duration max_queue_delay_{};  // Since the latest cut, or the start of `congested`.
  WindowedExtremum<WireRate, std::greater<>> max_delivery_rate_;
};

}  // namespace vuora
