#pragma once

#include "core/ledger/connection_history.h"
#include "core/ledger/memory_storage.h"
#include "core/session/gateway/access_policy.h"
#include "lab/simulator/simulation_context.h"

namespace vuora {

/// What outlives a simulated gateway process: the disk, the ledger's shared memory and the calendar clock.
/// As the access policy, it accepts every token that has not expired by that clock.
class GatewayHost final : public AccessPolicy {
 public:
  GatewayHost(const SimulationContext& context, std::size_t slot_count);

  [[nodiscard]] LogStorage& get_storage() { return storage_; }
  [[nodiscard]] MutableByteView get_slot_region() { return slot_region_; }
  [[nodiscard]] WallTime get_wall_time() const;

  void apply_fault(const HostFault& fault);
  void handle_process_killed();
  void wipe_host();
  /// Merges the ledger of the stopped gateway into `contents`.
  void read_ledger(LedgerContents& contents);

  [[nodiscard]] std::optional<ClusterKey> find_key(std::uint32_t key_id) const override;
  [[nodiscard]] AccessDecision check_claims(const TokenClaims& claims) const override;
  [[nodiscard]] std::optional<AccountSettings> find_account(std::string_view name) const override;

 private:
  void corrupt_log(std::uint64_t seed);

  const SimulationContext& context_;
  MemoryStorage storage_;
  ByteVector slot_region_;
  Duration wall_clock_error_{};
  bool tears_log_at_kill_ = false;
  bool keeps_log_at_wipe_ = false;
};

}  // namespace vuora
