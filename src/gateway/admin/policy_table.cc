#include "gateway/admin/policy_table.h"

#include <xxhash.h>

#include "core/protocol/codec.h"

namespace vuora {

std::size_t PolicyTable::get_bucket_index(PolicyKind kind, std::uint64_t subject_id) {
  return kind == PolicyKind::key_rotation ? kKeyBucketIndex : 1 + (subject_id % (kBucketCount - 1));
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

bool PolicyTable::merge_entry(const PolicyEntry& entry) {
  const PolicyEntry* current = find_entry(entry.kind, entry.subject_id);
  if (is_expired(entry) || (current != nullptr && *current >= entry)) return false;
  const std::size_t index = get_bucket_index(entry.kind, entry.subject_id);
  if (current != nullptr) digests_[index] ^= compute_digest({current, 1});
  digests_[index] ^= compute_digest({&entry, 1});
  buckets_[index][{entry.kind, entry.subject_id}] = entry;
  return true;
}

void PolicyTable::expire_entries(WallTime now) {
  const WallTime threshold = std::chrono::floor<std::chrono::hours>(now - kSessionRetention);
  if (std::exchange(expiry_threshold_, threshold) == threshold) return;
  for (std::size_t index = 0; index < kBucketCount; ++index) {
    std::erase_if(buckets_[index], [&](const auto& item) {
      if (!is_expired(item.second)) return false;
      digests_[index] ^= compute_digest({&item.second, 1});
      return true;
    });
  }
}

const PolicyEntry* PolicyTable::find_entry(PolicyKind kind, std::uint64_t subject_id) const {
  const auto& bucket = buckets_[get_bucket_index(kind, subject_id)];
  const auto item = bucket.find({kind, subject_id});
  return item != bucket.end() ? &item->second : nullptr;
}

std::vector<PolicyEntry> PolicyTable::copy_bucket(std::size_t bucket_index) const {
  std::vector<PolicyEntry> entries;
  for (const auto& [key, entry] : buckets_.at(bucket_index)) entries.push_back(entry);
  return entries;
}

std::size_t PolicyTable::get_entry_count() const {
  std::size_t entry_count = 0;
  for (const auto& bucket : buckets_) entry_count += bucket.size();
  return entry_count;
}

bool PolicyTable::is_expired(const PolicyEntry& entry) const {
  return entry.kind != PolicyKind::key_rotation && entry.get_time() < expiry_threshold_;
}

}  // namespace vuora
