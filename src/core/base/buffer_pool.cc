#include "core/base/buffer_pool.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace vuora {
namespace {

struct SizeClass {
  std::size_t index;
  std::size_t capacity;
};

std::size_t get_capacity(std::size_t class_index) { return ((class_index % 4) + 5) << (class_index / 4); }

/// There are four classes per power of two, so at most 20% of a buffer is unused.
SizeClass find_size_class(std::size_t size) {
  constexpr std::size_t kMinCapacity = 256;
  const std::size_t last_offset = std::max(size, kMinCapacity) - 1;
  const std::size_t shift = std::bit_width(last_offset) - 3;
  const std::size_t leading_bits = last_offset >> shift;  // 4 to 7.
  const std::size_t index = (shift * 4) + (leading_bits - 4);
  return {.index = index, .capacity = get_capacity(index)};
}

}  // namespace

void PooledBuffer::Releaser::operator()(std::uint8_t* data) const { pool->release_buffer(data, size); }

PooledBuffer BufferPool::acquire_buffer(std::size_t size) {
  const SizeClass size_class = find_size_class(size);
  FreeList& list = free_lists_[size_class.index];
  if (list.buffers.empty()) return {new std::uint8_t[size_class.capacity], {this, size}};
  PooledBuffer buffer(list.buffers.back().release(), {this, size});
  list.buffers.pop_back();
  list.unused_count = std::min(list.unused_count, static_cast<std::uint32_t>(list.buffers.size()));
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
  free_lists_[size_class.index].buffers.push_back(std::move(storage));
}

void BufferPool::mark_idle_buffers() {
  for (FreeList& list : free_lists_) {
    list.idle_count = std::exchange(list.unused_count, static_cast<std::uint32_t>(list.buffers.size()));
  }
}

std::size_t BufferPool::free_idle_buffer(const std::function<void(MutableByteView)>& handle_memory) {
  for (std::size_t index = kSizeClassCount; index-- > 0;) {
    FreeList& list = free_lists_[index];
    if (list.idle_count == 0 || list.unused_count == 0) continue;
    const std::size_t capacity = get_capacity(index);
    handle_memory({list.buffers.front().get(), capacity});
    list.buffers.erase(list.buffers.begin());
    --list.idle_count;
    --list.unused_count;
    cached_bytes_ -= capacity;
    return capacity;
  }
  return 0;
}

}  // namespace vuora
