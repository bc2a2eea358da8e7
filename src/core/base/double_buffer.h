#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "core/base/prefetch.h"

namespace vuora {

/// A value in shared memory with one writer. A reader in any process gets the last complete write, also if the writer
/// died during the next one. Zeroed memory is a valid instance.
///
/// The writer can attach a tag to the current value. The next write replaces the value and clears the tag atomically.
template <typename Value>
class DoubleBuffer {
 public:
  static constexpr unsigned kTagBitCount = 40;

  struct Snapshot {
    Value value;
    std::uint64_t tag = 0;
  };

  /// The bytes of the value beyond its first `size` become unspecified.
  void write_value(const Value& value, std::size_t size = sizeof(Value)) {
    const std::uint64_t sequence = get_sequence(std::memory_order_relaxed) + 1;
    const auto* source = reinterpret_cast<const std::uint8_t*>(&value);
    const std::size_t word_count = (size + sizeof(std::uint64_t) - 1) / sizeof(std::uint64_t);
#pragma GCC unroll 16
    for (std::atomic<std::uint64_t>& target : std::span(buffers_[sequence % 2]).first(word_count)) {
      std::uint64_t word = 0;
      std::memcpy(&word, source, sizeof(word));
      source += sizeof(word);
      // A reader that sees this word also sees the previous write's sequence number, and so repeats its copy.
      target.store(word, std::memory_order_release);
    }
    control_.store(sequence << kTagBitCount, std::memory_order_release);
  }

  /// Starts loading the buffer that the next write fills.
  void prefetch_next_buffer() const {
    prefetch_bytes(&buffers_[(get_sequence(std::memory_order_relaxed) + 1) % 2], sizeof(Value));
  }

  void write_tag(std::uint64_t tag) {
    control_.store((get_sequence(std::memory_order_relaxed) << kTagBitCount) | (tag & kTagMask),
                   std::memory_order_release);
  }

  /// Returns a number that each write of a value changes.
  [[nodiscard]] std::uint64_t get_write_count() const { return get_sequence(std::memory_order_acquire); }

  [[nodiscard]] Snapshot read_snapshot() const {
    std::array<std::uint64_t, kWordCount> words{};
    while (true) {
      const std::uint64_t control = control_.load(std::memory_order_acquire);
      const std::uint64_t sequence = control >> kTagBitCount;
      for (std::size_t index = 0; index < kWordCount; ++index) {
        words[index] = buffers_[sequence % 2][index].load(std::memory_order_acquire);
      }
      if (get_sequence(std::memory_order_acquire) == sequence) return {std::bit_cast<Value>(words), control & kTagMask};
    }
  }

 private:
  static constexpr std::size_t kWordCount = sizeof(Value) / sizeof(std::uint64_t);
  static constexpr std::uint64_t kTagMask = (std::uint64_t{1} << kTagBitCount) - 1;
  static_assert(std::atomic<std::uint64_t>::is_always_lock_free);

  [[nodiscard]] std::uint64_t get_sequence(std::memory_order order) const {
    return control_.load(order) >> kTagBitCount;
  }

  std::atomic<std::uint64_t> control_;  // The sequence number of the last complete write, then its tag.
  std::array<std::array<std::atomic<std::uint64_t>, kWordCount>, 2> buffers_;
};

}  // namespace vuora
