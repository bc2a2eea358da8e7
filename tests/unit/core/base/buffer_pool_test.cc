#include "core/base/buffer_pool.h"

#include <gtest/gtest.h>

namespace vuora {

TEST(BufferPoolTest, ReusesBufferOfSameSizeClass) {
  BufferPool pool;
  const std::uint8_t* const first_address = pool.acquire_buffer(20'000).get_bytes().data();
  EXPECT_GE(pool.get_cached_bytes(), 20'000U);
  const PooledBuffer buffer = pool.acquire_buffer(19'000);
  EXPECT_EQ(buffer.get_bytes().data(), first_address);
  EXPECT_EQ(buffer.get_bytes().size(), 19'000U);
  EXPECT_EQ(pool.get_cached_bytes(), 0U);
}

TEST(BufferPoolTest, CapacityCoversSizeWithLittleWaste) {
  for (std::size_t size = 256; size < 5'000'000; size += size / 7) {
    BufferPool pool;
    static_cast<void>(pool.acquire_buffer(size));
    EXPECT_GE(pool.get_cached_bytes(), size);
    EXPECT_LE(pool.get_cached_bytes(), size * 5 / 4);
  }
}

TEST(BufferPoolTest, FreesOnlyBuffersThatWereUnusedForAWholePeriod) {
  BufferPool pool;
  const auto use_buffers = [&](std::size_t count, std::size_t size) {
    std::vector<PooledBuffer> buffers(count);
    for (PooledBuffer& buffer : buffers) buffer = pool.acquire_buffer(size);
  };
  const auto free_buffer = [&] { return pool.free_idle_buffer([](MutableByteView /*memory*/) {}); };
  use_buffers(4, 4'096);
  use_buffers(1, 1'024);
  pool.mark_idle_buffers();
  EXPECT_EQ(free_buffer(), 0U);

  use_buffers(1, 4'096);
  pool.mark_idle_buffers();
  use_buffers(2, 4'096);

  for (const std::size_t size : {4'096, 4'096, 1'024, 0}) EXPECT_EQ(free_buffer(), size);
  EXPECT_EQ(pool.get_cached_bytes(), 8'192U);
}

TEST(BufferPoolTest, FreesBuffersBeyondCacheLimit) {
  BufferPool pool(3'000);
  std::vector<PooledBuffer> buffers(10);
  for (PooledBuffer& buffer : buffers) buffer = pool.acquire_buffer(1'024);
  buffers.clear();
  EXPECT_EQ(pool.get_cached_bytes(), 2'048U);
}

}  // namespace vuora
