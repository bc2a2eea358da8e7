#pragma once

#include <filesystem>

#include "session/gateway/access_policy.h"

namespace vuora {

/// The access policy of a running gateway.
class PolicyStore final : public AccessPolicy {
 public:
  explicit PolicyStore(const std::filesystem::path& key_file);

  [[nodiscard]] std::optional<ClusterKey> find_key(std::uint32_t key_id) const override;
  [[nodiscard]] AccessDecision check_claims(const TokenClaims& claims) const override;

 private:
  std::vector<ClusterKey> keys_;
};

}  // namespace vuora
