#pragma once

#include <cstdint>
#include <optional>

#include "core/base/time.h"

namespace vuora {

/// Detects that the path to the gateway drops a client's large datagrams. Some of them carry an echo request as a
/// probe, which is lost if a later request is echoed first. The gateway measures only the other direction.
class UpstreamMtuMonitor {
 public:
  [[nodiscard]] bool is_size_limited(Timestamp now) const { return now < limit_end_time_; }

  /// Returns whether a datagram with `message_size` bytes of messages must carry echo request number `request_count`.
  [[nodiscard]] bool poll_probe(std::size_t message_size, std::uint32_t request_count, Timestamp now) {
    if (message_size <= kMaxSafeMessageSize || probe_ || is_size_limited(now)) return false;
    if (message_size <= confirmed_size_ && now < confirmation_end_time_) return false;
    probe_ = Probe{message_size, request_count};
    return true;
  }

  void record_echo(std::uint32_t request_count, Timestamp now) {
    if (!probe_ || request_count < probe_->request_count) return;
    if (request_count == probe_->request_count) {
      confirmed_size_ = probe_->message_size;
      confirmation_end_time_ = now + kConfirmationLifetime;
      if (confirmed_size_ >= min_lost_size_) loss_count_ = 0;
    } else {
      if (loss_count_++ == 0 || probe_->message_size < min_lost_size_) min_lost_size_ = probe_->message_size;
      if (loss_count_ >= kMinLossCount) limit_end_time_ = now + kLimitDuration;
    }
    probe_.reset();
  }

 private:
  struct Probe {
    std::size_t message_size;
    std::uint32_t request_count;
  };

  /// These fit kMinDatagramSize together with a status and a short report.
  static constexpr std::size_t kMaxSafeMessageSize = 300;
  static constexpr int kMinLossCount = 4;
  static constexpr Duration kConfirmationLifetime = 500ms;
  /// Afterwards, one more lost probe renews the limit.
  static constexpr Duration kLimitDuration = 10s;

  std::optional<Probe> probe_;
  std::size_t confirmed_size_ = 0;
  Timestamp confirmation_end_time_;
  int loss_count_ = 0;  // Since a probe of at least `min_lost_size_` last arrived.
  std::size_t min_lost_size_ = 0;
  Timestamp limit_end_time_ = Timestamp::min();
};

}  // namespace vuora
