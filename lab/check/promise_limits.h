#pragma once

// The numbers of docs/promises.md. They repeat the product's constants on purpose: a change there must fail the check.

#include "core/base/time.h"

namespace vuora::promise {

inline constexpr Duration kFrameDeadline = 250ms;
inline constexpr std::uint32_t kMaxFrameBytes = 4'000'000;
/// From the loss of the newest frame to the capture of another, beyond a round trip.
inline constexpr Duration kMaxRefreshTime = 1s;

inline constexpr double kPacingFraction = 0.96;
inline constexpr double kShareTolerance = 0.10;
inline constexpr Duration kShareWindow = 1s;
inline constexpr Duration kToleratedStall = 40ms;
inline constexpr Duration kMaxBurst = 5ms;
inline constexpr double kMaxPacingGain = 1.25;
inline constexpr Duration kPacingSettlingTime = 3s;
/// A share's floor uses the lowest capacity of this period, or of two round trips if they are longer.
inline constexpr Duration kCapacityMemory = 500ms;
/// A gateway is not told of a change of its real uplink. It must follow a fall and a rise within these times.
inline constexpr Duration kUplinkFallTime = 2s;
inline constexpr Duration kUplinkRiseTime = 5s;
/// The longest that a channel or a kind of message delivers nothing while frames are shown with no longer gap.
inline constexpr Duration kMaxStarvationTime = 5s;
inline constexpr Duration kMaxStreamingGap = 500ms;
/// A 1,500-byte IP packet with its Ethernet overhead.
inline constexpr double kMaxDatagramWireBytes = 1'538;

inline constexpr Duration kMaxHostLossDoubt = 100ms;

inline constexpr Duration kMaxResumeTime = 2s;
/// The longest pause of a gateway that is a stall, which must move no session. A longer one is a fault.
inline constexpr Duration kMaxStall = 300ms;
/// A reroute after such a stall is no move if the session returns within this time.
inline constexpr Duration kMaxRerouteTime = 5s;
/// No end can measure a stall exactly, so a reroute may also return after a fault of up to this length. It is a move.
inline constexpr Duration kMaxReturnableFault = 1s;
inline constexpr double kMinResumeMbps = 4;
inline constexpr double kMaxResumeLossPercent = 2;
/// A path with a longer one-way delay gets kLongPathRoundTripCount more round trips to resume.
inline constexpr Duration kMaxResumeDelay = 150ms;
inline constexpr int kLongPathRoundTripCount = 4;
inline constexpr Duration kGrayWindow = 2s;
inline constexpr Duration kMinGrayInterruption = 600ms;
inline constexpr double kMinGrayLossPercent = 10;
inline constexpr Duration kMaxGrayResumeTime = 3s;
/// After this much silence, an end may close its connections, and then rejoin on any gateway.
inline constexpr Duration kConnectionTimeout = 5s;

inline constexpr Duration kMaxSmoothPictureAge = 150ms;
inline constexpr Duration kMaxPictureAge = 2s;
inline constexpr Duration kMaxFirstPictureTime = 5s;
inline constexpr double kMinPictureMbps = 0.5;
inline constexpr double kMaxPictureLossPercent = 10;
inline constexpr Duration kMaxCrossTrafficQueue = 200ms;

/// A desktop grants its observers one keyframe in this time.
inline constexpr Duration kObserverKeyframeInterval = 2s;

}  // namespace vuora::promise
