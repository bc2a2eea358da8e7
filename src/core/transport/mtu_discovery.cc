#include "core/transport/mtu_discovery.h"

#include <algorithm>
#include <utility>

namespace vuora {
namespace {

/// Ethernet, PPPoE, WireGuard, two common VPN settings and the IPv6 minimum.
constexpr std::array<std::size_t, 6> kCandidateMtus{1'500, 1'492, 1'420, 1'400, 1'350, 1'280};
/// A size is rejected after this many lost probes, because one may be random loss.
constexpr int kMaxPassCount = 2;
constexpr Duration kSearchInterval = 30s;
/// An outage ends in one report of loss. A black hole causes one each time that a small datagram arrives.
constexpr int kBlackHoleReportCount = 3;

std::size_t compute_datagram_size(std::size_t mtu, IpVersion ip_version) {
  return mtu - 8 - (ip_version == IpVersion::v4 ? 20 : 40);
}

}  // namespace

void MtuDiscovery::start_search(std::size_t initial_size, IpVersion ip_version) {
  *this = {};
  ip_version_ = ip_version;
  datagram_size_ = static_cast<std::uint16_t>(
      std::clamp(initial_size, kMinDatagramSize, compute_datagram_size(kCandidateMtus.front(), ip_version)));
  probe_size_ = find_candidate(kMaxDatagramSize + 1);
  pass_count_ = 1;
}

std::uint16_t MtuDiscovery::find_candidate(std::size_t size_limit) const {
  for (const std::size_t mtu : kCandidateMtus) {
    const std::size_t size = compute_datagram_size(mtu, ip_version_);
    if (size < size_limit && size > datagram_size_) return static_cast<std::uint16_t>(size);
  }
  return 0;
}

void MtuDiscovery::record_probe_result(std::uint16_t size, bool is_delivered) {
  if (!is_probe_in_flight_ || size != probe_size_) return;
  is_probe_in_flight_ = false;
  if (is_delivered) datagram_size_ = size;
  probe_size_ = find_candidate(size);
  if (probe_size_ == 0 && pass_count_++ < kMaxPassCount) probe_size_ = find_candidate(kMaxDatagramSize + 1);
}

void MtuDiscovery::record_loss(std::uint16_t size) {
  if (size <= kMinDatagramSize || size > datagram_size_) return;
  losses_.min_size = std::min(losses_.min_size, size);
  losses_.is_in_current_report = true;
}

void MtuDiscovery::finish_report(Timestamp now) {
  if (std::exchange(losses_.is_in_current_report, false) && ++losses_.report_count == kBlackHoleReportCount) {
    start_search(kMinDatagramSize, ip_version_);
  } else if (now >= next_search_time_) {
    start_search(datagram_size_, ip_version_);
  }
  if (pass_count_ > 0) next_search_time_ = std::min(next_search_time_, now + kSearchInterval);
}

}  // namespace vuora
