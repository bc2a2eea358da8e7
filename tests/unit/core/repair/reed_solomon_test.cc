#include "core/repair/reed_solomon.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace vuora {
namespace {

TEST(FragmentLayoutTest, ReceiverDerivesSenderLayoutFromFragmentSize) {
  for (std::size_t body_size = 1; body_size < 4'000'000; body_size += 1 + (body_size / 500)) {
    const FragmentLayout layout(body_size, 1'428);
    ASSERT_EQ(FragmentLayout(body_size, layout.get_fragment_size()), layout);
    ASSERT_EQ(layout.get_data_offset(layout.get_data_count() - 1) + layout.get_fragment_size(), body_size);
  }
}

TEST(ReedSolomonTest, RestoresBodyFromAnySufficientFragments) {
  std::mt19937_64 random(1);
  BufferPool pool;
  for (std::size_t body_size = 1; body_size < 400'000; body_size += 1 + (body_size / 12)) {
    ByteVector body(body_size);
    std::ranges::generate(body, [&] { return static_cast<std::uint8_t>(random()); });
    const FragmentLayout layout(body_size, 1'156);
    const std::size_t size = layout.get_fragment_size();
    const std::size_t parity_count = 1 + (random() % layout.get_max_parity_count());
    ByteVector parity(parity_count * size);
    encode_parity(layout, body, parity);

    std::vector<std::size_t> indexes(layout.get_data_count() + parity_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random);
    FragmentSet received(layout);
    ByteVector restored(body_size);
    std::vector<ParityFragment> received_parity;
    for (const std::size_t index : indexes) {
      if (received.can_decode_frame()) break;
      received.insert_fragment(index);
      if (index < layout.get_data_count()) {
        std::copy_n(&body[layout.get_data_offset(index)], size, &restored[layout.get_data_offset(index)]);
      } else {
        received_parity.push_back({index, pool.copy_bytes({&parity[(index - layout.get_data_count()) * size], size})});
      }
    }
    restore_data(received, received_parity, restored);
    ASSERT_EQ(restored, body) << "body_size " << body_size;
  }
}

}  // namespace
}  // namespace vuora
