#pragma once

// Slots hold records in their in-memory representation, which changes when a release adds a field or an enumerator.
// The region's layout id describes that representation, so a later release can read what a crashed gateway left.

#include "core/base/bytes.h"
#include "core/ledger/ledger_entry.h"
#include "core/protocol/token.h"

namespace vuora {

struct SlotAccount {
  std::uint64_t size = 0;
  std::array<char, kMaxAccountSize> characters{};
};

/// A copy of a SharedSlot's members.
struct SlotContents {
  std::uint64_t generation = 0;
  GatewayRecord gateway;
  std::uint64_t intent_tag = 0;
  std::optional<ClientRecord> client;
  SlotAccount account;
};

[[nodiscard]] std::uint64_t encode_layout_id(RecordLayout layout);
/// Throws StorageError if only a later release can read the layout.
[[nodiscard]] RecordLayout decode_layout_id(std::uint64_t layout_id);

/// Returns each whole slot of an array that has `layout`. `slots` is 8-byte aligned, and may have a running writer.
[[nodiscard]] std::vector<SlotContents> read_slots_with_layout(ByteView slots, RecordLayout layout);

}  // namespace vuora
