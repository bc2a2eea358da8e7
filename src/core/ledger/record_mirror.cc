#include "core/ledger/record_mirror.h"

namespace vuora {
namespace {

constexpr Duration kFullMirrorUpdateInterval = 2s;
/// A connection that updates omit for this long has closed, and its record has left the source's host by other means.
constexpr Duration kMirrorRetention = 5s;
constexpr Duration kMirrorCleanupInterval = 500ms;

}  // namespace

std::optional<MirrorUpdate> MirrorSource::create_update(const SlotReader& read_changed_entries, Timestamp now) {
  if (now >= full_update_time_) {
    stamps_.clear();
    full_update_time_ = now + kFullMirrorUpdateInterval;
  }
  std::vector<LedgerEntry> slot_entries = read_changed_entries(stamps_);
  if (!slot_entries.empty()) idle_time_ = now + kMirrorRetention + 1s;
  if (now >= idle_time_) return std::nullopt;
  return MirrorUpdate{source_id_, std::move(slot_entries)};
}

void RecordMirror::apply_update(const MirrorUpdate& update, Timestamp now) {
  const std::scoped_lock lock(mutex_);
  Source& source = sources_[update.source_id];
  source.update_time = now;
  for (const LedgerEntry& entry : update.entries) {
    const auto [position, is_new] = source.connections.try_emplace(entry.get_key());
    MirroredConnection& connection = position->second;
    if (!is_new && connection.entry.time != entry.time)
      mark_minute_end(connection.previous_minute_entry.emplace(connection.entry));
    connection.entry = entry;
    connection.update_time = now;
  }
  if (now < source.cleanup_time) return;
  source.cleanup_time = now + kMirrorCleanupInterval;
  std::erase_if(source.connections,
                [&](const auto& item) { return now - item.second.update_time >= kMirrorRetention; });
  if (source.connections.empty()) sources_.erase(update.source_id);
}

std::vector<LedgerEntry> RecordMirror::take_orphaned_entries(Duration timeout, Timestamp now) {
  std::vector<LedgerEntry> entries;
  const std::scoped_lock lock(mutex_);
  std::erase_if(sources_, [&](const auto& item) {
    if (now - item.second.update_time < timeout) return false;
    for (const auto& [key, connection] : item.second.connections) {
      if (connection.previous_minute_entry) entries.push_back(*connection.previous_minute_entry);
      mark_interrupted(entries.emplace_back(connection.entry));
    }
    return true;
  });
  return entries;
}

}  // namespace vuora
