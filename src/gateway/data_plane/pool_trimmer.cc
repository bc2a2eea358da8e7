#include "gateway/data_plane/pool_trimmer.h"

#include <sys/mman.h>
#include <unistd.h>

namespace vuora {
namespace {

constexpr Duration kTrimStepInterval = 10ms;
/// A step ends once it has freed this much, which takes about 50 µs.
constexpr std::size_t kTrimStepSize = 200'000;
/// Freeing a smaller buffer counts as this size.
constexpr std::size_t kMinTrimCost = 2'000;

/// The allocator keeps freed pages, and malloc_trim would lock it for milliseconds.
void discard_pages(MutableByteView memory) {
  static const auto page_size = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  void* address = memory.data();
  std::size_t size = memory.size();
  if (std::align(page_size, page_size, address, size) != nullptr)
    ::madvise(address, size - (size % page_size), MADV_DONTNEED);
}

}  // namespace

Timestamp PoolTrimmer::trim_pool(Timestamp now) {
  if (pool_.get_cached_bytes() <= kReservedSize) return kNever;
  if (now < step_time_) return step_time_;
  if (now >= period_end_time_) {
    pool_.mark_idle_buffers();
    period_end_time_ = now + kIdlePeriod;
  }
  step_time_ = now + kTrimStepInterval;
  for (std::size_t cost = 0; cost < kTrimStepSize && pool_.get_cached_bytes() > kReservedSize;) {
    const std::size_t size = pool_.free_idle_buffer(discard_pages);
    if (size == 0) return step_time_ = period_end_time_;
    cost += std::max(size, kMinTrimCost);
  }
  return step_time_;
}

}  // namespace vuora
