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

}  // namespace vuora
