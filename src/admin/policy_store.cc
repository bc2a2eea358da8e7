#include "admin/policy_store.h"

#include <algorithm>

#include "io/clock.h"
#include "io/key_file.h"

namespace vuora {

PolicyStore::PolicyStore(const std::filesystem::path& key_file) : keys_(read_key_file(key_file)) {}

std::optional<ClusterKey> PolicyStore::find_key(std::uint32_t key_id) const {
  const auto key = std::ranges::find(keys_, key_id, &ClusterKey::key_id);
  return key != keys_.end() ? std::optional(*key) : std::nullopt;
}

AccessDecision PolicyStore::check_claims(const TokenClaims& claims) const {
  if (claims.expiry_time <= get_wall_time()) return {CloseReason::token_expired, claims.weight};
  return {std::nullopt, claims.weight};
}

}  // namespace vuora
