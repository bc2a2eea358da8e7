#include "gateway/admin/policy_broadcaster.h"

#include <spdlog/spdlog.h>

#include "platform/io/clock.h"

namespace vuora {
namespace {

/// A round waits for the running ones until this long after the latest one's start.
constexpr Duration kBroadcastRoundInterval = 200ms;
/// Each round has up to 64 threads.
constexpr std::size_t kMaxBroadcastRoundCount = 8;
/// After this long, a proposal needs only a quorum's answers, so one silent member does not delay the effect further.
constexpr Duration kFullProposalTimeout = 100ms;

}  // namespace

PolicyBroadcaster::PolicyBroadcaster(const Fleet& fleet, EntryPusher push_entries, EntryMerger merge_entries,
                                     std::optional<EntryOrdering> ordering)
    : fleet_(fleet),
      push_entries_(std::move(push_entries)),
      merge_entries_(std::move(merge_entries)),
      ordering_(std::move(ordering)),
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
  const std::uint64_t round_index = round_count_++;
  unapplied_round_indexes_.insert(round_index);
  lock.unlock();
  try {
    std::vector<FleetMember> peers = fleet_.get_serving_members();
    std::erase_if(peers,
                  [this](const FleetMember& peer) { return peer.addresses.gateway_id == fleet_.get_local_id(); });
    if (ordering_) {
      order_and_broadcast_entries(entries, std::move(peers), round_index);
    } else {
      broadcast_entries(entries, peers);
    }
  } catch (const std::exception& error) {
    spdlog::warn("the broadcast of {} policy entries failed: {}", entries.size(), error.what());
  }
  lock.lock();
  unapplied_round_indexes_.erase(round_index);
  for (const PolicyEntry& entry : entries) unfinished_entries_.erase(unfinished_entries_.find(entry));
  round_end_condition_.notify_all();
}

void PolicyBroadcaster::order_and_broadcast_entries(std::vector<PolicyEntry> entries, std::vector<FleetMember> peers,
                                                    std::uint64_t round_index) {
  std::mutex reply_mutex;
  std::condition_variable reply_condition;
  std::vector<FleetMember> answering_peers;
  std::set<GatewayId> silent_ids;
  std::map<std::pair<PolicyKind, std::uint64_t>, std::int64_t> min_times_ns;
  bool has_reply = false;
  bool has_proposal_ended = false;
  const auto propose_entries = [&, entries, peers] {
    call_members(peers, [&](const FleetMember& peer) {
      try {
        const PeerReply reply = ordering_->propose_entries(peer, entries);
        const std::scoped_lock lock(reply_mutex);
        has_reply = true;
        if (reply.is_synchronized) answering_peers.push_back(peer);
        for (const PolicyEntry& entry : reply.entries) {
          std::int64_t& time_ns = min_times_ns[{entry.kind, entry.subject_id}];
          time_ns = std::max(time_ns, entry.time_ns);
        }
        reply_condition.notify_one();
      } catch (const PeerTimeoutError&) {
        const std::scoped_lock lock(reply_mutex);
        silent_ids.insert(peer.addresses.gateway_id);
        throw;
      }
    });
    const std::scoped_lock lock(reply_mutex);
    has_proposal_ended = true;
    reply_condition.notify_one();
  };
  ThreadGroup proposal(1);
  if (peers.empty() || !proposal.try_start_task(propose_entries)) propose_entries();

  std::unique_lock reply_lock(reply_mutex);
  reply_condition.wait_for(reply_lock, kFullProposalTimeout, [&] { return has_proposal_ended; });
  reply_condition.wait(reply_lock, [&] { return has_proposal_ended || ordering_->has_quorum(answering_peers); });
  const auto estimate_min_time = std::bind_front(ordering_->estimate_min_time, answering_peers, has_reply);
  for (PolicyEntry& entry : entries)
    entry.time_ns = std::max(entry.time_ns, min_times_ns[{entry.kind, entry.subject_id}]);
  std::erase_if(peers, [&](const FleetMember& peer) { return silent_ids.contains(peer.addresses.gateway_id); });
  reply_lock.unlock();
  const WallTime min_time = estimate_min_time();

  std::unique_lock round_lock(mutex_);
  round_end_condition_.wait(round_lock, [&] { return *unapplied_round_indexes_.begin() == round_index; });
  round_lock.unlock();
  entries = ordering_->apply_entries(std::move(entries), min_time);
  round_lock.lock();
  unapplied_round_indexes_.erase(round_index);
  round_end_condition_.notify_all();
  round_lock.unlock();
  broadcast_entries(entries, peers);
}

void PolicyBroadcaster::broadcast_entries(const std::vector<PolicyEntry>& entries,
                                          std::span<const FleetMember> peers) const {
  std::mutex reply_mutex;
  std::vector<FleetMember> answering_peers;
  std::vector<PolicyEntry> raised_entries;
  call_members(peers, [&](const FleetMember& peer) {
    const std::vector<PolicyEntry> reply = push_entries_(peer, entries);
    const std::scoped_lock lock(reply_mutex);
    answering_peers.push_back(peer);
    std::ranges::copy(reply, std::back_inserter(raised_entries));
  });
  if (raised_entries.empty()) return;
  std::ranges::sort(raised_entries);
  raised_entries.erase(std::ranges::unique(raised_entries).begin(), raised_entries.end());
  merge_entries_(raised_entries);
  call_members(answering_peers, [&](const FleetMember& peer) { push_entries_(peer, raised_entries); });
}

}  // namespace vuora
