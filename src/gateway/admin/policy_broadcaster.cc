#include "gateway/admin/policy_broadcaster.h"

#include <spdlog/spdlog.h>

#include "platform/io/clock.h"

namespace vuora {
namespace {

/// A round waits for the running ones until this long after the latest one's start.
constexpr Duration kBroadcastRoundInterval = 200ms;
/// Each round has up to 64 threads.
constexpr std::size_t kMaxBroadcastRoundCount = 8;

}  // namespace

PolicyBroadcaster::PolicyBroadcaster(const Fleet& fleet, EntryPusher push_entries, EntryMerger merge_entries,
                                     EntryRaiser raise_entries)
    : fleet_(fleet),
      push_entries_(std::move(push_entries)),
      merge_entries_(std::move(merge_entries)),
      raise_entries_(std::move(raise_entries)),
      rounds_(kMaxBroadcastRoundCount) {
  task_.emplace("vuora-broadcast", [this] { return start_round(); });
}

PolicyBroadcaster::~PolicyBroadcaster() {
  task_.reset();
  start_round();
}

void PolicyBroadcaster::queue_entry(const PolicyEntry& entry) {
  const std::scoped_lock lock(mutex_);
  queued_entries_.push_back(entry);
  unfinished_entries_.insert(entry);
  task_->request_iteration();
}

void PolicyBroadcaster::wait_for_entry(const PolicyEntry& entry) {
  std::unique_lock lock(mutex_);
  round_end_condition_.wait(lock, [&] { return !unfinished_entries_.contains(entry); });
}

Duration PolicyBroadcaster::start_round() {
  std::unique_lock lock(mutex_);
  const bool needs_round = !queued_entries_.empty() && !std::exchange(is_round_waiting_, true);
  lock.unlock();
  if (needs_round && !rounds_.try_start_task([this] { run_round(); })) run_round();
  return 1h;  // queue_entry requests each iteration.
}

void PolicyBroadcaster::run_round() {
  std::unique_lock lock(mutex_);
  round_end_condition_.wait_for(lock, round_start_time_ + kBroadcastRoundInterval - get_monotonic_time(),
                                [this] { return unfinished_entries_.size() == queued_entries_.size(); });
  round_start_time_ = get_monotonic_time();
  is_round_waiting_ = false;
  const std::vector<PolicyEntry> entries = std::exchange(queued_entries_, {});
  lock.unlock();
  try {
    broadcast_entries(entries);
  } catch (const std::exception& error) {
    spdlog::warn("the broadcast of {} policy entries failed: {}", entries.size(), error.what());
  }
  lock.lock();
  for (const PolicyEntry& entry : entries) unfinished_entries_.erase(unfinished_entries_.find(entry));
  round_end_condition_.notify_all();
}

void PolicyBroadcaster::broadcast_entries(const std::vector<PolicyEntry>& entries) const {
  std::mutex reply_mutex;
  std::vector<FleetMember> answering_peers;
  std::vector<PolicyEntry> raised_entries;
  std::vector<FleetMember> peers = fleet_.get_serving_members();
  std::erase_if(peers, [this](const FleetMember& peer) { return peer.addresses.gateway_id == fleet_.get_local_id(); });
  call_members(peers, [&](const FleetMember& peer) {
    const std::vector<PolicyEntry> reply = push_entries_(peer, entries);
    const std::scoped_lock lock(reply_mutex);
    answering_peers.push_back(peer);
    std::ranges::copy(reply, std::back_inserter(raised_entries));
  });
  if (raise_entries_) std::ranges::copy(raise_entries_(entries, answering_peers), std::back_inserter(raised_entries));
  if (raised_entries.empty()) return;
  std::ranges::sort(raised_entries);
  raised_entries.erase(std::ranges::unique(raised_entries).begin(), raised_entries.end());
  merge_entries_(raised_entries);
  call_members(answering_peers, [&](const FleetMember& peer) { push_entries_(peer, raised_entries); });
}

}  // namespace vuora
