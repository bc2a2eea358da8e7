#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace vuora {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts loading `size` bytes into the cache. The memory need not be valid.
inline void prefetch_bytes(const void* address, std::size_t size) {
  if (address == nullptr) return;
  const auto* const bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) __builtin_prefetch(bytes + offset);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
  // GCC deletes every call of a function whose only effect is a prefetch.
  asm volatile("");
}

/// The memory that handling one event touches. A session's state leaves the cache between two of its frames, and
/// following its pointers takes one miss after another. Prefetching a flat list takes them all at once; see
/// journal/gateway-cpu.md. An outdated list only costs time.
class PrefetchList {
 public:
  void add_range(const void* address, std::size_t size) {
    if (address == nullptr || size == 0 || range_count_ == ranges_.size()) return;
    const auto start = reinterpret_cast<std::uintptr_t>(address);
    const std::size_t offset = start % kCacheLineSize;
    ranges_[range_count_++] = start - offset + std::min((offset + size - 1) / kCacheLineSize, kCacheLineSize - 1);
  }

  template <typename Object>
  void add_object(const Object& object) {
    add_range(&object, sizeof(Object));
  }

  /// Adds the bytes of `object` that precede its member `end`.
  template <typename Object, typename Member>
  void add_prefix(const Object& object, const Member& end) {
    add_range(&object, reinterpret_cast<std::uintptr_t>(&end) - reinterpret_cast<std::uintptr_t>(&object));
  }

  void prefetch_ranges() const {
    for (std::size_t index = 0; index < range_count_; ++index) {
      const std::uintptr_t start = ranges_[index];
      const std::uintptr_t last = start + (start % kCacheLineSize * kCacheLineSize);
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      for (auto line = start; line <= last; line += kCacheLineSize)
        __builtin_prefetch(reinterpret_cast<void*>(line), 0, 2);
    }
    asm volatile("");
  }

 private:
  std::size_t range_count_ = 0;
  /// The address of a range's first cache line, plus the number of its further lines.
  std::array<std::uintptr_t, 11> ranges_{};
};

/// The memory of one session, by the events that touch it.
struct SessionMemory {
  PrefetchList visit;     // Every event.
  PrefetchList send;      // Queueing and sending a frame or a message.
  PrefetchList ingest;    // A datagram from the desktop.
  PrefetchList feedback;  // A datagram from the client.
};

}  // namespace vuora
