#include "gateway/admin/unordered_changes.h"

#include "platform/io/clock.h"
#include "platform/io/os.h"

namespace vuora {
namespace {

/// Each costs one look-up in the table a second.
constexpr std::size_t kMaxUnorderedChangeCount = 100'000;
/// Two monotonic clocks differ by at most one part in this many.
constexpr int kClockDriftDivisor = 1'000;

Timestamp get_boot_clock_time() { return get_monotonic_time() + read_suspended_duration(); }

}  // namespace

void UnorderedChanges::record_change(const PolicyEntry& entry) {
  const std::scoped_lock lock(mutex_);
  if (changes_.size() >= kMaxUnorderedChangeCount) changes_.pop_front();
  changes_.push_back({entry, get_boot_clock_time()});
}

std::optional<PolicyEntry> UnorderedChanges::find_overriding_entry(const PolicyEntry& entry) const {
  const std::uint64_t subject_id =
      entry.kind == PolicyKind::key_rotation ? policy_.get_key_states().front().key.key_id : entry.subject_id;
  const std::optional<PolicyEntry> latest = policy_.find_entry(entry.kind, subject_id);
  return latest != entry ? latest : std::nullopt;
}

std::vector<PolicyEntry> UnorderedChanges::reorder_changes(const AgeFetcher& fetch_ages) {
  std::vector<Change> overridden_changes;
  std::vector<PolicyEntry> overriding_entries;
  std::unique_lock lock(mutex_);
  std::erase_if(changes_, [&](const Change& change) {
    const std::optional<PolicyEntry> entry = find_overriding_entry(change.entry);
    if (!entry) return false;
    overridden_changes.push_back(change);
    overriding_entries.push_back(*entry);
    return true;
  });
  lock.unlock();
  if (overridden_changes.empty()) return {};

  const std::vector<Duration> ages = fetch_ages(overriding_entries);
  const Timestamp now = get_boot_clock_time();
  std::vector<PolicyEntry> raised_entries;
  lock.lock();
  for (std::size_t index = 0; index < overridden_changes.size(); ++index) {
    Change& change = overridden_changes[index];
    const Duration age = now - change.apply_time;
    if (ages.at(index) <= age + (age / kClockDriftDivisor) ||
        find_overriding_entry(change.entry) != overriding_entries[index]) {
      continue;
    }
    change.entry.time_ns = overriding_entries[index].time_ns + 1 + std::ssize(raised_entries);
    raised_entries.push_back(change.entry);
    changes_.push_back(change);  // Other silent gateways may have a further change.
  }
  return raised_entries;
}

}  // namespace vuora
