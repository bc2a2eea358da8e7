#pragma once

// Limits of the gateway that the simulator or the checker also needs.

#include <algorithm>
#include <cstddef>

#include "core/base/time.h"

namespace vuora {

/// The most messages in one sendmmsg call, and so the most that a crash leaves in doubt on each thread.
inline constexpr std::size_t kMaxBatchBurstCount = 48;
inline constexpr Duration kDefaultDrainTimeout = 30s;

inline constexpr std::size_t kMaxStreamReadSize = 96'000;
/// When many frames arrive together, a worker reads this much and then sends, so small frames do not wait for the rest.
inline constexpr std::size_t kMaxIngestSizePerCycle = 192'000;
/// Streams are read earliest deadline first. The deadline grows with the expected size: 0.25 ms for 1 KB.
inline constexpr Duration kReadDelayPerByte = 250ns;

/// Returns how long a worker sends before it reads again, which a small frame may have to wait. A frame that is read
/// and never sent is wasted work, so the slice is longer if the previous one left turns; see journal/cpu-overload.md.
[[nodiscard]] inline Duration compute_send_slice(Duration ingest_duration, bool had_turns_left) {
  constexpr Duration kMinSlice = 400us;
  constexpr Duration kMaxSlice = 20ms;
  return had_turns_left ? std::clamp(3 * ingest_duration, kMinSlice, kMaxSlice) : kMinSlice;
}

}  // namespace vuora
