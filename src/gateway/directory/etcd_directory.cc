#include "gateway/directory/etcd_directory.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "core/base/parse_number.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// etcd deletes expired leases every 0.5 s, so a crashed gateway leaves within 3.5 s. Two renewals may fail.
constexpr std::chrono::seconds kLeaseTimeToLive = 3s;
constexpr Duration kRenewalInterval = 1s;
/// The least time between two watches. With up to 0.5 s of jitter, a crash in a burst is still known within 5 s.
constexpr Duration kWatchPause = 500ms;
/// The cache serves only a start during an outage of etcd. A fleet of 1,000 writes it within 30 s of a change: at once,
/// that is 120 MB and 2,000 syncs for each change, on disks that gateways and etcd may share.
constexpr Duration kCacheDelayPerMember = 30ms;
/// A check reads every key, and runs only while the watch is behind etcd's revision, as it is if other programs write
/// to the cluster. The fleet then makes under 40 checks a second.
constexpr Duration kWatchCheckInterval = 3s;
constexpr Duration kWatchCheckIntervalPerMember = 25ms;
/// Its value is a JSON array of gateway ids.
constexpr const char* kPolicyReplicasKey = "policy_holders";
/// The disk of each holder lists all of its peers, so a few suffice, and most changes of a large fleet need no write.
constexpr std::size_t kMaxPolicyReplicaCount = 8;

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
      grant_backoff_(generate_random<std::uint64_t>()),
      watch_backoff_(generate_random<std::uint64_t>()),
      view_(local_member, read_cached_members(cache_file_), static_members) {
  MemberChanges listing;
  try_endpoints([&] { listing = fetch_listing(); });
  const GatewayId local_id = local_member.addresses.gateway_id;
  if (listing[local_id].value_or(local_member) != local_member) throw create_duplicate_id_error(local_id);
  const auto run_watch = [this] {
    Duration delay{};
    if (watch_health_.run_operation([&] { delay = watch_directory(); })) return delay;
    is_history_verified_ = false;
    return kWatchPause + watch_backoff_.choose_retry_delay(get_member_count(), get_monotonic_time());
  };
  watch_task_.emplace("vuora-watch", run_watch, [this] { client_.cancel_long_calls(); });
}

EtcdDirectory::~EtcdDirectory() {
  is_stopping_ = true;
  watch_task_.reset();
  registration_task_.reset();
  if (lease_id_ && registration_health_.is_healthy()) {
    registration_health_.run_operation([this] { client_.revoke_lease(*lease_id_); });
  }
  if (cache_write_time_ != kNever) write_cache();
}

void EtcdDirectory::start_registration() {
  const auto run_renewal = [this] {
    try_endpoints([this] {
      renew_registration();
      write_policy_replica_ids();
    });
    const Timestamp next_renewal_time = get_monotonic_time() + kRenewalInterval;
    check_watch();
    return next_renewal_time - get_monotonic_time();
  };
  registration_task_.emplace("vuora-lease", run_renewal, [this] { client_.cancel_long_calls(); });
}

void EtcdDirectory::try_endpoints(const std::function<void()>& call) {
  for (std::size_t attempt = 0; attempt < client_.get_endpoint_count(); ++attempt) {
    if (registration_health_.run_operation(call) || is_stopping_) return;
    client_.select_next_endpoint();
  }
}

bool EtcdDirectory::renew_lease() {
  if (lease_id_ && client_.renew_lease(*lease_id_)) return true;
  // Each expiry and each registration is sent to every gateway, so prompt registrations would sustain an overload.
  const Timestamp now = get_monotonic_time();
  const auto delay_grant = [&] { next_grant_time_ = now + grant_backoff_.choose_retry_delay(get_member_count(), now); };
  if (std::exchange(lease_id_, std::nullopt)) {
    is_history_verified_ = false;
    client_.cancel_long_calls();
    delay_grant();
  }
  if (next_grant_time_ >= now + kRenewalInterval) return false;
  delay_grant();
  is_key_claimed_ = false;
  lease_id_ = client_.grant_lease(kLeaseTimeToLive);
  return true;
}

void EtcdDirectory::renew_registration() {
  bool has_lease = false;
  try {
    has_lease = renew_lease();
    is_renewal_failing_ = false;
  } catch (const std::exception&) {
    is_renewal_failing_ = true;
    throw;
  }
  if (!has_lease) return;
  // The watch reports a key that was deleted while its lease stayed alive.
  if (is_key_missing_.exchange(false)) is_key_claimed_ = false;
  if (is_key_claimed_) return;
  const GatewayId local_id = local_member_.addresses.gateway_id;
  is_key_claimed_ = client_.claim_key(std::to_string(local_id), describe_member(local_member_).dump(), *lease_id_);
  if (!is_key_claimed_) throw create_duplicate_id_error(local_id);
}

void EtcdDirectory::check_watch() {
  const Timestamp now = get_monotonic_time();
  if (now < next_watch_check_time_ || !registration_health_.is_healthy()) return;
  next_watch_check_time_ = now + kWatchCheckInterval + (kWatchCheckIntervalPerMember * get_member_count());
  try {
    if (!client_.has_watch_stalled()) return;
    spdlog::warn("the watch of etcd has stalled, so it will be restarted");
    client_.select_next_endpoint();
  } catch (const std::exception& error) {
    spdlog::debug("cannot check the watch of etcd: {}", error.what());
  }
}

Duration EtcdDirectory::watch_directory() {
  try {
    // A new watch costs etcd as much as several renewals, and the next failed renewal would cancel it.
    if (is_renewal_failing_) throw std::runtime_error("it waits until etcd renews the lease");
    const bool was_verified = is_history_verified_.exchange(true);
    if (!has_listing_) {
      fetch_listing();
    } else if (!was_verified && !client_.verify_history()) {
      spdlog::info("etcd no longer has the last watched revision, so the directory will be listed again");
      has_listing_ = false;
      return watch_backoff_.choose_full_delay(get_member_count());
    }
    client_.watch_entries(std::bind_front(&EtcdDirectory::apply_changes, this));
  } catch (const std::exception&) {
    if (!is_stopping_) throw;
  }
  return kWatchPause + generate_random_delay(kWatchPause);
}

MemberChanges EtcdDirectory::fetch_listing() {
  const EtcdEntries entries = client_.list_entries();
  MemberChanges listing = parse_entries(entries);
  const std::scoped_lock lock(view_mutex_);
  policy_replica_ids_.clear();
  read_policy_replica_ids(entries);
  view_.apply_listing(listing, get_monotonic_time());
  is_key_missing_ = !view_.is_local_member_registered();
  has_listing_ = true;
  return listing;
}

std::set<GatewayId> EtcdDirectory::get_policy_replica_ids() {
  const std::scoped_lock lock(view_mutex_);
  return policy_replica_ids_;
}

void EtcdDirectory::read_policy_replica_ids(const EtcdEntries& entries) {
  const auto entry = entries.find(kPolicyReplicasKey);
  if (entry == entries.end()) return;
  policy_replica_ids_.clear();
  try {
    policy_replica_ids_ = parse_gateway_ids(entry->second.value_or("[]"));
  } catch (const std::exception& error) {
    spdlog::warn("ignoring the invalid directory entry {}: {}", kPolicyReplicasKey, error.what());
  }
}

void EtcdDirectory::set_policy_replica_ids(std::set<GatewayId> ids) {
  if (ids.size() > kMaxPolicyReplicaCount) ids.erase(std::next(ids.begin(), kMaxPolicyReplicaCount), ids.end());
  const std::scoped_lock lock(view_mutex_);
  expected_replica_ids_ = std::move(ids);
}

void EtcdDirectory::write_policy_replica_ids() {
  if (!is_key_claimed_ || !has_listing_) return;
  std::unique_lock lock(view_mutex_);
  const std::set<GatewayId> ids = expected_replica_ids_.value_or(policy_replica_ids_);
  if (!view_.list_lowest_ids(1).contains(local_member_.addresses.gateway_id) || ids == policy_replica_ids_) return;
  lock.unlock();
  client_.put_entry(kPolicyReplicasKey, nlohmann::json(ids).dump());
}

void EtcdDirectory::apply_changes(const EtcdEntries& entries) {
  watch_health_.record_success();
  const MemberChanges changes = parse_entries(entries);
  const std::scoped_lock lock(view_mutex_);
  read_policy_replica_ids(entries);
  view_.apply_changes(changes, get_monotonic_time());
  if (changes.contains(local_member_.addresses.gateway_id)) is_key_missing_ = !view_.is_local_member_registered();
}

void EtcdDirectory::poll_members(const std::function<void(const std::vector<FleetMember>&)>& apply_members) {
  const Timestamp now = get_monotonic_time();
  std::unique_lock lock(view_mutex_);
  const std::optional<std::vector<FleetMember>> members = view_.poll_members(now);
  if (members && cache_write_time_ == kNever) {
    const Duration delay = generate_random_delay(kCacheDelayPerMember * members->size());
    // Rounding down makes a small fleet write at once.
    cache_write_time_ = now + std::chrono::floor<std::chrono::seconds>(delay);
  }
  lock.unlock();
  if (members) apply_members(*members);
}

void EtcdDirectory::set_static_members(const std::vector<FleetMember>& members) {
  const std::scoped_lock lock(view_mutex_);
  view_.set_static_members(members);
}

void EtcdDirectory::update_cache() {
  std::unique_lock lock(view_mutex_);
  const bool is_due = get_monotonic_time() >= cache_write_time_;
  lock.unlock();
  if (is_due) write_cache();
}

void EtcdDirectory::write_cache() {
  std::unique_lock lock(view_mutex_);
  cache_write_time_ = kNever;
  const std::vector<FleetMember> members = view_.list_members();
  lock.unlock();
  cache_health_.run_operation([&] { write_file_atomically(cache_file_, describe_members(members).dump()); });
}

std::size_t EtcdDirectory::get_member_count() {
  const std::scoped_lock lock(view_mutex_);
  return view_.get_member_count();
}

}  // namespace vuora
