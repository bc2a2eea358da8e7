#include "gateway/data_plane/pool_trimmer.h"

#include <gmock/gmock.h>

namespace vuora {

TEST(PoolTrimmerTest, FreesIdleBuffersInSmallStepsAndKeepsThoseInUse) {
  constexpr std::size_t kKeyframeSize = 262'144;
  BufferPool pool;
  const PooledBuffer held = pool.copy_bytes(ByteVector(kKeyframeSize, 1));
  std::vector<PooledBuffer> buffers(100);
  for (PooledBuffer& buffer : buffers) buffer = pool.acquire_buffer(kKeyframeSize);
  buffers.clear();
  const Timestamp start_time{1h};
  PoolTrimmer trimmer(pool, start_time);

  for (Timestamp now = start_time; now != kNever;) {
    ASSERT_LT(now, start_time + (2 * PoolTrimmer::kIdlePeriod));
    const std::size_t min_size =
        pool.get_cached_bytes() - (now < start_time + PoolTrimmer::kIdlePeriod ? 0 : kKeyframeSize);
    now = trimmer.trim_pool(now);
    ASSERT_GE(pool.get_cached_bytes(), min_size);
  }

  EXPECT_EQ(pool.get_cached_bytes(), PoolTrimmer::kReservedSize / kKeyframeSize * kKeyframeSize);
  EXPECT_EQ(std::ranges::count(held.get_bytes(), 1), kKeyframeSize);
}

}  // namespace vuora
