#include "gateway/load_gossip.h"

#include <spdlog/spdlog.h>

#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// With those that have chosen it, a gateway has six on average, so a report crosses 1,000 gateways in five hops.
constexpr std::size_t kNeighborCount = 3;
constexpr Duration kGossipRoundInterval = 100ms;
/// Without local changes, one neighbor is asked for its changes at this interval.
constexpr Duration kIdleExchangeInterval = 300ms;
/// The graph then follows the fleet's growth and failed gateways' return, at one handshake and table each time.
constexpr Duration kNeighborRotationInterval = 20s;
constexpr Duration kFailedNeighborDelay = 10s;
/// The whole fleet reports at most 200 changes of counts a second. A change of availability does not wait.
constexpr Duration kReportIntervalPerMember = 5ms;
/// A publication copies the whole list.
constexpr Duration kPublicationIntervalPerMember = 1ms;
/// A report may precede its gateway's registration, so those of former members stay until there are this many.
constexpr std::size_t kMaxFormerReportCount = 1'024;

}  // namespace

LoadGossip::LoadGossip(const Fleet& fleet, const PolicyStore& policy, std::function<GatewayLoad()> read_load,
                       std::function<void()> publish_entries)
    : fleet_(fleet),
      policy_(policy),
      read_load_(std::move(read_load)),
      publish_entries_(std::move(publish_entries)),
      table_(generate_random<std::uint64_t>() | 1, fleet.get_local_id(), fleet.get_local_member().zone, read_load_()),
      task_("vuora-gossip", [this] { return run_round(); }) {}

LoadChanges LoadGossip::handle_exchange(const LoadExchange& exchange) {
  const std::scoped_lock lock(table_mutex_);
  table_.merge_reports(exchange.reports);
  return table_.list_changes(exchange.cursor);
}

std::vector<FleetEntry> LoadGossip::list_entries() {
  std::vector<FleetMember> members = fleet_.get_members();
  std::vector<FleetEntry> entries;
  entries.reserve(members.size());
  const std::scoped_lock lock(table_mutex_);
  if (table_.get_report_count() > members.size() + kMaxFormerReportCount) {
    table_.erase_reports([this](GatewayId gateway_id) { return !fleet_.has_member(gateway_id); });
  }
  for (FleetMember& member : members) {
    const LoadReport* report = table_.find_report(member.addresses.gateway_id);
    FleetEntry& entry = entries.emplace_back(FleetEntry{std::move(member.addresses), std::move(member.zone)});
    if (report == nullptr) continue;
    entry.zone = report->zone;
    entry.load = report->load;
  }
  return entries;
}

std::uint64_t LoadGossip::get_sequence() {
  const std::scoped_lock lock(table_mutex_);
  return table_.get_end_cursor().sequence;
}

Duration LoadGossip::run_round() {
  const Timestamp now = get_monotonic_time();
  update_local_load(now);
  select_neighbors(now);
  std::ranges::sort(neighbors_, {}, &Neighbor::exchange_time);
  std::erase_if(neighbors_, [&](Neighbor& neighbor) {
    if (neighbor.sent_cursor.sequence == get_sequence() && now < next_exchange_time_) return false;
    next_exchange_time_ = now + kIdleExchangeInterval;
    neighbor.exchange_time = now;
    try {
      exchange_changes(neighbor);
      return false;
    } catch (const std::exception& error) {
      spdlog::debug("cannot exchange loads with gateway {}: {}", neighbor.member.addresses.gateway_id, error.what());
      retry_times_[neighbor.member.addresses.gateway_id] = now + kFailedNeighborDelay;
      next_selection_time_ = {};
      return true;
    }
  });
  if (const std::uint64_t sequence = get_sequence(); sequence != published_sequence_ && now >= next_publication_time_) {
    published_sequence_ = sequence;
    next_publication_time_ = now + (kPublicationIntervalPerMember * fleet_.get_member_count());
    publish_entries_();
  }
  return kGossipRoundInterval;
}

void LoadGossip::update_local_load(Timestamp now) {
  const GatewayLoad load = read_load_();
  const Duration report_interval = kReportIntervalPerMember * fleet_.get_member_count();
  const std::scoped_lock lock(table_mutex_);
  const GatewayLoad reported = table_.get_local_report().load;
  if (load == reported || (load.availability == reported.availability && now < next_report_time_)) return;
  next_report_time_ = now + report_interval;
  table_.set_local_load(load);
}

void LoadGossip::select_neighbors(Timestamp now) {
  std::erase_if(retry_times_, [now](const auto& entry) { return entry.second <= now; });
  const std::size_t peer_count = fleet_.get_member_count() - 1;
  const std::size_t expected_count = std::min(kNeighborCount, peer_count - std::min(peer_count, retry_times_.size()));
  if (now < next_selection_time_ && neighbors_.size() >= expected_count) return;
  next_selection_time_ = now + generate_random_delay(2 * kNeighborRotationInterval);
  if (neighbors_.size() == kNeighborCount && peer_count > kNeighborCount) neighbors_.pop_back();
  for (FleetMember& peer : fleet_.sample_peers(kNeighborCount + retry_times_.size())) {
    if (neighbors_.size() < kNeighborCount && !retry_times_.contains(peer.addresses.gateway_id) &&
        std::ranges::find(neighbors_, peer, &Neighbor::member) == neighbors_.end()) {
      neighbors_.push_back({.member = std::move(peer)});
    }
  }
}

void LoadGossip::exchange_changes(Neighbor& neighbor) {
  std::unique_lock lock(table_mutex_);
  LoadChanges sent = table_.list_changes(neighbor.sent_cursor);
  lock.unlock();
  const LoadExchange exchange{std::move(sent.reports), neighbor.received_cursor};
  const LoadChanges received = call_peer(neighbor.member, policy_, exchange).load_changes.value();
  const std::uint64_t previous_table_id = std::exchange(neighbor.received_cursor, received.end_cursor).table_id;
  const bool has_restarted = previous_table_id != 0 && previous_table_id != received.end_cursor.table_id;
  neighbor.sent_cursor = has_restarted ? LoadCursor{} : sent.end_cursor;
  lock.lock();
  table_.merge_reports(received.reports);
}

}  // namespace vuora
