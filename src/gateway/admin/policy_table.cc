#include "gateway/admin/policy_table.h"

#include <xxhash.h>

#include "core/protocol/codec.h"

namespace vuora {

bool PolicyEntry::is_session_entry() const {
  return PolicyTable::get_bucket_index(kind, subject_id) != PolicyTable::kKeyBucketIndex;
}

std::size_t PolicyTable::get_bucket_index(PolicyKind kind, std::uint64_t subject_id) {
  switch (kind) {
    case PolicyKind::session_weight:
    case PolicyKind::session_end:
    case PolicyKind::session_revocation:
      return 1 + (subject_id % (kBucketCount - 1));
    case PolicyKind::key_rotation:
    case PolicyKind::overlap_end:
    case PolicyKind::expiry_horizon:
      break;
  }
  return kKeyBucketIndex;
}

std::uint64_t PolicyTable::compute_digest(std::span<const PolicyEntry> entries) {
  Encoder encoder;
  std::uint64_t digest = 0;
  for (const PolicyEntry& entry : entries) {
    const ByteView bytes = encoder.encode_message(entry);
    digest ^= XXH3_64bits(bytes.data(), bytes.size());
  }
  return digest;
}

bool PolicyTable::has_applied_entry(const PolicyEntry& entry) const {
  const PolicyEntry* current = find_entry(entry.kind, entry.subject_id);
  return (current != nullptr && *current >= entry) ||
         (entry.is_session_entry() && entry.get_time() < get_expiry_horizon());
}

bool PolicyTable::merge_entry(const PolicyEntry& entry, Timestamp now) {
  if (has_applied_entry(entry)) return false;
  const PolicyEntry* current = find_entry(entry.kind, entry.subject_id);
  const std::size_t index = get_bucket_index(entry.kind, entry.subject_id);
  if (current != nullptr) digests_[index] ^= compute_digest({current, 1});
  digests_[index] ^= compute_digest({&entry, 1});
  buckets_[index][{entry.kind, entry.subject_id}] = {entry, now};
  if (entry.kind == PolicyKind::expiry_horizon) erase_expired_entries();
  return true;
}

void PolicyTable::erase_expired_entries() {
  const WallTime horizon = get_expiry_horizon();
  for (std::size_t index = kKeyBucketIndex + 1; index < kBucketCount; ++index) {
    std::erase_if(buckets_[index], [&](const auto& item) {
      if (item.second.entry.get_time() >= horizon) return false;
      digests_[index] ^= compute_digest({&item.second.entry, 1});
      return true;
    });
  }
}

std::optional<PolicyEntry> PolicyTable::propose_expiry_horizon(WallTime wall_time, Timestamp now) const {
  const auto session_buckets = std::span(buckets_).subspan(kKeyBucketIndex + 1);
  WallTime limit = wall_time - kSessionRetention;
  for (const auto& bucket : session_buckets) {
    for (const auto& [key, stored] : bucket) {
      if (now - stored.merge_time < kSessionRetention) limit = std::min(limit, stored.entry.get_time());
    }
  }
  // The horizon passes the newest deleted entry by only 1 ns, so that it refuses no more tokens than it must.
  std::optional<PolicyEntry> horizon;
  for (const auto& bucket : session_buckets) {
    for (const auto& [key, stored] : bucket) {
      if (stored.entry.get_time() >= limit) continue;
      horizon = std::max(
          horizon, std::optional(PolicyEntry{.kind = PolicyKind::expiry_horizon, .time_ns = stored.entry.time_ns + 1}));
    }
  }
  return horizon;
}

std::vector<PolicyEntry> PolicyTable::propose_overlap_ends(WallTime start_time, WallTime wall_time,
                                                           Timestamp now) const {
  std::vector<PolicyEntry> entries;
  for (const auto& [key, stored] : buckets_[kKeyBucketIndex]) {
    const PolicyEntry& rotation = stored.entry;
    if (rotation.kind != PolicyKind::key_rotation ||
        find_entry(PolicyKind::overlap_end, rotation.subject_id) != nullptr)
      continue;
    const std::chrono::seconds overlap{rotation.overlap_s};
    const bool has_ended_by_wall_time =
        start_time - overlap < rotation.get_time() && rotation.get_time() <= wall_time - overlap;
    if (has_ended_by_wall_time || now - stored.merge_time >= overlap) {
      entries.push_back(
          {.kind = PolicyKind::overlap_end, .subject_id = rotation.subject_id, .time_ns = rotation.time_ns});
    }
  }
  return entries;
}

WallTime PolicyTable::get_expiry_horizon() const {
  const PolicyEntry* horizon = find_entry(PolicyKind::expiry_horizon, 0);
  return horizon != nullptr ? std::max(horizon->get_time(), WallTime{}) : WallTime{};
}

const PolicyEntry* PolicyTable::find_entry(PolicyKind kind, std::uint64_t subject_id) const {
  const auto& bucket = buckets_[get_bucket_index(kind, subject_id)];
  const auto item = bucket.find({kind, subject_id});
  return item != bucket.end() ? &item->second.entry : nullptr;
}

std::optional<Timestamp> PolicyTable::find_merge_time(const PolicyEntry& entry) const {
  const auto& bucket = buckets_[get_bucket_index(entry.kind, entry.subject_id)];
  const auto item = bucket.find({entry.kind, entry.subject_id});
  return item != bucket.end() && item->second.entry == entry ? std::optional(item->second.merge_time) : std::nullopt;
}

std::vector<PolicyEntry> PolicyTable::copy_bucket(std::size_t bucket_index) const {
  std::vector<PolicyEntry> entries;
  for (const auto& [key, stored] : buckets_.at(bucket_index)) entries.push_back(stored.entry);
  return entries;
}

std::size_t PolicyTable::get_entry_count() const {
  std::size_t entry_count = 0;
  for (const auto& bucket : buckets_) entry_count += bucket.size();
  return entry_count;
}

}  // namespace vuora
