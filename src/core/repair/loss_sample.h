#pragma once

#include <cstddef>
#include <cstdint>

namespace vuora {

/// The fates of the datagrams that one report covers, except MTU probes.
struct LossSample {
  /// A policer, or a queue that is limited in bytes, drops datagrams up to this UDP payload size far less often than
  /// full ones.
  static constexpr std::size_t kMaxSmallDatagramSize = 150;

  std::int64_t datagram_count = 0;
  std::int64_t lost_count = 0;
  std::int64_t consecutive_count = 0;  // Lost datagrams whose predecessor was lost too.
  std::int64_t small_count = 0;
  std::int64_t small_lost_count = 0;  // Only those whose predecessor arrived.
};

}  // namespace vuora
