#include "lab/simulator/gateway_host.h"

#include <algorithm>
#include <utility>

#include "core/ledger/ledger.h"
#include "core/ledger/ledger_reader.h"
#include "lab/workload/hashing.h"

namespace vuora {

GatewayHost::GatewayHost(const SimulationContext& context, std::size_t slot_count)
    : context_(context), slot_region_(compute_slot_region_size(slot_count)) {}

WallTime GatewayHost::get_wall_time() const {
  return kVirtualStartWallTime + (context_.clock.get_time() - kVirtualStartTime) + wall_clock_error_;
}

void GatewayHost::apply_fault(const HostFault& fault) {
  switch (fault.kind) {
    case HostFaultKind::disk_full:
      storage_.set_fault(DiskFault::full);
      break;
    case HostFaultKind::disk_unavailable:
      storage_.set_fault(DiskFault::unavailable);
      break;
    case HostFaultKind::disk_repaired:
      storage_.set_fault(DiskFault::none);
      break;
    case HostFaultKind::log_torn:
      tears_log_at_kill_ = true;
      break;
    case HostFaultKind::log_corrupted:
      corrupt_log(derive_seed("corruption", {context_.scenario.seed, static_cast<std::uint64_t>(fault.time.count())}));
      break;
    case HostFaultKind::wipe_keeps_log:
      keeps_log_at_wipe_ = true;
      break;
    case HostFaultKind::wall_clock_step:
      wall_clock_error_ += fault.step;
      break;
  }
}

void GatewayHost::handle_process_killed() {
  if (!std::exchange(tears_log_at_kill_, false) || storage_.get_files().empty()) return;
  // A file system may extend a file before it writes the data.
  constexpr std::size_t kTornWriteSize = 100;
  ByteVector& file = storage_.get_files().rbegin()->second;
  file.resize(file.size() + kTornWriteSize);
}

void GatewayHost::wipe_host() {
  std::ranges::fill(slot_region_, 0);
  if (!std::exchange(keeps_log_at_wipe_, false)) storage_.get_files().clear();
}

void GatewayHost::read_ledger(LedgerContents& contents) {
  storage_.set_fault(DiskFault::none);
  read_gateway_ledger({.storage = storage_, .slot_region = slot_region_}, contents);
}

std::optional<ClusterKey> GatewayHost::find_key(std::uint32_t key_id) const {
  if (key_id != context_.cluster_key.key_id) return std::nullopt;
  return context_.cluster_key;
}

AccessDecision GatewayHost::check_claims(const TokenClaims& claims) const {
  if (get_wall_time() >= claims.expiry_time) return {.refusal = CloseReason::token_expired};
  return {.weight = claims.weight};
}

std::optional<AccountSettings> GatewayHost::find_account(std::string_view name) const {
  const std::vector<AccountSettings>& accounts = context_.scenario.accounts;
  const auto account = std::ranges::find(accounts, name, &AccountSettings::name);
  return account != accounts.end() ? std::optional(*account) : std::nullopt;
}

void GatewayHost::corrupt_log(std::uint64_t seed) {
  auto& files = storage_.get_files();
  if (files.empty()) return;
  ByteVector& file = std::next(files.begin(), static_cast<std::ptrdiff_t>(seed % files.size()))->second;
  if (!file.empty()) file[seed % file.size()] ^= 0xff;
}

}  // namespace vuora
