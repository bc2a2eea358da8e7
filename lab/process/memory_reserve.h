#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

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

  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  std::size_t size_ = 0;
  std::shared_ptr<std::uint8_t> mapping_;
};

}  // namespace vuora
