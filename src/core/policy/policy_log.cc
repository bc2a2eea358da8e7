#include "core/policy/policy_log.h"

#include <bit>
#include <numeric>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// A copy that is further behind gets a snapshot. This holds about 100,000 changes.
constexpr std::size_t kMaxLatestByteCount = 4'000'000;
constexpr std::size_t kSnapshotEntrySize = 25;

std::uint64_t compute_block_hash(const PolicyBlock& block) {
  LogPosition position = block.position;
  position.hash = block.previous_hash;
  const Secret salt = extract_secret({}, Encoder().encode_message(position));
  return std::bit_cast<std::array<std::uint64_t, 4>>(extract_secret(salt, block.changes)).front();
}

std::size_t get_block_size(const PolicyBlock& block) { return sizeof(block) + block.changes.size(); }

}  // namespace

void PolicyLog::apply_update(const LogUpdate& update, bool accepts_foreign_snapshot) {
  for (const PolicyBlock& block : update.blocks) apply_block(block);
  if (!update.snapshot || position_.has_reached(update.get_end_position()) ||
      (position_.is_foreign(update.get_end_position()) && !accepts_foreign_snapshot)) {
    return;
  }
  PolicyTable previous_table;
  if (!table_.replace_table(update.snapshot->table, previous_table)) return;
  const LogPosition previous_position = std::exchange(position_, update.snapshot->position);
  latest_blocks_.clear();
  latest_byte_count_ = 0;
  for (const PolicyBlock& block : update.blocks) apply_block(block);
  observer_.handle_snapshot(previous_table, previous_position);
}

void PolicyLog::apply_block(const PolicyBlock& block) {
  if (block.previous_hash != position_.hash || block.position.revision != position_.revision + 1 ||
      block.position.hash != compute_block_hash(block)) {
    return;
  }
  const std::optional<PolicyChanges> changes = Decoder(block.changes).decode_value<PolicyChanges>();
  if (!changes) return;
  table_.apply_changes(*changes);
  position_ = block.position;
  while (latest_byte_count_ > kMaxLatestByteCount) {
    latest_byte_count_ -= get_block_size(latest_blocks_.front());
    latest_blocks_.pop_front();
  }
  latest_byte_count_ += get_block_size(latest_blocks_.emplace_back(block));
  observer_.handle_block(*changes);
}

PolicyBlock PolicyLog::create_block(const PolicyChanges& changes, LogPosition position) const {
  position.revision = position_.revision + 1;
  PolicyBlock block{position, position_.hash};
  encode_value(changes, block.changes);
  block.position.hash = compute_block_hash(block);
  return block;
}

LogUpdate PolicyLog::create_update(const LogPosition& base) const {
  if (!has_position(base)) return create_snapshot();
  const auto block_count = static_cast<std::ptrdiff_t>(position_.revision - base.revision);
  return {.blocks = {latest_blocks_.end() - block_count, latest_blocks_.end()}};
}

std::size_t PolicyLog::estimate_update_size(const LogPosition& base) const {
  if (!has_position(base)) return table_.count_entries() * kSnapshotEntrySize;
  const auto block_count = static_cast<std::ptrdiff_t>(position_.revision - base.revision);
  return std::transform_reduce(latest_blocks_.end() - block_count, latest_blocks_.end(), std::size_t{0}, std::plus(),
                               get_block_size);
}

LogUpdate PolicyLog::create_snapshot() const {
  LogUpdate update{.snapshot = PolicySnapshot{position_}};
  table_.encode_table(update.snapshot->table);
  return update;
}

bool PolicyLog::has_position(const LogPosition& position) const {
  if (position.revision >= position_.revision) return position == position_;
  const std::uint64_t block_count = position_.revision - position.revision;
  return block_count <= latest_blocks_.size() &&
         latest_blocks_[latest_blocks_.size() - block_count].previous_hash == position.hash;
}

}  // namespace vuora
