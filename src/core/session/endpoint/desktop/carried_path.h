#pragma once

#include "core/protocol/rate_messages.h"

namespace vuora {

/// The estimate of the client's access link, which the desktop carries from one gateway to the next.
/// The client keeps a copy, which survives a restart of the desktop.
class CarriedPath {
 public:
  /// Stores the estimate of the primary. Returns whether the client needs it as a new copy.
  [[nodiscard]] bool update_estimate(const PathEstimate& path, Timestamp now);
  /// Takes the client's copy. Only a desktop that has not activated a gateway yet calls this.
  void restore_copy(const PathEstimate& path) { path_ = path; }
  void handle_client_change();
  [[nodiscard]] const PathEstimate& get_estimate() const { return path_; }

  /// Returns the payload that the client's link carries in under 25 ms, or 0 until it is measured. Larger frames delay
  /// the cursor and the next frame; see journal/frame-size-limit.md.
  [[nodiscard]] PayloadBytes compute_frame_size_limit() const {
    constexpr Duration kPayloadDuration = 21ms;  // Headers and audio take the rest.
    const PayloadBytes size{(get_estimate().capacity * kPayloadDuration).count};
    return size.count > 0 ? std::max(size, kMinKeyframeBudget) : size;
  }

 private:
  PathEstimate path_;
  WireRate copied_capacity_;
  Timestamp copy_time_ = Timestamp::min();
};

}  // namespace vuora
