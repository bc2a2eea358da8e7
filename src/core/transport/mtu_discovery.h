#pragma once

#include "core/transport/datagram_arrival.h"

namespace vuora {

/// Finds the largest datagram that a path delivers, without ICMP, in the manner of RFC 8899. It probes the largest MTU,
/// then all the other common ones at once, and returns to the minimum size when only small datagrams get through.
class MtuDiscovery {
 public:
  /// Uses `initial_size`, limited to the valid range, until the search finds a larger size.
  void start_search(std::size_t initial_size, const Route& route);
  /// Searches again if that is due. Call for each frame that a larger size would carry in fewer datagrams.
  void repeat_search(Timestamp now);

  [[nodiscard]] std::uint16_t get_datagram_size() const { return datagram_size_; }
  [[nodiscard]] bool has_pending_probe() const { return pending_mask_ != 0; }
  /// A probe must be pending.
  [[nodiscard]] std::uint16_t get_pending_probe_size() const;

  void record_probe_sent() { pending_mask_ &= pending_mask_ - 1; }
  void record_probe_result(std::uint16_t size, bool is_delivered);
  /// A full queue drops large datagrams too, so a loss with `has_queue` is weaker evidence.
  void record_loss(std::uint16_t size, Timestamp send_time, bool has_queue);
  void record_delivery(std::uint16_t size) {
    if (size >= losses_.min_size) losses_ = {};
  }
  /// Call after the results of each feedback.
  void finish_report();

 private:
  /// Losses of large datagrams, since one as large was last delivered.
  struct LargeLosses {
    std::uint16_t min_size = kMaxDatagramSize;
    std::uint16_t report_count = 0;
    std::uint8_t queueless_report_count = 0;
    bool is_in_current_report = false;
    bool has_queue = false;  // In the current report.
    Timestamp first_send_time = kNever;
    Duration duration{};
  };

  void restart_search(std::size_t initial_size, std::uint8_t header_size);
  [[nodiscard]] std::uint16_t get_candidate_size(std::size_t candidate_index) const;
  /// Returns a bit for each candidate above the current size. The lowest bit is the largest candidate.
  [[nodiscard]] unsigned find_larger_candidates() const;

  std::uint16_t datagram_size_ = kMinDatagramSize;
  std::uint8_t header_size_ = 28;  // The part of the MTU that is not the datagram's.
  std::uint8_t repeat_count_ = 0;
  unsigned pending_mask_ = 0;
  LargeLosses losses_;
  Timestamp search_time_ = kNever;  // When repeat_search first saw the latest search.
};

}  // namespace vuora
