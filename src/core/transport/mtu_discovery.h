#pragma once

#include "core/protocol/datagram_prefix.h"

namespace vuora {

/// Finds the largest datagram that a path delivers, without ICMP, in the manner of RFC 8899. It probes common MTUs
/// from the largest down, and returns to the minimum size when only small datagrams get through.
class MtuDiscovery {
 public:
  /// Uses `initial_size`, limited to the valid range, until the search finds a larger size.
  void start_search(std::size_t initial_size, IpVersion ip_version);

  [[nodiscard]] std::uint16_t get_datagram_size() const { return datagram_size_; }
  /// Returns the size of the probe to send next, or 0.
  [[nodiscard]] std::uint16_t get_pending_probe_size() const { return is_probe_in_flight_ ? 0 : probe_size_; }

  void record_probe_sent() { is_probe_in_flight_ = true; }
  void record_probe_result(std::uint16_t size, bool is_delivered);
  void record_loss(std::uint16_t size);
  void record_delivery(std::uint16_t size) {
    if (size >= losses_.min_size) losses_ = {};
  }
  /// Call after the results of each feedback.
  void finish_report(Timestamp now);

 private:
  /// Losses of large datagrams, since one as large was last delivered.
  struct LargeLosses {
    std::uint16_t min_size = kMaxDatagramSize;
    std::uint8_t report_count = 0;
    bool is_in_current_report = false;
  };

  /// Returns the largest candidate below `size_limit` that would be a gain, or 0.
  [[nodiscard]] std::uint16_t find_candidate(std::size_t size_limit) const;

  std::uint16_t datagram_size_ = kMinDatagramSize;
  std::uint16_t probe_size_ = 0;
  bool is_probe_in_flight_ = false;
  IpVersion ip_version_ = IpVersion::v4;
  std::uint8_t pass_count_ = 0;
  LargeLosses losses_;
  Timestamp next_search_time_ = kNever;
};

}  // namespace vuora
