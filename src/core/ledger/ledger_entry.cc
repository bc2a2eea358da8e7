#include "core/ledger/ledger_entry.h"

#include <algorithm>
#include <map>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

template <typename Record>
bool outranks_copy(const std::optional<Record>& candidate, const std::optional<Record>& current) {
  if (!candidate || !current) return candidate.has_value();
  const auto order = compute_rank(*candidate) <=> compute_rank(*current);
  if (order != 0 || *candidate == *current) return order > 0;
  // The encoding breaks a tie, as it does in the SQL archive.
  return std::ranges::lexicographical_compare(Encoder().encode_message(*current), Encoder().encode_message(*candidate));
}

}  // namespace

const ConnectionIdentity& LedgerEntry::get_identity() const {
  return gateway ? gateway->record.identity : client.value().identity;
}

ConnectionKey LedgerEntry::get_key() const { return {get_identity().session_id, get_identity().connection_id}; }

Minute LedgerEntry::get_minute() const { return floor_to_minute(time); }

WallTime clamp_entry_time(WallTime time) {
  return std::clamp<WallTime>(time, {}, floor_to_minute(WallTime{Duration{Decoder::kMaxMagnitude}}));
}

RecordRank compute_rank(const GatewayCopy& copy) {
  // `sent` grows with `version` in authentic copies. It comes first so that a forged version cannot erase traffic.
  const auto sent_bytes = std::max<std::int64_t>(copy.record.transport.sent.wire_bytes.count, 0);
  return {copy.origin == RecordOrigin::final ? 1U : 0U, static_cast<std::uint64_t>(sent_bytes), copy.record.version,
          (copy.record.is_closed ? 0x80U : 0U) | static_cast<std::uint64_t>(copy.origin)};
}

RecordRank compute_rank(const ClientRecord& record) { return {record.version, record.is_closed ? 1U : 0U}; }

void merge_entry(LedgerEntry& target, const LedgerEntry& source) {
  target.time = std::max(target.time, source.time);
  if (outranks_copy(source.gateway, target.gateway)) {
    target.gateway = source.gateway;
    if (source.has_known_account()) target.account = source.account;
  } else if (!target.has_known_account()) {
    target.account = source.account;
  }
  if (outranks_copy(source.client, target.client)) target.client = source.client;
}

std::vector<LedgerEntry> merge_by_connection(const std::vector<LedgerEntry>& entries) {
  std::map<ConnectionKey, LedgerEntry> by_key;
  for (const LedgerEntry& entry : entries) merge_entry(by_key.try_emplace(entry.get_key(), entry).first->second, entry);
  std::vector<LedgerEntry> merged_entries;
  merged_entries.reserve(by_key.size());
  for (auto& [key, entry] : by_key) merged_entries.push_back(std::move(entry));
  return merged_entries;
}

void mark_interrupted(LedgerEntry& entry) {
  if (entry.gateway && entry.gateway->origin == RecordOrigin::live) entry.gateway->origin = RecordOrigin::interrupted;
}

}  // namespace vuora
