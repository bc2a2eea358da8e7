#pragma once

#include "core/ledger/ledger_entry.h"

namespace vuora {

/// What a sent datagram carried. `repair` is retransmissions and parity. `unclassified` is a tail that only the
/// client's record covers, and the video and messages of a record before format 3.
VUORA_ENUM(TrafficKind, video, repair, probe, message, channel, unclassified);

/// Audio packets of one direction. See AudioCounters.
struct AudioTotals {
  std::int64_t received_count = 0;
  std::int64_t repaired_count = 0;
  std::int64_t lost_count = 0;

  bool operator==(const AudioTotals&) const = default;
};

/// The states of promise 4 and the quality counters, for one connection or a sum of several. No counter is negative,
/// and `sent = delivered + recovered + dropped + in_flight`. Every member consists of std::int64_t counters.
struct LedgerTotals {
  Traffic sent;
  EnumArray<TrafficKind, Traffic> sent_by_kind;
  Traffic delivered;
  EnumArray<DropCause, Traffic> recovered;
  EnumArray<DropCause, Traffic> dropped;
  Traffic in_flight;
  EnumArray<DiscardCause, Traffic> discarded;
  Traffic upstream_channels;
  Traffic sent_to_observers;  // The part of `sent`. Only a query sets it.

  std::int64_t shown_frame_count = 0;
  EnumArray<LossReason, std::int64_t> lost_frame_counts;
  std::int64_t smooth_seconds = 0;
  std::int64_t unsmooth_seconds = 0;
  EnumArray<Bottleneck, std::int64_t> bottleneck_seconds;
  EnumArray<MoveCause, std::int64_t> move_counts;  // Starts and moves, by cause.
  std::int64_t reroute_count = 0;                  // Reroutes and returns.
  AudioTotals downstream_audio;
  AudioTotals upstream_audio;

  std::int64_t open_record_count = 0;
  std::int64_t incomplete_record_count = 0;  // Ended records that may lack their tail.
  /// Ended epochs whose client did not hand over its final counts of frames and seconds.
  std::int64_t incomplete_frame_record_count = 0;
  /// Those, and the ended epochs whose desktop did not report its final audio counts.
  std::int64_t incomplete_audio_record_count = 0;

  bool operator==(const LedgerTotals&) const = default;
  /// Saturates, because clients supply some of the counters.
  LedgerTotals& operator+=(const LedgerTotals& other);
  LedgerTotals operator-(const LedgerTotals& other) const;

  /// Returns the bottleneck that lasted the most seconds.
  [[nodiscard]] Bottleneck get_main_bottleneck() const;
};

/// Adds counters that are not negative.
[[nodiscard]] std::int64_t add_saturating(std::int64_t left, std::int64_t right);
[[nodiscard]] Traffic add_saturating(Traffic left, Traffic right);

template <typename Cause, typename Value>
[[nodiscard]] Value sum_causes(const EnumArray<Cause, Value>& by_cause) {
  Value sum{};
  for (const Value& value : by_cause.values) sum = add_saturating(sum, value);
  return sum;
}

/// Derives the states of one connection from its pair of records.
[[nodiscard]] LedgerTotals derive_totals(const LedgerEntry& entry);

/// Returns the part of a connection's `earlier` totals that was settled and that its `later` totals did not correct.
[[nodiscard]] LedgerTotals compute_settled_totals(const LedgerTotals& earlier, const LedgerTotals& later);

}  // namespace vuora
