#pragma once

#include "core/transport/frame_transfer.h"

namespace vuora {

/// Reports each frame's sends as they happen, so that a crash loses none. A report replaces the frame's earlier ones.
/// A probe has no report of its own, so its pacing rate raises the previous frame's until the next frame covers it.
class SendReporter {
 public:
  explicit SendReporter(FrameTransferObserver& observer) : observer_(observer) {}

  void enable_reports() { is_enabled_ = true; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  void report_burst(const FrameTransfer& transfer, Timestamp now) {
    if (last_transfer_ && probe_rate_ > WireRate{} && now < first_probe_time_ + kPacingRateWindow) {
      observer_.handle_frame_sent(*last_transfer_);
    }
    probe_rate_ = {};
    last_transfer_ = transfer;
    observer_.handle_frame_sent(transfer);
  }

  void report_probe(WireRate pacing_rate, Timestamp now) {
    if (!last_transfer_ || pacing_rate <= std::max(last_transfer_->pacing_rate, probe_rate_)) return;
    if (probe_rate_ == WireRate{}) first_probe_time_ = now;
    FrameTransfer transfer = *last_transfer_;
    transfer.pacing_rate = probe_rate_ = pacing_rate;
    observer_.handle_frame_sent(transfer);
  }

  /// Call before the observer gets a discarded frame's `transfer`, which replaces its reports too.
  void record_discard(FrameTransfer& transfer) {
    if (!last_transfer_ || last_transfer_->descriptor.index != transfer.descriptor.index) return;
    last_transfer_ = transfer;
    transfer.pacing_rate = std::max(transfer.pacing_rate, probe_rate_);
  }

 private:
  FrameTransferObserver& observer_;
  bool is_enabled_ = false;
  std::optional<FrameTransfer> last_transfer_;
  WireRate probe_rate_;  // The highest since `last_transfer_`, if that is above its own.
  Timestamp first_probe_time_;
};

}  // namespace vuora
