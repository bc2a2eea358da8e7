#include "core/transport/mtu_discovery.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace vuora {
namespace {

/// Ethernet, PPPoE, WireGuard, two common VPN settings, the IPv6 minimum, and steps towards the IPv4 minimum.
constexpr std::array<std::size_t, 10> kCandidateMtus{1'500, 1'492, 1'420, 1'400, 1'350,
                                                     1'280, 1'200, 1'100, 1'000, 800};
/// A probe may be lost at random, so the first repetitions come soon.
constexpr std::array<Duration, 4> kSearchIntervals{500ms, 2s, 8s, 30s};
/// An outage ends in one report of loss, and a policer soon passes a large datagram. A black hole causes one each time
/// that a small datagram arrives.
constexpr int kBlackHoleReportCount = 6;
/// Fewer reports suffice, with or without a queue, if the lost datagrams were sent over this time.
constexpr Duration kLastingLossDuration = 200ms;
constexpr int kLastingLossReportCount = 3;

}  // namespace

void MtuDiscovery::start_search(std::size_t initial_size, const Route& route) {
  restart_search(initial_size, 8 + (route.address.ip_version == IpVersion::v4 ? 20 : 40) + route.get_framing_size());
}

void MtuDiscovery::restart_search(std::size_t initial_size, std::uint8_t header_size) {
  *this = {};
  header_size_ = header_size;
  datagram_size_ =
      static_cast<std::uint16_t>(std::clamp<std::size_t>(initial_size, kMinDatagramSize, get_candidate_size(0)));
  pending_mask_ = find_larger_candidates() & 1U;
}

void MtuDiscovery::repeat_search(Timestamp now) {
  search_time_ = std::min(search_time_, now);
  if (now < search_time_ + kSearchIntervals.at(repeat_count_)) return;
  search_time_ = now;
  repeat_count_ = std::min<std::uint8_t>(repeat_count_ + 1, kSearchIntervals.size() - 1);
  const unsigned mask = find_larger_candidates();
  pending_mask_ |= (mask & 1U) | std::bit_floor(mask);
}

std::uint16_t MtuDiscovery::get_candidate_size(std::size_t candidate_index) const {
  return static_cast<std::uint16_t>(kCandidateMtus.at(candidate_index) - header_size_);
}

unsigned MtuDiscovery::find_larger_candidates() const {
  std::size_t count = 0;
  while (count < kCandidateMtus.size() && get_candidate_size(count) > datagram_size_) ++count;
  return (1U << count) - 1;
}

std::uint16_t MtuDiscovery::get_pending_probe_size() const {
  return get_candidate_size(std::countr_zero(pending_mask_));
}

void MtuDiscovery::record_probe_result(std::uint16_t size, bool is_delivered) {
  if (size <= datagram_size_ || size > get_candidate_size(0)) return;
  if (is_delivered) datagram_size_ = size;
  pending_mask_ &= find_larger_candidates();
  // The sizes in between are worth a probe once the largest has failed, or the path has changed.
  const bool is_unexpected = repeat_count_ == 0 ? !is_delivered && size == get_candidate_size(0) : is_delivered;
  if (is_unexpected) pending_mask_ = find_larger_candidates() & ~1U;
}

void MtuDiscovery::record_loss(std::uint16_t size, Timestamp send_time, bool has_queue) {
  if (size <= kMinDatagramSize || size > datagram_size_) return;
  losses_.min_size = std::min(losses_.min_size, size);
  losses_.is_in_current_report = true;
  losses_.has_queue = has_queue;
  losses_.first_send_time = std::min(losses_.first_send_time, send_time);
  losses_.duration = std::max(losses_.duration, send_time - losses_.first_send_time);
}

void MtuDiscovery::finish_report() {
  if (!std::exchange(losses_.is_in_current_report, false)) return;
  const bool is_lasting = ++losses_.report_count >= kLastingLossReportCount && losses_.duration >= kLastingLossDuration;
  if (is_lasting || (!losses_.has_queue && ++losses_.queueless_report_count == kBlackHoleReportCount)) {
    restart_search(kMinDatagramSize, header_size_);
  }
}

}  // namespace vuora
