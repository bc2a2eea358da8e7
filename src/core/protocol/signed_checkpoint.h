#pragma once

#include "core/protocol/ledger_records.h"
#include "core/protocol/token.h"

namespace vuora {

/// A gateway's record in a form that a client can carry to another gateway, but cannot alter.
struct SignedCheckpoint {
  GatewayRecord record;
  std::uint32_t key_id = 0;
  Secret signature{};

  bool operator==(const SignedCheckpoint&) const = default;
};

[[nodiscard]] SignedCheckpoint sign_checkpoint(const ClusterKey& key, const GatewayRecord& record);

/// Returns whether `key` signed `checkpoint`, in constant time.
[[nodiscard]] bool verify_checkpoint(const ClusterKey& key, const SignedCheckpoint& checkpoint);

}  // namespace vuora
