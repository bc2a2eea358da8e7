#include "gateway/ledger_peer_list.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "core/base/parse_number.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr std::string_view kLedgerPeerKeyPrefix = "ledger_peers/";
/// A JSON array of every id that the list has had. One that the list lacks is retired, whatever etcd says.
constexpr std::string_view kKnownPeerIdFileName = "ledger_peer_ids.v1.json";
/// Queries read both files, like the log.
constexpr std::filesystem::perms kPeerFileMode{0640};
/// A fleet of any size that starts together then writes at most 100 lists a second.
constexpr Duration kSaveIntervalPerMember = 10ms;
constexpr Duration kPeerListPollInterval = 200ms;
/// Restores the keys after etcd has lost them.
constexpr Duration kPeerListingInterval = 10min;

struct PeerListFiles {
  MembersById members;
  std::set<GatewayId> known_ids;

  /// Only one of `current_members` returns from its retirement.
  void add_members(const MembersById& current_members, const MembersById& listing) {
    for (const auto& [id, member] : listing) {
      if (known_ids.insert(id).second || members.contains(id)) members[id] = member;
    }
    for (const auto& [id, member] : current_members) {
      members[id] = member;
      known_ids.insert(id);
    }
  }

  [[nodiscard]] std::vector<FleetMember> list_members(std::optional<GatewayId> excluded_id = {}) const {
    std::vector<FleetMember> list;
    for (const auto& [id, member] : members) {
      if (id != excluded_id) list.push_back(member);
    }
    return list;
  }
};

PeerListFiles read_peer_list_files(const std::filesystem::path& data_directory) {
  PeerListFiles files;
  std::filesystem::path path = data_directory / kLedgerPeerFileName;
  if (!exists(path)) return files;
  try {
    for (const auto& description : nlohmann::ordered_json::parse(read_file(path))) {
      const FleetMember member = parse_member(description);
      files.members[member.addresses.gateway_id] = member;
    }
    path = data_directory / kKnownPeerIdFileName;
    if (exists(path)) files.known_ids = parse_gateway_ids(read_file(path));
  } catch (const std::exception& error) {
    throw InputError(
        fmt::format("{} is not a list of gateways; correct or delete it: {}", path.string(), error.what()));
  }
  return files;
}

MembersById index_members(const std::vector<FleetMember>& members) {
  MembersById members_by_id;
  for (const FleetMember& member : members) members_by_id[member.addresses.gateway_id] = member;
  return members_by_id;
}

/// Returns the members whose key is `prefix` and an id.
MembersById parse_listed_members(const EtcdEntries& entries, std::string_view prefix) {
  MembersById members;
  for (const auto& [key, value] : entries) {
    const auto id = key.starts_with(prefix) ? parse_number<GatewayId>(key.substr(prefix.size())) : std::nullopt;
    if (!id || !value) continue;
    try {
      FleetMember member = parse_member(nlohmann::ordered_json::parse(*value));
      member.addresses.gateway_id = *id;
      members[*id] = std::move(member);
    } catch (const std::exception& error) {
      spdlog::debug("ignoring the invalid etcd entry {}: {}", key, error.what());
    }
  }
  return members;
}

/// Returns nothing if no endpoint answers.
std::optional<EtcdEntries> try_list_entries(EtcdClient& client) {
  for (std::size_t attempt = 0; attempt < client.get_endpoint_count(); ++attempt) {
    try {
      return client.list_entries();
    } catch (const std::exception& error) {
      spdlog::debug("cannot list the ledger peers in etcd: {}", error.what());
      client.select_next_endpoint();
    }
  }
  return std::nullopt;
}

void require_peer_list_file(const std::filesystem::path& data_directory) {
  if (exists(data_directory / kLedgerPeerFileName)) return;
  throw std::runtime_error("the gateways that hold the ledger are unknown until this gateway has reached etcd");
}

}  // namespace

LedgerPeerList::LedgerPeerList(const GatewayConfig& config, std::function<bool()> has_records)
    : data_directory_(config.data_directory),
      local_member_(config.get_local_member()),
      has_records_(std::move(has_records)),
      client_(config.etcd),
      backoff_(generate_random<std::uint64_t>()) {
  std::ignore = read_peer_list_files(data_directory_);
  task_.emplace("vuora-peer-list", [this] { return run_iteration(); }, [this] { client_.cancel_long_calls(); });
}

void LedgerPeerList::add_members(const std::vector<FleetMember>& members) {
  member_count_ = members.size();
  const std::scoped_lock lock(mutex_);
  for (const FleetMember& member : members) unsaved_members_[member.addresses.gateway_id] = member;
  task_.value().request_iteration();
}

void LedgerPeerList::set_directory_connected(bool is_connected) {
  if (!is_directory_connected_.exchange(is_connected) && is_connected) has_reconnected_ = true;
}

std::vector<FleetMember> LedgerPeerList::list_peers() const {
  if (!has_listing_) require_peer_list_file(data_directory_);
  std::unique_lock lock(mutex_);
  const auto [members, listing] = std::pair(unsaved_members_, unsaved_listing_);
  lock.unlock();
  PeerListFiles files = read_peer_list_files(data_directory_);
  files.add_members(members, listing);
  return files.list_members(local_member_.addresses.gateway_id);
}

Duration LedgerPeerList::run_iteration() {
  const Timestamp now = get_monotonic_time();
  if (has_reconnected_.exchange(false)) listing_time_ = now + backoff_.choose_full_delay(member_count_);
  if (!had_records_ && has_records_()) {
    had_records_ = true;
    listing_time_ = std::min(listing_time_, now + backoff_.choose_full_delay(member_count_));
  }
  if (now >= listing_time_ && is_directory_connected_) {
    try {
      synchronize_with_etcd(had_records_);
      listing_time_ = now + kPeerListingInterval + generate_random_delay(kPeerListingInterval);
    } catch (const std::exception& error) {
      spdlog::debug("cannot update the ledger peers in etcd: {}", error.what());  // The directory reports an outage.
      client_.select_next_endpoint();
      listing_time_ = get_monotonic_time() + 1s + backoff_.choose_full_delay(member_count_);
    }
  }
  if (now >= next_save_time_) disk_health_.run_operation([this] { save_changes(); });
  return kPeerListPollInterval;
}

void LedgerPeerList::synchronize_with_etcd(bool has_records) {
  const EtcdEntries entries = client_.list_entries();
  const MembersById listing = parse_listed_members(entries, kLedgerPeerKeyPrefix);
  const MembersById registered_members = parse_listed_members(entries, "");
  {
    const std::scoped_lock lock(mutex_);
    unsaved_listing_ = listing;
    unsaved_members_.insert(registered_members.begin(), registered_members.end());
  }
  has_listing_ = true;

  const auto put_member = [this](const FleetMember& member) {
    client_.put_entry(fmt::format("{}{}", kLedgerPeerKeyPrefix, member.addresses.gateway_id),
                      describe_member(member).dump());
  };
  const GatewayId local_id = local_member_.addresses.gateway_id;
  if (listing.contains(local_id)) {
    if (listing.at(local_id) != local_member_) put_member(local_member_);
  } else if (has_records) {
    // etcd may have been wiped, or an earlier release wrote no keys. The gateways that have left cannot write theirs.
    for (const FleetMember& peer : list_peers()) {
      const GatewayId id = peer.addresses.gateway_id;
      if (!listing.contains(id) && !registered_members.contains(id)) put_member(peer);
    }
    put_member(local_member_);
  }
}

void LedgerPeerList::save_changes() {
  std::unique_lock lock(mutex_);
  const auto [members, listing] = std::pair(unsaved_members_, unsaved_listing_);
  lock.unlock();
  if ((members.empty() && listing.empty()) || (!has_listing_ && !exists(data_directory_ / kLedgerPeerFileName))) return;
  next_save_time_ = get_monotonic_time() + (kSaveIntervalPerMember * member_count_.load());
  const PeerListFiles stored_files = read_peer_list_files(data_directory_);
  PeerListFiles files = stored_files;
  files.add_members(members, listing);
  // A crash between these steps retires no gateway.
  if (stored_files.known_ids.empty()) remove(data_directory_ / kKnownPeerIdFileName);
  if (files.members != stored_files.members) {
    write_file_atomically(data_directory_ / kLedgerPeerFileName, describe_members(files.list_members()).dump(1),
                          kPeerFileMode);
  }
  if (files.known_ids != stored_files.known_ids) {
    write_file_atomically(data_directory_ / kKnownPeerIdFileName, nlohmann::json(files.known_ids).dump(),
                          kPeerFileMode);
  }
  lock.lock();
  if (unsaved_members_ == members) unsaved_members_.clear();
  unsaved_listing_.clear();
}

std::set<GatewayId> read_ledger_peer_ids(const std::filesystem::path& data_directory) {
  std::set<GatewayId> ids;
  try {
    const PeerListFiles files = read_peer_list_files(data_directory);
    for (const auto& [id, member] : files.members) ids.insert(id);
  } catch (const std::exception& error) {
    spdlog::debug("cannot read the ledger peers: {}", error.what());  // A query reports that.
  }
  return ids;
}

std::vector<FleetMember> list_ledger_peers(const GatewayConfig& config) {
  PeerListFiles files;
  std::optional<EtcdEntries> entries;
  if (!config.etcd.endpoints.empty()) {
    // The file is out of date while the local gateway is stopped, or cannot write it.
    EtcdClient client(config.etcd);
    entries = try_list_entries(client);
    if (!entries) require_peer_list_file(config.data_directory);
    files = read_peer_list_files(config.data_directory);
  }
  files.add_members(index_members(config.gateways), {});
  if (entries)
    files.add_members(parse_listed_members(*entries, ""), parse_listed_members(*entries, kLedgerPeerKeyPrefix));
  return files.list_members(config.core.gateway_id);
}

}  // namespace vuora
