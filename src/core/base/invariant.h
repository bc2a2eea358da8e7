#pragma once

#include <atomic>
#include <source_location>

namespace vuora {

/// Whether VUORA_CHECK_INVARIANT evaluates its condition. It is on by default, so every test and the simulator check
/// invariants. `vuora gateway` and libvuora turn it off, because an abort there would end healthy sessions.
inline std::atomic<bool> are_invariant_checks_enabled = true;

/// Prints `condition` and `location` to stderr, and aborts.
[[noreturn]] void report_invariant_violation(const char* condition,
                                             std::source_location location = std::source_location::current());

}  // namespace vuora

/// Aborts if invariant checks are enabled and `condition` is false. `condition` must have no side effects, and must
/// not depend on a peer's input being valid.
#define VUORA_CHECK_INVARIANT(...)                                                         \
  (::vuora::are_invariant_checks_enabled.load(std::memory_order_relaxed) && !(__VA_ARGS__) \
       ? ::vuora::report_invariant_violation(#__VA_ARGS__)                                 \
       : void())
