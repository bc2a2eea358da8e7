#include "core/ledger/minute_block.h"

#include <gtest/gtest.h>

#include "core/ledger/random_entries.h"

namespace vuora {
namespace {

TEST(MinuteBlockTest, DecodedBlocksHaveTheTotalsOfEachMinute) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 200; ++index) {
    ConnectionHistory history;
    for (std::uint64_t count = 1 + (random() % 30); count > 0; --count) {
      LedgerEntry entry = draw_entry(random);
      entry.time += (random() % 4) * kBlockDuration;
      history.add_entry(entry);
    }
    ConnectionHistory decoded;
    for (const MinuteBlock& block : encode_blocks(history)) {
      const auto entries = decode_block(history.get_key(), block.get_start(), block.content).value();
      for (const LedgerEntry& entry : entries) decoded.add_entry(entry);
    }
    ASSERT_TRUE(std::ranges::equal(decoded.compute_minute_totals(), history.compute_minute_totals(), {},
                                   &MinuteTotals::totals, &MinuteTotals::totals));
  }
}

TEST(MinuteBlockTest, SumNeedsOnlyTheEntriesBesideItsEndsAndTheCorrections) {
  ConnectionHistory history;
  for (std::int64_t index = 0; index < 10; ++index) {
    const std::int64_t sent_count = 100 * (index + 1);
    const ReceiveCounters counters = make_counters(sent_count, sent_count - (index < 8 ? 5 : 4));
    history.add_entry(
        make_entry(make_gateway_record(sent_count, counters), RecordOrigin::live, kFirstMinute + (index * 1min)));
  }
  const auto entries = decode_block(history.get_key(), kFirstMinute, encode_blocks(history).front().content,
                                    MinuteRange{kFirstMinute + 3min})
                           .value();
  std::vector<std::int64_t> minutes;
  for (const LedgerEntry& entry : entries) minutes.push_back((entry.get_minute() - kFirstMinute).count());
  EXPECT_EQ(minutes, (std::vector<std::int64_t>{2, 3, 8}));
}

TEST(MinuteBlockTest, AnyChangedBitOrKeyIsDetected) {
  ConnectionHistory history;
  history.add_entry(make_entry(make_closed_record(1'000), RecordOrigin::final));
  ByteVector content = encode_blocks(history).front().content;
  const auto [session_id, connection_id] = history.get_key();
  EXPECT_TRUE(decode_block(history.get_key(), kFirstMinute, content));
  EXPECT_FALSE(decode_block({session_id + 1, connection_id}, kFirstMinute, content));
  EXPECT_FALSE(decode_block(history.get_key(), kFirstMinute + kBlockDuration, content));
  for (std::size_t bit_index = 0; bit_index < content.size() * 8; ++bit_index) {
    content[bit_index / 8] ^= 1U << (bit_index % 8);
    ASSERT_FALSE(decode_block(history.get_key(), kFirstMinute, content)) << bit_index;
    content[bit_index / 8] ^= 1U << (bit_index % 8);
  }
}

TEST(MinuteBlockTest, OnlyAFallBelowThePreviousBlocksMinimumIsACorrection) {
  ConnectionHistory history;
  const std::array lost_counts{5, 9, 5, 7, 6, 4};
  for (std::int64_t index = 0; const int lost_count : lost_counts) {
    const std::int64_t sent_count = 100 * (index + 1);
    history.add_entry(make_entry(make_gateway_record(sent_count, make_counters(sent_count, sent_count - lost_count)),
                                 RecordOrigin::live, kFirstMinute + (index++ * 5min)));
  }
  std::vector<bool> flags;
  for (const MinuteBlock& block : encode_blocks(history)) flags.push_back(block.has_correction);
  EXPECT_EQ(flags, (std::vector{false, false, true}));
}

}  // namespace
}  // namespace vuora
