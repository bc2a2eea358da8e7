#pragma once

// The client's report of what it has received, encoded by protocol/codec.h.

#include <boost/container/static_vector.hpp>

#include "core/protocol/ledger_records.h"
#include "core/transport/datagram_format.h"

namespace vuora {

/// The longest that a client holds back the report of a fragment. Each report costs the gateway a datagram's work.
inline constexpr Duration kMaxFeedbackDelay = 25ms;
/// The same for a lazy fragment. It is short enough that a NAT rebinding still freezes no picture.
inline constexpr Duration kMaxLazyFeedbackDelay = 55ms;
/// The same for a prompt fragment. It adds to the time in which its flow misses a step of the capacity.
inline constexpr Duration kMaxPromptFeedbackDelay = 10ms;

/// A gap is `pending` while reordering may still explain it.
VUORA_ENUM(GapState, pending, network_loss, socket_overflow);

/// Consecutive sequence numbers that have not arrived.
struct ReportedGap {
  std::uint32_t distance = 0;  // From the end of the previous gap, or from the start of the described range.
  std::uint32_t length = 0;
  GapState state = GapState::pending;
};

/// The arrival of a datagram that raised the highest sequence number.
struct ReportedArrival {
  std::uint32_t distance = 0;  // Back from the highest sequence number received.
  std::uint32_t age_us = 0;    // At `Feedback::report_time`.
};

struct Feedback {
  static constexpr bool kIsExtensible = true;
  /// With these limits, a report fits the smallest datagram.
  static constexpr std::size_t kMaxGapCount = 128;
  static constexpr std::size_t kMaxArrivalCount = 64;

  ReceiveCounters counters;
  std::optional<PathChallenge> challenge_response;
  Timestamp report_time;  // On the client's unslewed clock.
  /// Of this many sequence numbers up to the highest received, all have arrived except those in `gaps`.
  std::uint32_t described_count = 0;
  boost::container::static_vector<ReportedGap, kMaxGapCount> gaps;              // Oldest first.
  boost::container::static_vector<ReportedArrival, kMaxArrivalCount> arrivals;  // Since the last report, oldest first.
  /// The longest time by which a recent datagram followed one that was sent after it. Unset unless that is frequent.
  std::optional<std::uint32_t> reordering_us;
};

}  // namespace vuora
