#pragma once

#include <bit>

#include "core/protocol/heartbeat.h"
#include "core/transport/datagram_cipher.h"

namespace vuora {

/// Counts the lost datagrams of one direction from successive states of the receiver's replay window. A missing one
/// counts only if it is still missing in a later state, so reordering is no loss.
class IngestLossCounter {
 public:
  /// Takes the state of a DatagramOpener, and returns whether it confirms a loss. While `is_excused`, nothing counts.
  bool record_window(std::int64_t end_nonce, std::uint64_t opened_bits, bool is_excused, Timestamp now) {
    const std::int64_t distance = end_nonce - end_nonce_;
    if (distance < 0 || (now < time_ + kReorderingTime && distance < kReorderingDistance)) return false;
    if (distance < kWindowSize) missing_bits_ &= ~(opened_bits >> distance);
    const int lost_count = is_excused ? 0 : std::popcount(missing_bits_);
    if (!is_excused) counts_ += {count_, count_ - lost_count};
    // The datagrams before the first arrival may have exceeded the MTU.
    count_ = is_excused || end_nonce_ == 0 ? 0 : static_cast<std::uint32_t>(std::min(distance, kWindowSize));
    missing_bits_ = count_ == 0 ? 0 : ~opened_bits & (UINT64_MAX >> (kWindowSize - count_));
    end_nonce_ = end_nonce;
    time_ = now;
    return lost_count > 0;
  }

  [[nodiscard]] DeliveryCounts get_counts() const { return counts_; }

 private:
  static constexpr std::int64_t kWindowSize = DatagramOpener::kReplayWindowSize;
  static constexpr Duration kReorderingTime = 10ms;
  static constexpr std::int64_t kReorderingDistance = 16;

  DeliveryCounts counts_;
  // The last state, and the datagrams that it added.
  Timestamp time_ = Timestamp::min();
  std::int64_t end_nonce_ = 0;
  std::uint64_t missing_bits_ = 0;
  std::uint32_t count_ = 0;
};

}  // namespace vuora
