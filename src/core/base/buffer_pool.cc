#include "core/base/buffer_pool.h"

#include <algorithm>
#include <bit>

namespace vuora {
namespace {

struct SizeClass {
  std::size_t index;
  std::size_t capacity;
};

/// There are four classes per power of two, so at most 20% of a buffer is unused.
SizeClass find_size_class(std::size_t size) {
  constexpr std::size_t kMinCapacity = 256;
  const std::size_t last_offset = std::max(size, kMinCapacity) - 1;
  const std::size_t shift = std::bit_width(last_offset) - 3;
  const std::size_t leading_bits = last_offset >> shift;  // 4 to 7.
  return {.index = (shift * 4) + (leading_bits - 4), .capacity = (leading_bits + 1) << shift};
}

}  // namespace

void PooledBuffer::Releaser::operator()(std::uint8_t* data) const { pool->release_buffer(data, size); }

PooledBuffer BufferPool::acquire_buffer(std::size_t size) {
  const SizeClass size_class = find_size_class(size);
  auto& free_list = free_lists_[size_class.index];
  if (free_list.empty()) return {new std::uint8_t[size_class.capacity], {this, size}};
  PooledBuffer buffer(free_list.back().release(), {this, size});
  free_list.pop_back();
  cached_bytes_ -= size_class.capacity;
  return buffer;
}

PooledBuffer BufferPool::copy_bytes(ByteView bytes) {
  PooledBuffer buffer = acquire_buffer(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.get_bytes().data());  // GCC 12's ranges::copy is a byte loop.
  return buffer;
}

void BufferPool::release_buffer(std::uint8_t* data, std::size_t size) {
  std::unique_ptr<std::uint8_t[]> storage(data);
  const SizeClass size_class = find_size_class(size);
  if (cached_bytes_ + size_class.capacity > max_cached_bytes_) return;
  cached_bytes_ += size_class.capacity;
  free_lists_[size_class.index].push_back(std::move(storage));
}

}  // namespace vuora
