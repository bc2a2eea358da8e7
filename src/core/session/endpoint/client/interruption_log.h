#pragma once

#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/common/end_to_end_messages.h"

namespace vuora {

/// Collects a client's outcomes into the InterruptedFrames for its desktop.
class InterruptionLog {
 public:
  /// Call for every outcome, in index order.
  void record_outcome(const FrameOutcome& outcome) {
    const LossReason reason = outcome.loss_reason.value_or(LossReason::unknown);
    if (reason == LossReason::encoder_skipped || reason == LossReason::encoder_dropped) return;
    const bool continues_run = std::exchange(is_run_open_, is_interruption(reason));
    if (!is_run_open_) return;
    std::vector<LossNotice>& runs = frames_.notices;
    if (continues_run && runs.back().reason == reason) {
      runs.back().frame_count = static_cast<std::uint32_t>(outcome.index + 1 - runs.back().first_index);
      return;
    }
    if (runs.size() == InterruptedFrames::kMaxNoticeCount) runs.erase(runs.begin());
    runs.push_back({outcome.index, 1, reason});
  }

  [[nodiscard]] const InterruptedFrames& get_frames() const { return frames_; }

 private:
  InterruptedFrames frames_;
  bool is_run_open_ = false;
};

}  // namespace vuora
