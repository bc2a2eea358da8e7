#pragma once

#include "core/base/units.h"
#include "core/protocol/flow_control.h"
#include "core/scheduler/worker_meter.h"

namespace vuora {

/// The batch delays that the gateway asks of its desktops. All are 0 unless the workers lack CPU time.
struct alignas(8) BatchPolicy {
  BatchDelays light;
  BatchDelays heavy;

  [[nodiscard]] Duration get_max_delay() const { return heavy.frame.to_duration(); }
};

/// Keeps the gateway's work within what its busiest worker sustains with slack. As a shortage grows, it batches the
/// messages of heavy flows, then lowers the pacing rate, and last batches the messages of light flows. See
/// journal/cpu-batching.md. Not thread-safe.
class CpuLimiter {
 public:
  explicit CpuLimiter(WireRate max_rate) : max_rate_(max_rate), limit_(max_rate) {}

  /// Call it about every 50 ms. `worst` has the highest values of all workers, and the sum of their counts. Under
  /// `low_limit`, a lower rate saves little CPU time.
  void update_limit(const WorkerLoad& worst, WireRate sent_rate, WireRate low_limit, WireRate min_limit, Timestamp now);
  [[nodiscard]] WireRate get_limit() const { return limit_; }
  [[nodiscard]] BatchPolicy get_batch_policy() const;
  /// Returns until when new sessions should not start, because a burst of handshakes takes the workers' CPU time.
  [[nodiscard]] Timestamp get_session_start_time() const { return session_start_time_; }
  /// Returns whether the workers have no CPU time for a wave of keyframes.
  [[nodiscard]] bool is_congested(Timestamp now) const;

 private:
  void update_delays(double saturation);

  WireRate max_rate_;
  WireRate limit_;
  WireRate low_limit_;
  Duration heavy_delay_{};
  Duration light_delay_{};
  double mean_saturation_ = 0;
  WireRate mean_sent_rate_;
  double stall_fraction_ = 0;
  std::size_t burst_stream_count_ = 0;
  Timestamp session_start_time_ = Timestamp::min();
};

}  // namespace vuora
