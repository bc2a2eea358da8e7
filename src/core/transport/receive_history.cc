#include "core/transport/receive_history.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>
#include <boost/range/join.hpp>
#include <limits>
#include <span>

namespace vuora {
namespace {

/// A datagram that fills an older gap counts as received, but its payload is stale.
constexpr Duration kMaxPayloadLateness = 400ms;
/// After an outage, the TCP tunnel delivers datagrams seconds late, so this many gaps are kept after their last report.
constexpr std::size_t kMaxRetiredGapCount = 128;
/// The same while the oldest of them may be a datagram in the tunnel.
constexpr std::size_t kMaxTunnelGapCount = 1'024;
/// A gap is reported for this long, and at least kMinLossReportCount times, so that the gateway learns its extent even
/// if reports are lost.
constexpr Duration kGapRetention = 600ms;
constexpr int kMinLossReportCount = 4;
/// The first report of a loss is repeated after this delay, because the return path loses datagrams too.
constexpr Duration kLossRepeatDelay = 6ms;
/// If one of the recent gaps is a burst, the return path probably loses reports in bursts too, so a loss gets more.
constexpr std::size_t kRecentGapCount = 8;
constexpr std::int64_t kMinLossBurstLength = 3;
constexpr int kBurstLossReportCount = 6;
/// A longer wait would leave too little of the frame deadline for the retransmission.
constexpr Duration kMaxReorderingWindow = 30ms;
/// Each confirmed loss shrinks the reordering window by one part in this many.
constexpr int kReorderingDecayDivisor = 64;
/// Of arrivals that lie closer together, only the first and the last are reported.
constexpr Duration kArrivalResolution = 500us;
/// A path may reorder by this much before the reordering window has learned it.
constexpr Duration kUnlearnedReordering = 10ms;
/// On a path that has never reordered, a gap of this age is a loss even if nothing has arrived since.
constexpr Duration kOrderedGapTimeout = 2 * kMaxReorderingWindow;
/// How long TCP's retransmissions may delay a tunnelled datagram. A connection that is silent for longer is closed.
constexpr Duration kMaxTunnelDelay = 10s;

bool may_contain_challenge(Traffic traffic) {
  return traffic.wire_bytes <= compute_wire_size(kControlOverhead + sizeof(PathChallenge), IpVersion::v6) +
                                   (compute_wire_size(kMaxDatagramSize, IpVersion::v6) * (traffic.datagram_count - 1));
}

std::uint32_t saturate_to_uint32(std::int64_t value) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(value, 0, std::numeric_limits<std::uint32_t>::max()));
}

}  // namespace

bool ReceiveHistory::record_datagram(const ReceivedDatagram& datagram) {
  const std::int64_t sequence = datagram.sent_before.datagram_count;
  const Traffic traffic{1, datagram.wire_size};
  if (datagram.follows_overflow) record_overflow(datagram.arrival_time);
  if (datagram.is_tunnelled) tunnel_end_sequence_ = std::max(tunnel_end_sequence_, sequence + 1);
  if (sequence < counters_.covered.datagram_count) return fill_gap(datagram);
  if (sequence > counters_.covered.datagram_count) open_gap(datagram);
  // A datagram that follows a pause could not have been overtaken.
  if (datagram.arrival_time < last_arrival_time_ + reordering_window_) reordering_.add_ordered_arrival();
  counters_.covered = datagram.sent_before + traffic;
  last_arrival_time_ = datagram.arrival_time;
  record_arrival({sequence, datagram.arrival_time});
  counters_.received += traffic;
  update_unsettled_traffic();
  return true;
}

void ReceiveHistory::record_tunnel_use(bool is_selected, Timestamp now) {
  has_two_routes_ = true;
  has_selected_tunnel_ = has_selected_tunnel_ || is_selected;
  tunnel_use_time_ = now;
}

void ReceiveHistory::record_tunnel_end() {
  tunnel_end_sequence_ = std::numeric_limits<std::int64_t>::max();
  update_unsettled_traffic();
}

void ReceiveHistory::record_final_silence(bool follows_overflow, Timestamp now) {
  if (follows_overflow) record_overflow(now);
  last_arrival_time_ = now;
  update_unsettled_traffic();
}

bool ReceiveHistory::may_be_in_tunnel(const Gap& gap) const {
  return gap.may_be_tunnelled && gap.end_sequence > tunnel_end_sequence_ &&
         gap.detection_time + kMaxTunnelDelay >= last_arrival_time_;
}

/// With reordering, an overflow also causes gaps just before and just after its own. After a pause of the process, the
/// earlier ones may already be retired.
void ReceiveHistory::record_overflow(Timestamp now) {
  for (Gap& gap : boost::join(retired_gaps_, gaps_)) {
    if (!gap.is_overflow && gap.detection_time + get_max_reordering() >= last_arrival_time_) mark_overflowed(gap);
  }
  overflow_end_time_ = now + get_max_reordering();
}

void ReceiveHistory::mark_overflowed(Gap& gap) {
  gap.is_overflow = true;
  counters_.overflowed += gap.get_traffic();
}

void ReceiveHistory::open_gap(const ReceivedDatagram& datagram) {
  gaps_.push_back({.first_sequence = counters_.covered.datagram_count,
                   .end_sequence = datagram.sent_before.datagram_count,
                   .first_offset = counters_.covered.wire_bytes,
                   .end_offset = datagram.sent_before.wire_bytes,
                   .detection_time = datagram.arrival_time});
  gaps_.back().may_be_tunnelled = datagram.arrival_time < tunnel_use_time_ + kMaxTunnelDelay &&
                                  (has_selected_tunnel_ || may_contain_challenge(gaps_.back().get_traffic()));
  if (last_arrival_time_ < overflow_end_time_) mark_overflowed(gaps_.back());
  report_time_ = std::min(report_time_, datagram.arrival_time + reordering_window_);
  retire_gaps(datagram.arrival_time);
}

bool ReceiveHistory::fill_gap(const ReceivedDatagram& datagram) {
  const std::int64_t sequence = datagram.sent_before.datagram_count;
  const bool is_retired = sequence < first_described_sequence_;
  std::vector<Gap>& gaps = is_retired ? retired_gaps_ : gaps_;
  auto gap = std::ranges::upper_bound(gaps, sequence, {}, &Gap::end_sequence);
  if (gap == gaps.end() || sequence < gap->first_sequence) return false;
  const Duration lateness = datagram.arrival_time - gap->detection_time;

  counters_.received += {1, datagram.wire_size};
  if (gap->is_overflow) counters_.overflowed -= {1, datagram.wire_size};
  Gap lower_part = *gap;
  lower_part.end_sequence = sequence;
  lower_part.end_offset = datagram.sent_before.wire_bytes;
  gap->first_sequence = sequence + 1;
  gap->first_offset = lower_part.end_offset + datagram.wire_size;
  if (gap->first_sequence == gap->end_sequence) gap = gaps.erase(gap);
  if (lower_part.first_sequence < sequence) gaps.insert(gap, lower_part);
  retire_gaps(datagram.arrival_time);

  if (is_retired || lateness > kMaxPayloadLateness) return false;
  reordering_window_ = std::clamp<Duration>(lateness * 5 / 4 + 1ms, reordering_window_, kMaxReorderingWindow);
  if (!has_two_routes_) reordering_.add_late_arrival(std::min(lateness, kMaxReorderingWindow), datagram.arrival_time);
  return true;
}

void ReceiveHistory::retire_gaps(Timestamp now) {
  const auto is_settled = [&](const Gap& gap) {
    return now - gap.detection_time > kGapRetention && gap.loss_report_count >= kMinLossReportCount;
  };
  while (gaps_.size() > Feedback::kMaxGapCount || (!gaps_.empty() && is_settled(gaps_.front()))) {
    first_described_sequence_ = gaps_.front().end_sequence;
    retired_gaps_.push_back(gaps_.front());
    gaps_.erase(gaps_.begin());
  }
  while (retired_gaps_.size() > kMaxRetiredGapCount &&
         (retired_gaps_.size() > kMaxTunnelGapCount || !may_be_in_tunnel(retired_gaps_.front()))) {
    retired_gaps_.erase(retired_gaps_.begin());
  }
  update_unsettled_traffic();
}

void ReceiveHistory::record_arrival(Arrival arrival) {
  const std::size_t count = arrivals_.size();
  const bool replaces_last = count == Feedback::kMaxArrivalCount ||
                             (count >= 1 && arrival.time == arrivals_.back().time) ||
                             (count >= 2 && arrival.time - arrivals_[count - 2].time < kArrivalResolution);
  if (replaces_last) arrivals_.pop_back();
  arrivals_.push_back(arrival);
  if (arrivals_.size() == Feedback::kMaxArrivalCount) report_time_ = std::min(report_time_, arrival.time);
}

GapState ReceiveHistory::report_gap(Gap& gap, Timestamp now) {
  if (gap.loss_report_count == 0) {
    const Timestamp loss_time = gap.detection_time + reordering_window_;
    if (now < loss_time) {
      report_time_ = std::min(report_time_, loss_time);
      return GapState::pending;
    }
    reordering_window_ -= reordering_window_ / kReorderingDecayDivisor;
  }
  ++gap.loss_report_count;
  const auto is_burst = [](const Gap& other) {
    return other.end_sequence - other.first_sequence >= kMinLossBurstLength;
  };
  const auto recent_gaps = std::span(retired_gaps_).last(std::min(retired_gaps_.size(), kRecentGapCount));
  if (gap.loss_report_count == 1 ||
      (gap.loss_report_count < kBurstLossReportCount &&
       (std::ranges::any_of(gaps_, is_burst) || std::ranges::any_of(recent_gaps, is_burst)))) {
    report_time_ = std::min(report_time_, now + kLossRepeatDelay);
  }
  return gap.is_overflow ? GapState::socket_overflow : GapState::network_loss;
}

Feedback ReceiveHistory::build_feedback(Timestamp now) {
  last_report_time_ = now;
  retire_gaps(now);
  report_time_ = kNever;
  const std::int64_t end_sequence = counters_.covered.datagram_count;
  Feedback feedback{.counters = counters_,
                    .report_time = now,
                    .described_count = saturate_to_uint32(end_sequence - first_described_sequence_)};
  std::int64_t position = end_sequence - feedback.described_count;
  for (Gap& gap : gaps_) {
    feedback.gaps.push_back({.distance = saturate_to_uint32(gap.first_sequence - position),
                             .length = saturate_to_uint32(gap.end_sequence - gap.first_sequence),
                             .state = report_gap(gap, now)});
    position = gap.end_sequence;
  }
  for (const Arrival& arrival : arrivals_) {
    feedback.arrivals.push_back({.distance = saturate_to_uint32(end_sequence - 1 - arrival.sequence),
                                 .age_us = saturate_to_uint32((now - arrival.time) / 1us)});
  }
  arrivals_.clear();
  if (reordering_.is_frequent()) feedback.reordering_us = saturate_to_uint32(reordering_.get_max_lateness() / 1us);
  return feedback;
}

const ReceiveHistory::Gap* ReceiveHistory::find_newest_gap(std::int64_t first_sequence,
                                                           std::int64_t last_sequence) const {
  const auto gap = std::find_if(gaps_.rbegin(), gaps_.rend(), [&](const Gap& candidate) {
    return candidate.first_sequence <= last_sequence + 1 && candidate.end_sequence >= first_sequence;
  });
  if (gap != gaps_.rend()) return &*gap;
  return gaps_.empty() ? nullptr : &gaps_.back();
}

Timestamp ReceiveHistory::get_reordering_deadline(std::int64_t first_sequence, std::int64_t last_sequence) const {
  const Gap* gap = find_newest_gap(first_sequence, last_sequence);
  return gap == nullptr ? Timestamp::min() : gap->detection_time + get_max_reordering();
}

Duration ReceiveHistory::get_max_reordering() const { return std::max(reordering_window_, kUnlearnedReordering); }

/// If the path has ever reordered, only a later arrival settles a gap, because it also carries the socket's overflow
/// counter. Otherwise the datagram that opened the gap had the counter of any overflow that caused it.
void ReceiveHistory::update_unsettled_traffic() {
  Traffic& unsettled = counters_.unsettled.value;
  unsettled = {};
  for (const Gap& gap : boost::adaptors::reverse(boost::join(retired_gaps_, gaps_))) {
    const bool may_be_on_other_route = has_two_routes_ && gap.first_sequence >= first_described_sequence_;
    const bool has_timed_out =
        reordering_window_ == Duration{} && gap.detection_time + kOrderedGapTimeout < last_report_time_;
    const bool is_recent =
        may_be_on_other_route || (!has_timed_out && gap.detection_time + get_max_reordering() >= last_arrival_time_);
    if (!is_recent && last_arrival_time_ > tunnel_use_time_ + 2 * kMaxTunnelDelay) break;
    if (!gap.is_overflow && (is_recent || may_be_in_tunnel(gap))) unsettled += gap.get_traffic();
  }
}

LossReason ReceiveHistory::explain_range(std::int64_t first_sequence, std::int64_t last_sequence) const {
  const Gap* gap = find_newest_gap(first_sequence, last_sequence);
  if (gap == nullptr) return LossReason::late;
  // `gap` may be a repair that is merely reordered, of fragments that an earlier overflow took.
  const bool may_be_reordered = gap->detection_time + get_max_reordering() >= last_arrival_time_;
  const bool has_overflow =
      gap->is_overflow || (may_be_reordered && std::ranges::any_of(gaps_, [&](const Gap& other) {
                             return other.is_overflow && other.detection_time + kFrameDeadline >= last_arrival_time_;
                           }));
  return has_overflow ? LossReason::client_socket_overflow : LossReason::network_loss;
}

}  // namespace vuora
