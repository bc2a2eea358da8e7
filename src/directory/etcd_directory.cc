#include "directory/etcd_directory.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/parse_number.h"
#include "io/clock.h"
#include "io/file.h"
#include "io/random.h"

namespace vuora {
namespace {

/// etcd deletes expired leases every 0.5 s, so a crashed gateway leaves within 3.5 s. Two renewals may fail.
constexpr std::chrono::seconds kLeaseTimeToLive = 3s;
constexpr Duration kRenewalInterval = 1s;

/// Spreads the listings of a fleet whose watches ended together.
Duration choose_watch_retry_delay() { return 100ms + std::chrono::milliseconds{generate_random<unsigned>() % 1'000}; }

MemberChanges parse_entries(const EtcdEntries& entries) {
  MemberChanges changes;
  for (const auto& [key, value] : entries) {
    const std::optional<GatewayId> gateway_id = parse_number<GatewayId>(key);
    if (!gateway_id) continue;
    std::optional<FleetMember>& member = changes[*gateway_id];
    if (!value) continue;
    try {
      member = parse_member(nlohmann::ordered_json::parse(*value));
      member->addresses.gateway_id = *gateway_id;
    } catch (const std::exception& error) {
      spdlog::warn("ignoring the invalid directory entry of gateway {}: {}", key, error.what());
    }
  }
  return changes;
}

std::vector<FleetMember> read_cached_members(const std::filesystem::path& cache_file) {
  std::vector<FleetMember> members;
  if (!exists(cache_file)) return members;
  try {
    for (const auto& entry : nlohmann::ordered_json::parse(read_file(cache_file))) {
      members.push_back(parse_member(entry));
    }
  } catch (const std::exception& error) {
    spdlog::warn("ignoring the invalid directory cache {}: {}", cache_file.string(), error.what());
  }
  return members;
}

std::runtime_error create_duplicate_id_error(GatewayId gateway_id) {
  return std::runtime_error(fmt::format("gateway_id {} is registered in etcd with other addresses", gateway_id));
}

}  // namespace

EtcdDirectory::EtcdDirectory(const EtcdConfig& config, const FleetMember& local_member,
                             const std::vector<FleetMember>& static_members, std::filesystem::path cache_file)
    : local_member_(local_member),
      cache_file_(std::move(cache_file)),
      client_(config),
      view_(local_member, read_cached_members(cache_file_), static_members) {
  MemberChanges listing;
  try_endpoints([&] { listing = parse_entries(client_.list_entries()); });
  const GatewayId local_id = local_member.addresses.gateway_id;
  if (listing[local_id].value_or(local_member) != local_member) throw create_duplicate_id_error(local_id);
  view_.apply_listing(listing, get_monotonic_time());
  const auto run_watch = [this] {
    watch_health_.run_operation([this] { watch_directory(); });
    return choose_watch_retry_delay();
  };
  watch_task_.emplace("vuora-watch", run_watch, [this] { client_.cancel_long_calls(); });
}

EtcdDirectory::~EtcdDirectory() {
  is_stopping_ = true;
  registration_task_.reset();
  if (!lease_id_ || !registration_health_.is_healthy()) return;
  registration_health_.run_operation([this] { client_.revoke_lease(*lease_id_); });
}

void EtcdDirectory::start_registration() {
  const auto run_renewal = [this] {
    try_endpoints([this] { renew_registration(); });
    return kRenewalInterval;
  };
  registration_task_.emplace("vuora-lease", run_renewal, [this] { client_.cancel_long_calls(); });
}

void EtcdDirectory::try_endpoints(const std::function<void()>& call) {
  for (std::size_t attempt = 0; attempt < client_.get_endpoint_count(); ++attempt) {
    if (registration_health_.run_operation(call) || is_stopping_) return;
    client_.select_next_endpoint();
  }
}

void EtcdDirectory::renew_registration() {
  if (!lease_id_ || !client_.renew_lease(*lease_id_)) {
    is_key_claimed_ = false;
    lease_id_ = client_.grant_lease(kLeaseTimeToLive);
  }
  // The watch reports a key that was deleted while its lease stayed alive.
  if (is_key_missing_.exchange(false)) is_key_claimed_ = false;
  if (is_key_claimed_) return;
  const GatewayId local_id = local_member_.addresses.gateway_id;
  is_key_claimed_ = client_.claim_key(std::to_string(local_id), describe_member(local_member_).dump(), *lease_id_);
  if (!is_key_claimed_) throw create_duplicate_id_error(local_id);
}

void EtcdDirectory::watch_directory() {
  const auto handle_listing = [this](const EtcdEntries& entries) {
    const std::scoped_lock lock(view_mutex_);
    view_.apply_listing(parse_entries(entries), get_monotonic_time());
    is_key_missing_ = !view_.is_local_member_registered();
  };
  const auto handle_changes = [this](const EtcdEntries& entries) {
    watch_health_.record_success();
    const MemberChanges changes = parse_entries(entries);
    const std::scoped_lock lock(view_mutex_);
    view_.apply_changes(changes, get_monotonic_time());
    if (changes.contains(local_member_.addresses.gateway_id)) is_key_missing_ = !view_.is_local_member_registered();
  };
  try {
    client_.watch_entries(handle_listing, handle_changes);
  } catch (const std::exception&) {
    if (!is_stopping_) throw;
  }
}

void EtcdDirectory::poll_members(const std::function<void(const std::vector<FleetMember>&)>& apply_members) {
  std::unique_lock lock(view_mutex_);
  const std::optional<std::vector<FleetMember>> members = view_.poll_members(get_monotonic_time());
  lock.unlock();
  if (!members) return;
  apply_members(*members);
  cache_health_.run_operation([&] { write_file_atomically(cache_file_, describe_members(*members).dump()); });
}

}  // namespace vuora
