#pragma once

#include <malloc.h>
#include <ngtcp2/ngtcp2.h>

#include <cstdlib>
#include <cstring>

namespace vuora {

/// An allocator for one ngtcp2 connection. It fails beyond a limit, which ends the connection, so no peer can make the
/// library's queues grow without bound.
class BoundedAllocator {
 public:
  explicit BoundedAllocator(std::size_t limit) : limit_(limit) {}
  BoundedAllocator(const BoundedAllocator&) = delete;
  BoundedAllocator& operator=(const BoundedAllocator&) = delete;

  void set_limit(std::size_t limit) { limit_ = limit; }
  [[nodiscard]] const ngtcp2_mem* get_functions() const { return &functions_; }

 private:
  static void* reallocate_block(void* block, std::size_t size, void* user_data) {
    auto& self = *static_cast<BoundedAllocator*>(user_data);
    const std::size_t other_size = self.used_size_ - ::malloc_usable_size(block);
    void* const new_block = other_size + size <= self.limit_ ? std::realloc(block, size) : nullptr;
    if (new_block != nullptr) self.used_size_ = other_size + ::malloc_usable_size(new_block);
    return new_block;
  }
  static void* allocate_block(std::size_t size, void* user_data) { return reallocate_block(nullptr, size, user_data); }
  static void* allocate_zeroed_block(std::size_t count, std::size_t size, void* user_data) {
    void* const block = allocate_block(count * size, user_data);
    return block != nullptr ? std::memset(block, 0, count * size) : nullptr;
  }
  static void free_block(void* block, void* user_data) {
    static_cast<BoundedAllocator*>(user_data)->used_size_ -= ::malloc_usable_size(block);
    std::free(block);
  }

  std::size_t limit_;
  std::size_t used_size_ = 0;
  ngtcp2_mem functions_{this, allocate_block, free_block, allocate_zeroed_block, reallocate_block};
};

}  // namespace vuora
