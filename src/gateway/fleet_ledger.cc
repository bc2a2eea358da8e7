#include "gateway/fleet_ledger.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "gateway/admin/fleet.h"
#include "gateway/admin/host_change_record.h"
#include "gateway/admin/policy_archive.h"
#include "gateway/archive/sql_connection.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"

namespace vuora {
namespace {

/// An entry's encoding takes about 300 bytes, and a reply holds 64 MB.
constexpr std::size_t kMaxReplyEntryCount = 150'000;
/// A fleet of any size that starts together then writes at most 100 lists a second.
constexpr Duration kSaveIntervalPerMember = 10ms;

}  // namespace

LedgerPeerList::LedgerPeerList(const std::filesystem::path& data_directory)
    : path_(data_directory / "ledger_peers.json") {
  if (!exists(path_)) return;
  try {
    for (const auto& description : nlohmann::ordered_json::parse(read_file(path_))) {
      const FleetMember member = parse_member(description);
      members_[member.addresses.gateway_id] = member;
    }
  } catch (const std::exception& error) {
    throw InputError(
        fmt::format("{} is not a list of gateways; correct or delete it: {}", path_.string(), error.what()));
  }
}

void LedgerPeerList::add_members(const std::vector<FleetMember>& members) {
  for (const FleetMember& member : members) {
    if (std::exchange(members_[member.addresses.gateway_id], member) != member) has_unsaved_changes_ = true;
  }
}

void LedgerPeerList::save_changes(Timestamp now) {
  if (!has_unsaved_changes_ || now < next_save_time_) return;
  next_save_time_ = now + (kSaveIntervalPerMember * members_.size());
  has_unsaved_changes_ =
      !disk_health_.run_operation([this] { write_file_atomically(path_, describe_members(get_members()).dump(1)); });
}

std::vector<FleetMember> LedgerPeerList::get_members() const {
  std::vector<FleetMember> members;
  members.reserve(members_.size());
  for (const auto& [id, member] : members_) members.push_back(member);
  return members;
}

PeerReply answer_ledger_request(const LedgerSources& sources, const LedgerRequest& request) {
  const LedgerFilter filter{
      request.account,
      request.session_id,
      request.gateway_id,
      {Minute{std::chrono::minutes{request.start_minute}}, Minute{std::chrono::minutes{request.end_minute}}},
      request.needs_every_minute};
  PeerReply reply;
  visit_ledger(sources, filter, [&](const ConnectionHistory& history) {
    for (const auto& [minute, entry] : history.get_entries()) reply.ledger_entries.push_back(entry);
    if (reply.ledger_entries.size() <= kMaxReplyEntryCount) return;
    throw std::runtime_error(fmt::format("more than {} of its entries match; add a filter", kMaxReplyEntryCount));
  });
  return reply;
}

std::vector<LedgerEntry> fetch_peer_entries(const GatewayConfig& config, const LedgerFilter& filter) {
  if (is_postgres_uri(config.archive) || config.archive.empty()) return {};
  std::vector<FleetMember> peers = config.gateways;
  std::string list_name = "the gateways list";
  if (!config.etcd.endpoints.empty()) {
    LedgerPeerList list(config.data_directory);
    list_name = list.get_path();
    if (!exists(list.get_path())) {
      throw std::runtime_error("the fleet's other SQLite archives are unknown until this gateway has reached etcd");
    }
    list.add_members(peers);
    peers = list.get_members();
  }
  std::set<GatewayId> local_ids = list_sqlite_archive_writers(config.archive);
  local_ids.merge(list_archive_users(config.archive));
  local_ids.insert(config.core.gateway_id);
  std::erase_if(peers, [&](const FleetMember& peer) { return local_ids.contains(peer.addresses.gateway_id); });
  if (peers.empty()) return {};

  const std::vector<ClusterKey> keys = read_key_file(config.key_file);
  const LedgerRequest request{filter.account,
                              filter.session_id,
                              filter.gateway_id,
                              filter.minutes.start.time_since_epoch().count(),
                              filter.minutes.end.time_since_epoch().count(),
                              filter.needs_every_minute};
  std::vector<PeerReply> replies(peers.size());
  call_members(peers, [&](const FleetMember& peer) {
    PeerReply& reply = replies[&peer - peers.data()];
    try {
      reply = call_peer(peer, keys, request);
    } catch (const std::exception& error) {
      reply.error = fmt::format("gateway {} ({})", peer.addresses.gateway_id, error.what());
    }
  });
  std::vector<LedgerEntry> entries;
  std::vector<std::string> errors;
  for (PeerReply& reply : replies) {
    std::ranges::move(std::exchange(reply.ledger_entries, {}), std::back_inserter(entries));
    if (!reply.error.empty()) errors.push_back(reply.error);
  }
  if (errors.empty()) return entries;
  throw std::runtime_error(
      fmt::format("the result would lack the records of {}; if a gateway will not return, remove it from {}, or pass "
                  "--archive to read only one file",
                  fmt::join(errors, ", "), list_name));
}

}  // namespace vuora
