#pragma once

// The archive stores a connection's entries in blocks of ten minutes. See journal/ledger-blocks.md.
//
// A block is its record format version, an index, its entries and a checksum. The index has a byte for each entry:
// twice its minute within the block, plus 1 if a counter has fallen since the previous entry. An entry is the list of
// numbers that protocol/codec.h writes for it, as a count and then each number's difference from the previous entry's.
// A difference of 0 is followed by the count of further ones.

#include "core/ledger/connection_history.h"

namespace vuora {

inline constexpr std::chrono::minutes kBlockDuration{10};

[[nodiscard]] inline Minute floor_to_block(Minute minute) {
  return std::chrono::floor<std::chrono::duration<std::int64_t, std::ratio<kBlockDuration / 1s>>>(minute);
}

struct MinuteBlock {
  Minute first_minute;
  Minute last_minute;
  /// Whether a counter falls below its minimum in the previous block. A sum up to some minute depends only on that
  /// minute's block, the next one, and later ones that have a correction.
  bool has_correction = false;
  ByteVector content;

  [[nodiscard]] Minute get_start() const { return floor_to_block(first_minute); }
  bool operator==(const MinuteBlock&) const = default;
};

/// Returns the blocks in time order. Each entry in them is merged with all earlier ones, and has no account.
[[nodiscard]] std::vector<MinuteBlock> encode_blocks(const ConnectionHistory& history);

/// Returns nothing if `content` is damaged, needs a later release, or is not that of `key` and `start`.
/// With `summed_minutes`, it omits entries that cannot affect the sum over that range.
[[nodiscard]] std::optional<std::vector<LedgerEntry>> decode_block(ConnectionKey key, Minute start, ByteView content,
                                                                   std::optional<MinuteRange> summed_minutes = {});

/// Appends the checksum that decode_block expects.
void seal_block(ConnectionKey key, Minute start, ByteVector& content);

}  // namespace vuora
