#pragma once

#include <set>

#include "core/policy/policy_poller.h"

namespace vuora {

/// Starts a term on a database that orders none: a new one, or one that may have been restored. A majority of the
/// members must have read its id, after which they acknowledge no block of any other. They then store the new term's
/// number, so that no later claim repeats it, and the longest of their logs replaces the database's.
class PolicyClaimer {
 public:
  /// Gets the members that the forced term has left out, or nothing if the database did not store it.
  using ForceCallback = std::function<void(std::optional<std::set<GatewayId>>)>;

  PolicyClaimer(PolicyReplica& replica, PolicyPoller& poller) : replica_(replica), poller_(poller) {}

  void run_step();

  /// Starts a term of a new log without a majority. It leaves out `retired_id`, or else every silent member.
  void force_term(std::optional<GatewayId> retired_id, ForceCallback callback);

  /// A new log needs an answer from the whole fleet list, which must be complete.
  bool is_fleet_complete = false;
  /// The fleet is known to have had decisions, so an empty log must not start without an operator.
  bool has_earlier_decisions = false;

 private:
  struct ForcedTerm {
    std::optional<GatewayId> retired_id;
    Timestamp start_time;
    ForceCallback callback;
  };

  [[nodiscard]] bool holds_for_electorate(const std::function<bool(std::span<const PolicyMember>)>& predicate) const;
  [[nodiscard]] std::vector<GatewayId> list_importing_ids(std::span<const PolicyMember> members,
                                                          Timestamp min_time) const;
  [[nodiscard]] bool can_claim(Timestamp min_time) const;
  void claim_database();
  void run_forced_term();
  void write_term(const TermStart& start, std::uint64_t log_id, std::uint64_t term,
                  std::function<void(std::optional<bool>)> callback);

  PolicyReplica& replica_;
  PolicyPoller& poller_;
  std::uint64_t database_id_ = 0;  // The database that `term_` is for.
  std::uint64_t term_ = 0;         // 0 until a majority has read that database.
  Timestamp retry_time_ = Timestamp::min();
  std::deque<ForcedTerm> forced_terms_;
};

}  // namespace vuora
