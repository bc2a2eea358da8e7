#pragma once

#include <malloc.h>
#include <ngtcp2/ngtcp2.h>

#include <cstdlib>

namespace vuora {

/// Measures the memory of one ngtcp2 connection. Its owner applies the limit between calls.
class CountingAllocator {
 public:
  CountingAllocator() = default;
  CountingAllocator(const CountingAllocator&) = delete;
  CountingAllocator& operator=(const CountingAllocator&) = delete;

  [[nodiscard]] std::size_t get_used_size() const { return used_size_; }
  [[nodiscard]] const ngtcp2_mem* get_functions() const { return &functions_; }

 private:
  static void* add_block(void* block, void* self) {
    static_cast<CountingAllocator*>(self)->used_size_ += ::malloc_usable_size(block);
    return block;
  }
  static void* remove_block(void* block, void* self) {
    static_cast<CountingAllocator*>(self)->used_size_ -= ::malloc_usable_size(block);
    return block;
  }

  std::size_t used_size_ = 0;
  ngtcp2_mem functions_{
      this, [](std::size_t size, void* self) { return add_block(std::malloc(size), self); },
      [](void* block, void* self) { std::free(remove_block(block, self)); },
      [](std::size_t count, std::size_t size, void* self) { return add_block(std::calloc(count, size), self); },
      [](void* block, std::size_t size, void* self) {
        return add_block(std::realloc(remove_block(block, self), size), self);
      }};
};

}  // namespace vuora
