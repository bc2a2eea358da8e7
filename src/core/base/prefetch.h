#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstddef>

namespace vuora {

/// Starts loading `size` bytes into the cache. The memory need not be valid.
inline void prefetch_bytes(const void* address, std::size_t size) {
  constexpr std::size_t kCacheLineSize = 64;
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
    if (ranges_.size() < ranges_.capacity()) ranges_.push_back({address, std::min(size, kMaxRangeSize)});
  }

  template <typename Object>
  void add_object(const Object& object) {
    add_range(&object, sizeof(Object));
  }

  void prefetch_ranges() const {
    for (const Range& range : ranges_) prefetch_bytes(range.address, range.size);
  }

 private:
  static constexpr std::size_t kMaxRangeSize = 3'072;

  struct Range {
    const void* address;
    std::size_t size;
  };

  boost::container::static_vector<Range, 20> ranges_;
};

}  // namespace vuora
