#include "core/policy/policy_poller.h"

#include <algorithm>

#include "core/policy/policy_quorum.h"

namespace vuora {
namespace {

/// Two levels hold 1,056 members, and each level adds at most kPollInterval to the age of a lease.
constexpr std::size_t kChildCount = 32;
/// The ages at which the first member, and any other gateway, tries every source.
constexpr Duration kRootLeaseAge = 900ms;
constexpr Duration kStaleLeaseAge = 2s;
constexpr std::size_t kRandomPeerCount = 3;
/// A call to a random peer finds a gateway that uses another database.
constexpr std::size_t kPollsPerRandomCheck = 4;
/// About this many gateways with old leases start a round at each poll. The others get the result from their peers.
constexpr std::size_t kRoundStarterCount = 8;
/// The gateways that are no readers connect to the database at most 200 times a second, together.
constexpr Duration kDatabaseIntervalPerMember = 5ms;
constexpr Duration kRoundLifetime = 3s;

}  // namespace

void PolicyPoller::run_step() {
  const Timestamp now = replica_.get_io().get_time();
  if (now >= poll_time_) {
    poll_time_ = now + kPollInterval;
    poll_sources(now);
  }
  if (is_round_due_ && !replica_.is_database_busy()) {
    is_round_due_ = false;
    if (replica_.get_lease_time() == Timestamp::min()) start_round();
  }
  evaluate_rounds(now);
}

void PolicyPoller::poll_sources(Timestamp now) {
  const std::size_t index = replica_.get_member_index();
  const bool is_first_poll = database_time_ == Timestamp::min();
  const bool is_stale = replica_.get_lease_time() < now - (index == 0 ? kRootLeaseAge : kStaleLeaseAge);
  poll_database(now, is_stale || replica_.has_database_failed() || replica_.is_database_id_doubtful() ||
                         replica_.get_database_state().database_id != replica_.get_position().database_id);

  const std::map<GatewayId, PolicyPeer*>& gateways = replica_.list_gateways();
  std::map<GatewayId, std::string> sources;
  const std::vector<PolicyMember>& members = replica_.get_settings().members;
  if (index > 0 && !members.empty()) sources[members[(index - 1) / kChildCount % members.size()].gateway_id];
  if (const auto& peer = replica_.get_source_peer()) sources[peer->gateway_id] = peer->peer_address;
  PolicyIo& io = replica_.get_io();
  // An empty log asks one peer at a time, because each sends a whole snapshot.
  std::size_t random_count = replica_.get_position().is_empty() ? 1 : kRandomPeerCount;
  if (!is_stale) random_count = io.generate_number() % kPollsPerRandomCheck == 0 ? 1 : 0;
  for (std::size_t count = 0; count < random_count && !gateways.empty(); ++count)
    sources[std::next(gateways.begin(), static_cast<std::ptrdiff_t>(io.generate_number() % gateways.size()))->first];
  for (const auto& [gateway_id, address] : sources) replica_.poll_peer({gateway_id, address}, true);

  const DatabaseState& database = replica_.get_database_state();
  const bool is_database_unusable = replica_.has_database_failed() || !database.is_claimed();
  const bool needs_claim = !replica_.has_database_failed() && database.database_id != 0 && !database.is_claimed();
  const bool is_drawn = index == 0 || io.generate_number() % (gateways.size() + 1) < kRoundStarterCount;
  if (is_first_poll) {
    is_round_due_ = is_drawn;
  } else if (((is_stale || (needs_claim && index < kReaderCount)) && is_drawn) ||
             (is_database_unusable &&
              (index == 0 || replica_.get_lease_source() == PolicyReplica::LeaseSource::quorum))) {
    start_round();
  }
}

void PolicyPoller::poll_database(Timestamp now, bool is_needed) {
  const bool is_reader = replica_.get_member_index() < kReaderCount;
  // A former reader closes its connection with one more read.
  const bool is_due = is_reader || replica_.keeps_connection() || (is_needed && now >= database_time_);
  if (replica_.is_database_busy() || !is_due) return;
  const Duration range = kDatabaseIntervalPerMember * 2 * (replica_.list_gateways().size() + 1);
  database_time_ = now + Duration{replica_.get_io().generate_number() % range.count()};
  replica_.call_database({.keeps_connection = is_reader});
}

void PolicyPoller::start_round() {
  round_times_.push_front(replica_.get_io().get_time());
  replica_.poll_all_peers();
}

void PolicyPoller::evaluate_rounds(Timestamp now) {
  while (!round_times_.empty() && round_times_.back() < now - kRoundLifetime) round_times_.pop_back();
  if (round_times_.empty()) return;

  const LogPosition& position = replica_.get_position();
  LogPosition best_position = position;
  std::optional<GatewayId> best_id;
  for (const auto& [gateway_id, peer] : replica_.list_gateways()) {
    if (peer->status_time < std::max(round_times_.back(), fetch_time_)) continue;
    const LogPosition& other = peer->status->state.position;
    if (best_position.has_reached(other) || best_position.is_foreign(other)) continue;
    best_position = other;
    best_id = gateway_id;
  }
  if (best_id && fetch_time_ < round_times_.front()) {
    fetch_time_ = now;
    replica_.poll_peer({*best_id}, true);
  }

  for (const Timestamp time : round_times_) {
    if (position.is_empty() || time <= replica_.get_lease_time()) return;
    if (holds_for_member_sets(replica_, [&](auto members) { return has_read_quorum(replica_, members, time); }))
      replica_.extend_lease(time, PolicyReplica::LeaseSource::quorum);
  }
}

}  // namespace vuora
