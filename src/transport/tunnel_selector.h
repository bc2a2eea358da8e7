#pragma once

#include <algorithm>

#include "base/time.h"

namespace vuora {

/// Moves a client to the TCP tunnel when its UDP datagrams go unanswered, and back when one arrives over UDP.
class TunnelSelector {
 public:
  [[nodiscard]] bool is_tunnelled() const { return is_tunnelled_; }

  void record_udp_arrival() {
    is_tunnelled_ = false;
    unanswered_count_ = 0;
    timeout_ = kEstablishedTimeout;
  }

  /// Call before each report. Returns whether to also send a datagram over UDP, to find out if UDP works again.
  [[nodiscard]] bool record_report(Timestamp now) {
    if (!is_tunnelled_) {
      if (unanswered_count_++ == 0) expiry_time_ = now + timeout_;
      is_tunnelled_ = unanswered_count_ > kMinUnansweredCount && now >= expiry_time_;
    }
    if (!is_tunnelled_ || now < expiry_time_) return false;
    expiry_time_ = now + kUdpRetryInterval;
    return true;
  }

 private:
  /// Longer than any round trip on which frames can meet their deadline.
  static constexpr Duration kInitialTimeout = 400ms;
  /// Longer than a gateway stall or a Wi-Fi scan.
  static constexpr Duration kEstablishedTimeout = 1s;
  static constexpr Duration kUdpRetryInterval = 500ms;
  /// Keeps the random loss of a standby's infrequent heartbeats from selecting the tunnel.
  static constexpr int kMinUnansweredCount = 4;

  bool is_tunnelled_ = false;
  int unanswered_count_ = 0;
  Duration timeout_ = kInitialTimeout;
  Timestamp expiry_time_;  // Of the wait for an answer, or in the tunnel, of the wait before the next UDP attempt.
};

}  // namespace vuora
