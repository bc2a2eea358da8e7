#include "core/policy/policy_table.h"

#include <algorithm>
#include <mutex>

#include "core/base/overloaded.h"
#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// Bounds the log's clock, so that sums with it cannot overflow.
constexpr Duration kMaxLogTime{Decoder::kMaxMagnitude};

std::int64_t get_next_time_ns(std::int64_t time_ns) { return std::min(time_ns, INT64_MAX - 1) + 1; }

}  // namespace

void apply_member_change(const PolicyChange& change, std::vector<PolicyMember>& members) {
  if (const auto* member = std::get_if<PolicyMember>(&change)) {
    const auto position = std::ranges::lower_bound(members, member->gateway_id, {}, &PolicyMember::gateway_id);
    if (position != members.end() && position->gateway_id == member->gateway_id) {
      *position = *member;
    } else {
      members.insert(position, *member);
    }
  } else if (const auto* retirement = std::get_if<MemberRetirement>(&change); retirement && members.size() > 1) {
    std::erase_if(members, [&](const PolicyMember& other) { return other.gateway_id == retirement->gateway_id; });
  }
}

void PolicyTable::apply_changes(const PolicyChanges& changes) {
  const auto previous_members = std::exchange(settings_.previous_members, std::nullopt);
  const std::vector<PolicyMember> members = settings_.members;
  const Overloaded apply_change{
      [&](PolicyEntry entry) {
        entry.time_ns = std::max(entry.time_ns, compute_min_time_ns(entry));
        store_entry(entry);
        if (entry.kind == PolicyKind::session_end) end_seen_offline_token(entry);
      },
      [&](const AccountRemoval& removal) { remove_account(removal.name); },
      [&](const AccountSettings& account) { store_account(account); },
      [&](const PolicyImport& decisions) { apply_import(decisions); },
      [&](const ClockTick& tick) { apply_tick(tick); },
      [&](const TermStart& start) {
        if (!start.members.empty()) settings_.members = start.members;
        settings_.previous_members = start.members.empty() ? previous_members.value_or(members) : start.members;
        std::ranges::copy(start.importing_ids, std::back_inserter(settings_.importing_ids));
      },
      [&](const auto& member_change) { apply_member_change(member_change, settings_.members); }};
  for (const PolicyChange& change : changes) std::visit(apply_change, change);

  const auto get_id = &PolicyMember::gateway_id;
  if (!settings_.previous_members && !std::ranges::equal(members, settings_.members, {}, get_id, get_id))
    settings_.previous_members = members;
  std::erase_if(settings_.importing_ids,
                [&](GatewayId id) { return !std::ranges::binary_search(settings_.members, id, {}, get_id); });
}

void PolicyTable::store_entry(const PolicyEntry& entry) {
  const std::scoped_lock lock(mutex_);
  entries_[{entry.kind, entry.subject_id}] = {entry, settings_.log_time};
}

void PolicyTable::end_seen_offline_token(const PolicyEntry& end) {
  const std::optional<PolicyEntry> seen = find_entry(PolicyKind::offline_token_seen, end.subject_id);
  if (!seen) return;
  const PolicyEntry offline_end{PolicyKind::offline_token_end, end.subject_id, seen->time_ns};
  if (seen->time_ns > end.time_ns && !has_applied_entry(offline_end)) store_entry(offline_end);
  const std::scoped_lock lock(mutex_);
  entries_.erase({seen->kind, seen->subject_id});
}

void PolicyTable::remove_account(const std::string& name) {
  ++settings_.account_change_count;
  const std::scoped_lock lock(mutex_);
  accounts_.erase(name);
}

void PolicyTable::store_account(const AccountSettings& account) {
  ++settings_.account_change_count;
  const std::scoped_lock lock(mutex_);
  accounts_[account.name] = account;
}

void PolicyTable::apply_import(const PolicyImport& decisions) {
  for (const PolicyEntry& entry : decisions.entries) {
    if (!has_applied_entry(entry)) store_entry(entry);
  }
  for (const AccountSettings& account : decisions.accounts) {
    if (!accounts_.contains(account.name)) store_account(account);
  }
  std::erase(settings_.importing_ids, decisions.finished_gateway_id);
}

// An entry expires only when the log's clock and the wall clock agree that it is old.
void PolicyTable::apply_tick(const ClockTick& tick) {
  settings_.log_time = std::clamp(settings_.log_time + tick.elapsed_duration, settings_.log_time, kMaxLogTime);
  const std::int64_t time_limit_ns = std::max<std::int64_t>(tick.wall_time_ns, 0) - kSessionRetention.count();
  PolicyEntry horizon{.kind = PolicyKind::expiry_horizon};
  std::vector<decltype(entries_)::iterator> expired_positions;
  for (auto position = entries_.begin(); position != entries_.end(); ++position) {
    const auto& [entry, log_time] = position->second;
    if (!entry.is_session_entry() || settings_.log_time - log_time < kSessionRetention) continue;
    if (entry.time_ns >= time_limit_ns) continue;
    horizon.time_ns = std::max(horizon.time_ns, entry.time_ns + 1);
    expired_positions.push_back(position);
  }
  if (horizon.get_time() > find_expiry_horizon()) store_entry(horizon);
  for (const auto position : expired_positions) {
    const std::scoped_lock lock(mutex_);
    entries_.erase(position);
  }
}

bool PolicyTable::has_applied_entry(const PolicyEntry& entry) const {
  return find_entry(entry.kind, entry.subject_id) >= entry ||
         (entry.is_session_entry() && entry.get_time() < find_expiry_horizon());
}

std::int64_t PolicyTable::compute_min_time_ns(const PolicyEntry& entry) const {
  std::int64_t time_ns = 0;
  if (entry.kind == PolicyKind::key_rotation) {
    for (const StoredEntry& rotation : list_rotations()) time_ns = std::max(time_ns, rotation.entry.time_ns);
  } else {
    time_ns = find_expiry_horizon().time_since_epoch().count();
    for (const PolicyKind kind : {PolicyKind::session_weight, PolicyKind::session_end, entry.kind}) {
      if (const auto other = find_entry(kind, entry.subject_id)) time_ns = std::max(time_ns, other->time_ns);
    }
  }
  return get_next_time_ns(time_ns);
}

std::int64_t PolicyTable::get_subject_version(const PolicyChange& change) const {
  if (std::holds_alternative<AccountSettings>(change) || std::holds_alternative<AccountRemoval>(change))
    return settings_.account_change_count + 1;
  const auto* entry = std::get_if<PolicyEntry>(&change);
  return entry != nullptr && entry->kind != PolicyKind::session_revocation ? compute_min_time_ns(*entry) : 0;
}

void PolicyTable::encode_table(ByteVector& output) const {
  encode_value(settings_, output);
  encode_value(list_accounts(), output);
  for (const auto& [key, stored] : entries_) encode_value(stored, output);
}

bool PolicyTable::replace_table(ByteView bytes, PolicyTable& previous) {
  Decoder decoder(bytes);
  const auto settings = decoder.decode_value<PolicySettings>();
  const auto accounts = decoder.decode_value<std::vector<AccountSettings>>();
  if (!settings || !accounts) return false;
  previous.settings_ = *settings;
  for (const AccountSettings& account : *accounts) previous.accounts_[account.name] = account;
  while (!decoder.get_remaining_bytes().empty()) {
    const auto stored = decoder.decode_value<StoredEntry>();
    if (!stored) return false;
    previous.entries_.emplace_hint(previous.entries_.end(), std::pair(stored->entry.kind, stored->entry.subject_id),
                                   *stored);
  }
  std::swap(settings_, previous.settings_);
  const std::scoped_lock lock(mutex_);
  entries_.swap(previous.entries_);
  accounts_.swap(previous.accounts_);
  return true;
}

PolicyImport PolicyTable::export_decisions() const {
  PolicyImport decisions{.accounts = list_accounts()};
  decisions.entries.reserve(entries_.size());
  for (const auto& [key, stored] : entries_) decisions.entries.push_back(stored.entry);
  return decisions;
}

void PolicyTable::remove_known_decisions(PolicyImport& decisions) const {
  std::erase_if(decisions.entries, [this](const PolicyEntry& entry) { return has_applied_entry(entry); });
  std::erase_if(decisions.accounts, [this](const AccountSettings& other) { return accounts_.contains(other.name); });
}

std::optional<PolicyEntry> PolicyTable::find_entry(PolicyKind kind, std::uint64_t subject_id) const {
  const std::shared_lock lock(mutex_);
  const auto item = entries_.find({kind, subject_id});
  return item != entries_.end() ? std::optional(item->second.entry) : std::nullopt;
}

std::optional<AccountSettings> PolicyTable::find_account(std::string_view name) const {
  const std::shared_lock lock(mutex_);
  const auto item = accounts_.find(name);
  return item != accounts_.end() ? std::optional(item->second) : std::nullopt;
}

std::vector<StoredEntry> PolicyTable::list_rotations() const {
  const std::shared_lock lock(mutex_);
  std::vector<StoredEntry> rotations;
  for (auto item = entries_.lower_bound({PolicyKind::key_rotation, 0});
       item != entries_.end() && item->first.first == PolicyKind::key_rotation; ++item) {
    rotations.push_back(item->second);
  }
  return rotations;
}

std::vector<AccountSettings> PolicyTable::list_accounts() const {
  const std::shared_lock lock(mutex_);
  std::vector<AccountSettings> accounts;
  accounts.reserve(accounts_.size());
  for (const auto& [name, account] : accounts_) accounts.push_back(account);
  return accounts;
}

WallTime PolicyTable::find_expiry_horizon() const {
  return std::max(find_entry(PolicyKind::expiry_horizon, 0).value_or(PolicyEntry{}).get_time(), WallTime{});
}

std::size_t PolicyTable::count_entries() const {
  const std::shared_lock lock(mutex_);
  return entries_.size();
}

std::size_t PolicyTable::count_accounts() const {
  const std::shared_lock lock(mutex_);
  return accounts_.size();
}

}  // namespace vuora
