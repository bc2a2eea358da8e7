#include "gateway/peers/load_gossip.h"

#include <spdlog/spdlog.h>

#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// A change waits at most this long at each hop.
constexpr Duration kGossipRoundInterval = 100ms;
/// Without local changes, each neighbor is asked for its changes at this interval.
constexpr Duration kIdleExchangeInterval = 1s;
constexpr Duration kFailedExchangeInterval = 300ms;
/// The graph then follows the fleet's growth and heals after a partition, at one handshake and table each time.
constexpr Duration kMaxNeighborLifetime = 1min;
/// The whole fleet reports at most 200 changes of counts a second. A change of availability does not wait.
constexpr Duration kReportIntervalPerMember = 5ms;
/// A publication copies the whole list.
constexpr Duration kPublicationIntervalPerMember = 1ms;
/// A report may precede its gateway's registration, so those of former members stay until there are this many.
constexpr std::size_t kMaxFormerReportCount = 1'024;

}  // namespace

LoadGossip::LoadGossip(const Fleet& fleet, const PolicyStore& policy, std::function<GatewayLoad()> read_load,
                       std::function<void(LoadGossip&)> publish_entries)
    : fleet_(fleet),
      policy_(policy),
      read_load_(std::move(read_load)),
      publish_entries_(std::move(publish_entries)),
      table_(generate_random<std::uint64_t>() | 1, fleet.get_local_id(), fleet.get_local_member().zone, read_load_()) {
  for (Neighbor& neighbor : neighbors_)
    neighbor.task.emplace("vuora-gossip", [this, &neighbor] { return exchange_changes(neighbor); });
  task_.emplace("vuora-gossip", [this] { return run_round(); });
}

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

Duration LoadGossip::run_round() {
  const Timestamp now = get_monotonic_time();
  update_local_load(now);
  std::unique_lock lock(table_mutex_);
  const std::uint64_t sequence = table_.get_end_cursor().sequence;
  lock.unlock();
  if (std::exchange(sent_sequence_, sequence) != sequence) {
    for (Neighbor& neighbor : neighbors_) neighbor.task->request_iteration();
  }
  if (sequence != published_sequence_ && now >= next_publication_time_) {
    published_sequence_ = sequence;
    next_publication_time_ = now + (kPublicationIntervalPerMember * fleet_.get_member_count());
    publish_entries_(*this);
  }
  return kGossipRoundInterval;
}

void LoadGossip::update_local_load(Timestamp now) {
  const GatewayLoad load = read_load_();
  const Duration report_interval = kReportIntervalPerMember * fleet_.get_member_count();
  const std::scoped_lock lock(table_mutex_);
  const GatewayLoad reported = table_.get_local_report().load.value();
  if (load == reported || (load.availability == reported.availability && now < next_report_time_)) return;
  next_report_time_ = now + report_interval;
  table_.set_local_load(load);
}

std::optional<FleetMember> LoadGossip::select_member(Neighbor& neighbor) {
  if (&neighbor == &neighbors_.front()) {
    const std::scoped_lock lock(table_mutex_);
    const std::optional<GatewayId> id = table_.find_successor(std::bind_front(&Fleet::has_member, &fleet_));
    return id ? fleet_.find_member(*id) : std::nullopt;
  }
  const Timestamp now = get_monotonic_time();
  if (neighbor.member && now < neighbor.replacement_time)
    return fleet_.find_member(neighbor.member->addresses.gateway_id);
  neighbor.replacement_time = now + generate_random_delay(kMaxNeighborLifetime);
  std::vector<FleetMember> peers = fleet_.sample_peers(1);
  return peers.empty() ? std::nullopt : std::optional(std::move(peers.front()));
}

Duration LoadGossip::exchange_changes(Neighbor& neighbor) {
  if (std::optional<FleetMember> member = select_member(neighbor); member != neighbor.member) {
    neighbor.member = std::move(member);
    neighbor.sent_cursor = neighbor.received_cursor = {};
  }
  if (!neighbor.member) return kFailedExchangeInterval;
  const GatewayId gateway_id = neighbor.member->addresses.gateway_id;
  std::unique_lock lock(table_mutex_);
  LoadChanges sent = table_.list_changes(neighbor.sent_cursor);
  lock.unlock();
  LoadChanges received;
  try {
    const LoadExchange exchange{std::move(sent.reports), neighbor.received_cursor};
    received = call_peer(*neighbor.member, policy_, exchange).load_changes.value();
  } catch (const std::exception& error) {
    spdlog::debug("cannot exchange loads with gateway {}: {}", gateway_id, error.what());
    neighbor.member.reset();
    lock.lock();
    table_.withdraw_load(gateway_id);
    return kFailedExchangeInterval;
  }
  const std::uint64_t previous_table_id = std::exchange(neighbor.received_cursor, received.end_cursor).table_id;
  const bool has_restarted = previous_table_id != 0 && previous_table_id != received.end_cursor.table_id;
  neighbor.sent_cursor = has_restarted ? LoadCursor{} : sent.end_cursor;
  lock.lock();
  table_.merge_reports(received.reports);
  return kIdleExchangeInterval;
}

}  // namespace vuora
