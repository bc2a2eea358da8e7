#pragma once

#include "core/base/units.h"

namespace vuora {

/// Trains above the peak rate reveal a rise. They stay under promise 3's 1.25 times the capacity even if the client's
/// clock has slewed by 8.3% during the measurement.
inline constexpr double kPeakPacingGain = 1.14;
/// Promise 3 bounds the bursts from 3 s after a start or a change of the link. This leaves some of that time unused.
inline constexpr Duration kSettlingTime = 2700ms;
/// The slowest link that the promises cover. A lower carried estimate comes from an outage.
inline constexpr WireRate kMinLinkRate = WireRate::from_mbps(0.5);
/// Two packets, below which no shaper can set its bucket. Any link may have it, until it shows otherwise.
inline constexpr WireBytes kMinBucketSize{3'200};
/// The largest token bucket that the gateway looks for.
inline constexpr WireBytes kMaxBucketSize{300'000};
/// A link that passes a short train this fast may be the line in front of a shaper.
inline constexpr WireRate kFastLineRate = WireRate::from_mbps(400);
/// A datagram that takes no longer has met no measurable rate limit.
inline constexpr Duration kMaxInstantDelay = 100us;
/// The transmission of a smaller sample is too short to time on any link.
inline constexpr WireBytes kMinTimedSize{500};
/// The slowest link on which promise 5 holds.
inline constexpr WireRate kMinResumeLinkRate = WireRate::from_mbps(4);
/// Carries a call, a cursor and the smallest keyframe in time.
inline constexpr WireRate kMinBudget = WireRate::from_mbps(0.35);
/// A flow that delivers more of a rate may be limited by it.
inline constexpr double kLimitedFraction = 0.7;
/// A low-latency encoder's buffer, by which its frames may run ahead of its rate.
inline constexpr Duration kEncoderBufferDuration = 100ms;
/// Spans a dozen frames.
inline constexpr Duration kDeliveryRateWindow = 200ms;
/// A longer queue beyond the jitter is more than a single frame, so the link is saturated.
inline constexpr Duration kSaturatedQueueDelay = 3ms;
/// Flows that all yield to delay empty their queue sooner. A loss-based flow refills it sooner.
inline constexpr Duration kCompetitionDuration = 1500ms;
/// Neither noise nor a queue gives several measurements rates within this factor.
inline constexpr double kExactRateRatio = 1.03;
/// With a larger timing error, the delay of one datagram confirms no rate, and frames show no rise.
inline constexpr Duration kMaxConfirmingError = 250us;

}  // namespace vuora
