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

TEST(BufferPoolTest, FreesBuffersBeyondCacheLimit) {
  BufferPool pool(3'000);
  std::vector<PooledBuffer> buffers(10);
  for (PooledBuffer& buffer : buffers) buffer = pool.acquire_buffer(1'024);
  buffers.clear();
  EXPECT_EQ(pool.get_cached_bytes(), 2'048U);
}

}  // namespace vuora
