#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "core/base/bytes.h"

namespace vuora {

class BufferPool;

/// An uninitialized byte buffer that returns to its pool on destruction. Moving it keeps its address.
class PooledBuffer {
 public:
  PooledBuffer() = default;

  [[nodiscard]] MutableByteView get_bytes() const { return {data_.get(), data_ ? data_.get_deleter().size : 0}; }

 private:
  friend class BufferPool;
  struct Releaser {
    BufferPool* pool;
    std::size_t size;
    void operator()(std::uint8_t* data) const;
  };

  PooledBuffer(std::uint8_t* data, Releaser releaser) : data_(data, releaser) {}

  std::unique_ptr<std::uint8_t, Releaser> data_;
};

/// Recycles buffers by size class, most recently released first, so that a reused buffer is likely to be in cache.
/// Not thread-safe. The pool must outlive its buffers.
class BufferPool {
 public:
  /// Released buffers beyond `max_cached_bytes` go back to the allocator.
  explicit BufferPool(std::size_t max_cached_bytes = 32'000'000) : max_cached_bytes_(max_cached_bytes) {}
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;

  [[nodiscard]] PooledBuffer acquire_buffer(std::size_t size);
  [[nodiscard]] PooledBuffer copy_bytes(ByteView bytes);
  [[nodiscard]] std::size_t get_cached_bytes() const { return cached_bytes_; }

  /// Ends a period. The buffers that stayed cached throughout it are idle, until they are acquired.
  void mark_idle_buffers();
  /// Frees the largest idle buffer, after passing all of its capacity to `handle_memory`. Returns that capacity, which
  /// is 0 if no buffer is idle.
  std::size_t free_idle_buffer(const std::function<void(MutableByteView)>& handle_memory);

 private:
  friend class PooledBuffer;
  static constexpr std::size_t kSizeClassCount = 256;

  /// Both counts are of the least recently released buffers.
  struct FreeList {
    std::vector<std::unique_ptr<std::uint8_t[]>> buffers;
    std::uint32_t unused_count = 0;  // In this period.
    std::uint32_t idle_count = 0;
  };

  void release_buffer(std::uint8_t* data, std::size_t size);

  std::size_t max_cached_bytes_;
  std::size_t cached_bytes_ = 0;
  std::array<FreeList, kSizeClassCount> free_lists_;
};

}  // namespace vuora
