#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace vuora {

/// Keeps free memory of a virtual machine backed by its hypervisor, for any process to allocate.
///
/// The first access to a page that is not backed takes about 60 us instead of 2, so a queue that grows by 10 MB stalls
/// its thread for 150 ms. Touching memory in advance is not enough, because Linux returns every free 2 MB block to the
/// hypervisor. The reserve therefore holds one page of each block that it has touched. Linux allocates the remaining
/// fragments before it splits another block. See journal/cold-memory.md.
class MemoryReserve {
 public:
  /// Touches `size` bytes, or a quarter of the free memory if that is less. Throws std::system_error.
  explicit MemoryReserve(std::size_t size);
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;
  ~MemoryReserve();

  [[nodiscard]] std::size_t get_size() const { return mapping_.size(); }

 private:
  MutableByteView mapping_;
};

}  // namespace vuora
