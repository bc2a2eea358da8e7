#pragma once

#include "core/base/buffer_pool.h"
#include "core/base/time.h"

namespace vuora {

/// Returns the memory of a pool's idle buffers to the kernel, as after the keyframes of many logins. It works in steps
/// so short that they delay no frame.
class PoolTrimmer {
 public:
  /// A buffer is idle after one to two such periods without use.
  static constexpr Duration kIdlePeriod = 3s;
  /// The pool keeps this much, so that an occasional keyframe takes no page faults.
  static constexpr std::size_t kReservedSize = 2'000'000;

  /// `pool` must outlive the trimmer.
  PoolTrimmer(BufferPool& pool, Timestamp now) : pool_(pool), step_time_(now), period_end_time_(now) {}

  /// Does nothing before the time of the next step, which the result is. It is kNever if the pool is within its
  /// reserve.
  Timestamp trim_pool(Timestamp now);

 private:
  BufferPool& pool_;
  Timestamp step_time_;
  Timestamp period_end_time_;
};

}  // namespace vuora
