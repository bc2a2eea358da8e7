#pragma once

#include <algorithm>

#include "core/protocol/messages.h"
#include "core/scheduler/shared_uplink.h"

namespace vuora {

/// Delays a new session's first keyframe grant while a burst of handshakes takes the workers' CPU time. A session that
/// resumes is not delayed. See journal/cpu-batching.md.
class StartDelay {
 public:
  StartDelay(const Activate& request, Timestamp now)
      : deadline_(request.cause == MoveCause::session_start ? now + kMaxDelay : Timestamp::min()),
        extra_delay_((request.encoder.obeys_targets ? kAdaptiveEncoderDelay : 0ns) +
                     (kSpreadDuration * static_cast<std::uint8_t>(request.connection_id) / UINT8_MAX)) {}

  void record_grant() { deadline_ = Timestamp::min(); }
  [[nodiscard]] Timestamp get_end_time(const SharedUplink& uplink) const {
    return std::min(deadline_, uplink.get_session_start_time()) + extra_delay_;
  }

 private:
  static constexpr Duration kMaxDelay = 900ms;
  /// Encoders that cannot shrink their keyframes start first, while the shares are still high enough for them.
  static constexpr Duration kAdaptiveEncoderDelay = 250ms;
  /// Sessions start at random within this time. Otherwise one worker would get all of the first grants.
  static constexpr Duration kSpreadDuration = 250ms;

  Timestamp deadline_;
  Duration extra_delay_;
};

}  // namespace vuora
