#pragma once

// The numbers of docs/promises.md. They repeat the product's constants on purpose: a change there must fail the check.

#include "core/base/time.h"

namespace vuora::promise {

inline constexpr Duration kFrameDeadline = 250ms;
inline constexpr std::uint32_t kMaxFrameBytes = 4'000'000;
inline constexpr Duration kMaxSmoothPictureAge = 150ms;

inline constexpr double kPacingFraction = 0.96;
inline constexpr double kShareTolerance = 0.10;
inline constexpr Duration kShareWindow = 1s;
inline constexpr Duration kToleratedStall = 40ms;
inline constexpr Duration kMaxBurst = 5ms;
inline constexpr double kMaxPacingGain = 1.25;
inline constexpr Duration kPacingSettlingTime = 3s;
/// A 1,500-byte IP packet with its Ethernet overhead.
inline constexpr double kMaxDatagramWireBytes = 1'538;

inline constexpr Duration kMaxHostLossDoubt = 100ms;

inline constexpr Duration kMaxResumeTime = 2s;
/// The longest pause of a gateway that is a stall, which must move no session. A longer one is a fault.
inline constexpr Duration kMaxStall = 300ms;
inline constexpr double kMinResumeMbps = 4;
inline constexpr double kMaxResumeLossPercent = 2;

}  // namespace vuora::promise
