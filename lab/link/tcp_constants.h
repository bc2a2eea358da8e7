#pragma once

#include "core/base/time.h"

namespace vuora {

/// TCP over Ethernet and IPv4, with the timestamp option.
inline constexpr std::size_t kTcpSegmentSize = 1'448;
inline constexpr std::size_t kTcpOverhead = 32 + 20 + 38;
inline constexpr std::size_t kTcpInitialSegmentCount = 10;
/// Linux's TCP_RTO_MIN and TCP_TIMEOUT_INIT.
inline constexpr Duration kMinRetransmissionTimeout = 200ms;
inline constexpr Duration kSynRetransmissionTimeout = 1s;
/// Linux's tcp_retries2. A stream that exceeds it delivers nothing more.
inline constexpr int kMaxRetransmissionCount = 15;

}  // namespace vuora
