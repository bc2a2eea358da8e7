#include "core/transport/sent_history.h"

#include <algorithm>
#include <utility>

#include "core/congestion/pacing_limits.h"

namespace vuora {
namespace {

/// The in-flight limit keeps a live path far below both. Beyond them, datagrams still count, but are not repaired or
/// recorded as recovered.
constexpr std::size_t kMaxBurstCount = 4'096;
constexpr std::size_t kMaxMissingCount = 4'096;
/// Even a shallow buffer holds this much of a burst.
constexpr std::int64_t kMinBufferDatagramCount = 2;

bool is_between(Traffic value, Traffic minimum, Traffic maximum) {
  return value.datagram_count >= minimum.datagram_count && value.datagram_count <= maximum.datagram_count &&
         value.wire_bytes >= minimum.wire_bytes && value.wire_bytes <= maximum.wire_bytes;
}

}  // namespace

/// Looks up ascending sequence numbers in the gaps of one feedback.
class SentHistory::GapCursor {
 public:
  /// Holds for every sequence number from the one looked up to `end_sequence`.
  struct Verdict {
    std::int64_t end_sequence = 0;
    bool is_received = false;
    std::optional<DropCause> cause;  // `unknown` before the described range.
  };

  explicit GapCursor(const Feedback& feedback)
      : gaps_(feedback.gaps.data(), feedback.gaps.size()),
        end_sequence_(feedback.counters.covered.datagram_count),
        first_sequence_(end_sequence_ - feedback.described_count),
        position_(first_sequence_) {}

  Verdict find_verdict(std::int64_t sequence) {
    if (sequence < first_sequence_) return {.end_sequence = first_sequence_, .cause = DropCause::unknown};
    for (; !gaps_.empty(); gaps_ = gaps_.subspan(1)) {
      const ReportedGap& gap = gaps_.front();
      const std::int64_t gap_start = position_ + gap.distance;
      const std::int64_t gap_end = gap_start + gap.length;
      if (sequence < gap_start) return {.end_sequence = gap_start, .is_received = true};
      if (sequence < gap_end) return {.end_sequence = gap_end, .cause = get_cause(gap.state)};
      position_ = gap_end;
    }
    return {.end_sequence = end_sequence_, .is_received = true};
  }

 private:
  static std::optional<DropCause> get_cause(GapState state) {
    if (state == GapState::pending) return std::nullopt;
    return state == GapState::socket_overflow ? DropCause::client_socket_overflow : DropCause::network_loss;
  }

  std::span<const ReportedGap> gaps_;
  std::int64_t end_sequence_;
  std::int64_t first_sequence_;
  std::int64_t position_;  // The end of the gap before `gaps_`.
};

/// Joins delivered datagrams, in sequence order, with the arrival times of one feedback.
class SentHistory::SampleBuilder {
 public:
  SampleBuilder(const Feedback& feedback, const DeliverySample& untimed_sample, FeedbackDigest& digest)
      : feedback_(feedback),
        digest_(digest),
        arrivals_(feedback.arrivals.data(), feedback.arrivals.size()),
        sample_(untimed_sample) {}

  /// Returns the deliveries after the last arrival time.
  [[nodiscard]] const DeliverySample& get_untimed_sample() const { return sample_; }

  void add_delivery(const SentBurst& datagrams) {
    // The end of a probe that arrived together with a later train still counts, as part of that train.
    if (std::exchange(sample_.train_id, datagrams.train_id) != datagrams.train_id && !sample_.is_probe) {
      sample_ = {.train_id = datagrams.train_id,
                 .follows_loss = sample_.follows_loss,
                 .untimed_size = sample_.untimed_size + sample_.size,
                 .untimed_send_time =
                     sample_.untimed_size > WireBytes{} ? sample_.untimed_send_time : sample_.first_send_time};
    }
    if (datagrams.send_time != sample_.send_time) sample_.burst_size = {};
    sample_.send_time = datagrams.send_time;
    sample_.return_time = datagrams.return_time;

    std::int64_t sequence = datagrams.first_sequence;
    for (; !arrivals_.empty(); arrivals_ = arrivals_.subspan(1)) {
      const std::int64_t end_sequence = feedback_.counters.covered.datagram_count - arrivals_.front().distance;
      if (end_sequence > datagrams.get_end_sequence()) break;
      if (end_sequence <= sequence) continue;
      extend_sample(datagrams.get_slice(sequence, end_sequence));
      sample_.arrival_time = feedback_.report_time - std::chrono::microseconds{arrivals_.front().age_us};
      digest_.samples.push_back(sample_);
      sample_.size = sample_.untimed_size = {};
      sample_.follows_loss = sample_.is_probe = false;
      sequence = end_sequence;
    }
    extend_sample(datagrams.get_slice(sequence, datagrams.get_end_sequence()));
  }

  void add_gap(const SentBurst& datagram, bool is_lost) {
    // On a path that often reorders, a pending datagram is on its way, and takes its time on the link too.
    if (feedback_.reordering_us && !is_lost) {
      add_delivery(datagram);
    } else {
      sample_.follows_loss = true;
    }
  }

 private:
  void extend_sample(const SentBurst& datagrams) {
    if (sample_.size == WireBytes{}) sample_.first_send_time = datagrams.send_time;
    if ((datagrams.kind == BurstKind::capacity_probe || datagrams.kind == BurstKind::mtu_probe) &&
        datagrams.datagram_count > 0)
      sample_.is_probe = true;
    sample_.size += datagrams.get_traffic().wire_bytes;
    sample_.burst_size += datagrams.get_traffic().wire_bytes;
  }

  const Feedback& feedback_;
  FeedbackDigest& digest_;
  std::span<const ReportedArrival> arrivals_;
  DeliverySample sample_;
};

void SentHistory::record_burst(const SentBurst& burst) {
  if (bursts_.size() == kMaxBurstCount) {
    bursts_.erase(bursts_.begin(), bursts_.begin() + (kMaxBurstCount / 2));
    counters_.unreported.value.reset();
  }
  if (counters_.unreported.value) *counters_.unreported.value += burst.get_traffic();
  bursts_.push_back(burst);
  counters_.sent += burst.get_traffic();
}

bool SentHistory::is_plausible(const Feedback& feedback) const {
  const ReceiveCounters& reported = feedback.counters;
  std::int64_t gap_extent = 0;
  for (const ReportedGap& gap : feedback.gaps) gap_extent += std::int64_t{gap.distance} + gap.length;
  return is_between(reported.covered, counters_.confirmed.covered, counters_.sent) &&
         is_between(reported.received, counters_.confirmed.received, reported.covered) &&
         is_between(reported.overflowed, {}, reported.covered - reported.received) &&
         feedback.described_count <= reported.covered.datagram_count && gap_extent <= feedback.described_count &&
         (!counters_.unreported.value || matches_bursts(reported.covered));
}

bool SentHistory::matches_bursts(Traffic covered) const {
  Traffic total = counters_.confirmed.covered;
  for (const SentBurst& burst : bursts_) {
    if (burst.first_sequence >= covered.datagram_count) break;
    total +=
        burst.get_slice(burst.first_sequence, std::min(burst.get_end_sequence(), covered.datagram_count)).get_traffic();
  }
  return total == covered;
}

FeedbackDigest SentHistory::apply_feedback(const Feedback& feedback) {
  FeedbackDigest digest;
  const std::int64_t end_sequence = feedback.counters.covered.datagram_count;
  digest.losses.datagram_count = end_sequence - counters_.confirmed.covered.datagram_count;
  digest.covered_size = untimed_covered_size_ + (feedback.counters.covered - counters_.confirmed.covered).wire_bytes;
  counters_.confirmed = feedback.counters;

  GapCursor cursor(feedback);
  review_missing(cursor, digest);
  SampleBuilder samples(feedback, untimed_sample_, digest);
  auto burst = bursts_.begin();
  for (; burst != bursts_.end() && burst->get_end_sequence() <= end_sequence; ++burst) {
    cover_burst(*burst, cursor, samples, digest);
  }
  if (burst != bursts_.end() && burst->first_sequence < end_sequence) {
    cover_burst(burst->get_slice(burst->first_sequence, end_sequence), cursor, samples, digest);
    *burst = burst->get_slice(end_sequence, burst->get_end_sequence());
  }
  bursts_.erase(bursts_.begin(), burst);
  // The repetition of a lost feedback covers datagrams without any arrival time, so the next sample includes them.
  // A lone message builds no queue that the flow would have to recognize as its own.
  const bool is_carried = digest.samples.empty() && samples.get_untimed_sample().size >= kMinTimedSize;
  untimed_sample_ = is_carried ? samples.get_untimed_sample() : DeliverySample{};
  untimed_covered_size_ = is_carried ? digest.covered_size : WireBytes{};
  record_recoveries();
  digest.ends_train =
      bursts_.empty() || digest.samples.empty() || bursts_.front().train_id != digest.samples.back().train_id;
  return digest;
}

void SentHistory::review_missing(GapCursor& cursor, FeedbackDigest& digest) {
  auto kept_end = missing_.begin();
  for (MissingDatagram& missing : missing_) {
    const GapCursor::Verdict verdict = cursor.find_verdict(missing.datagram.first_sequence);
    if (verdict.is_received) {
      if (missing.cause && missing.is_recovered) counters_.recovered[*missing.cause] -= missing.datagram.get_traffic();
      listener_.handle_delivery(missing.datagram);
      continue;
    }
    declare_loss(missing, verdict.cause, digest);
    if (verdict.cause != DropCause::unknown) *kept_end++ = missing;
  }
  missing_.erase(kept_end, missing_.end());
}

void SentHistory::cover_burst(const SentBurst& burst, GapCursor& cursor, SampleBuilder& samples,
                              FeedbackDigest& digest) {
  if (counters_.unreported.value) *counters_.unreported.value -= burst.get_traffic();
  if (burst.datagram_size <= LossSample::kMaxSmallDatagramSize) digest.losses.small_count += burst.datagram_count;
  std::optional<std::int64_t> first_gap_sequence;
  bool ends_in_gap = false;
  for (std::int64_t sequence = burst.first_sequence; sequence < burst.get_end_sequence();) {
    const GapCursor::Verdict verdict = cursor.find_verdict(sequence);
    const SentBurst slice = burst.get_slice(
        sequence, verdict.is_received ? std::min(verdict.end_sequence, burst.get_end_sequence()) : sequence + 1);
    ends_in_gap = !verdict.is_received && verdict.cause != DropCause::client_socket_overflow;
    if (ends_in_gap && !first_gap_sequence) first_gap_sequence = sequence;
    if (verdict.is_received) {
      listener_.handle_delivery(slice);
      samples.add_delivery(slice);
    } else {
      samples.add_gap(slice, verdict.cause.has_value());
      MissingDatagram missing{.datagram = slice};
      declare_loss(missing, verdict.cause, digest);
      if (missing_.size() < kMaxMissingCount && verdict.cause != DropCause::unknown) missing_.push_back(missing);
    }
    sequence = slice.get_end_sequence();
  }
  if (!first_gap_sequence || burst.kind == BurstKind::mtu_probe) return;
  const bool is_tail_loss = ends_in_gap && *first_gap_sequence >= burst.first_sequence + kMinBufferDatagramCount;
  ++(is_tail_loss ? digest.tail_loss_count : digest.other_loss_count);
}

void SentHistory::declare_loss(MissingDatagram& missing, std::optional<DropCause> cause, FeedbackDigest& digest) {
  if (missing.cause || !cause) return;
  missing.cause = cause;
  if (cause == DropCause::network_loss && missing.datagram.kind != BurstKind::mtu_probe) {
    ++digest.losses.lost_count;
    if (missing.datagram.first_sequence == loss_end_sequence_) {
      ++digest.losses.consecutive_count;
    } else if (missing.datagram.datagram_size <= LossSample::kMaxSmallDatagramSize) {
      ++digest.losses.small_lost_count;
    }
    loss_end_sequence_ = missing.datagram.get_end_sequence();
  }
  listener_.handle_loss(missing.datagram, *cause);
}

void SentHistory::record_recoveries() {
  for (MissingDatagram& missing : missing_) {
    if (missing.is_recovered || !missing.cause || !listener_.is_replaced(missing.datagram)) continue;
    missing.is_recovered = true;
    counters_.recovered[*missing.cause] += missing.datagram.get_traffic();
  }
}

}  // namespace vuora
