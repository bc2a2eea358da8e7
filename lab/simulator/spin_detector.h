#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "lab/simulator/virtual_clock.h"

namespace vuora {

/// Turns a node whose timer is always due, which would occupy a real core, into an error.
class SpinDetector {
 public:
  SpinDetector(std::string_view role_name, std::uint64_t index) : role_name_(role_name), index_(index) {}

  /// Takes the timeout that a node requested at the end of its timer handler, and returns when to call it again.
  [[nodiscard]] Timestamp check_timeout(Timestamp timeout, Timestamp now) {
    iteration_count_ = timeout > now ? 0 : iteration_count_ + 1;
    if (iteration_count_ > kMaxIterationCount) {
      throw std::runtime_error(fmt::format("{} {} spins at {:.6f} s: its timeout was due {} times in a row", role_name_,
                                           index_, to_seconds(now - kVirtualStartTime), iteration_count_));
    }
    return std::max(timeout, now + kIterationDuration);
  }

 private:
  static constexpr Duration kIterationDuration = 1us;
  /// 10 ms without a pause, which is twice the longest burst that a gateway may send.
  static constexpr int kMaxIterationCount = 10'000;

  std::string_view role_name_;
  std::uint64_t index_;
  int iteration_count_ = 0;
};

}  // namespace vuora
