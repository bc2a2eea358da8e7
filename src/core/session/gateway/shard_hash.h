#pragma once

// Selects a session's shard. gateway/data_plane/shard_steering.cc repeats this in classic BPF, which has only 32-bit
// operations.

#include <array>

#include "core/protocol/types.h"

namespace vuora {

/// Ids that differ only in these low bits go to consecutive shards, so a counter fills the shards evenly.
inline constexpr std::uint32_t kUnhashedIdBitCount = 4;
inline constexpr std::uint32_t kShardHashShift = 16;
inline constexpr std::array<std::uint32_t, 2> kShardHashMultipliers{0x85ebca6b, 0xc2b2ae35};

/// A bijection in which each bit of `word` affects each bit of the result.
[[nodiscard]] constexpr std::uint32_t mix_shard_hash(std::uint32_t word) {
  word ^= word >> kShardHashShift;
  for (const std::uint32_t multiplier : kShardHashMultipliers) {
    word *= multiplier;
    word ^= word >> kShardHashShift;
  }
  return word;
}

[[nodiscard]] constexpr std::size_t compute_shard_index(SessionId session_id, std::size_t shard_count) {
  const auto low_word = static_cast<std::uint32_t>(session_id);
  const std::uint32_t hash =
      mix_shard_hash(mix_shard_hash(static_cast<std::uint32_t>(session_id >> 32)) ^ (low_word >> kUnhashedIdBitCount));
  return (hash + (low_word % (1U << kUnhashedIdBitCount))) % shard_count;
}

}  // namespace vuora
