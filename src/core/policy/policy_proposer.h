#pragma once

#include "core/policy/policy_replica.h"

namespace vuora {

/// After either failure, the change may still take effect.
VUORA_ENUM(ChangeResult, confirmed, database_unavailable, majority_unavailable);
using ChangeCallback = std::function<void(ChangeResult)>;

/// Commits changes. It forwards them to the first member that answers, so that one gateway batches the whole fleet's
/// changes. Any gateway may append, because the database accepts only the block that follows its head. A change is
/// confirmed once the database has it and a majority has synced it.
class PolicyProposer {
 public:
  static constexpr Duration kChangeTimeout = 6s;
  static constexpr Duration kTickInterval = 10min;

  explicit PolicyProposer(PolicyReplica& replica) : replica_(replica) {}

  void submit_change(PolicyChange change, ChangeCallback callback);
  void submit_forwarded_changes(ForwardedChanges forwarded, ChangeCallback callback);

  void run_step();

 private:
  struct Proposal {
    PolicyChanges changes;
    std::optional<std::vector<std::int64_t>> subject_versions;  // Set if another gateway has forwarded it.
    Timestamp submission_time;
    Timestamp deadline;
    ChangeCallback callback;
    bool may_forward = false;
  };
  using Proposals = std::list<Proposal>;

  struct AppendedBlock {
    LogPosition position;
    Timestamp append_time;
    Proposals proposals;
    bool is_confirmed = false;
  };

  void finish_proposals(Timestamp now);
  [[nodiscard]] bool is_pushed_to_all(const AppendedBlock& block, Timestamp now);
  [[nodiscard]] std::optional<PolicyMember> choose_proposer(Timestamp now);
  void forward_proposals(Timestamp now);
  /// Fails the gateway's own changes of the members, unless it is a reader. A whole fleet may join or leave at once,
  /// and each gateway that proposed its own change would call all others.
  void drop_member_changes(Proposals& proposals) const;
  [[nodiscard]] bool is_tick_due(Timestamp now) const;
  /// Returns whether majorities of the present and of the proposed members answer, so that the change can finish.
  [[nodiscard]] bool can_change_members();
  [[nodiscard]] Proposals take_proposals();
  void append_block(Timestamp now);

  PolicyReplica& replica_;
  Proposals queue_;
  std::list<AppendedBlock> appended_blocks_;
  bool is_forwarding_ = false;
  std::map<GatewayId, Timestamp> forward_retry_times_;
  Timestamp append_time_ = Timestamp::min();  // The earliest next attempt.
  LogPosition observed_position_;
  Timestamp observation_time_;  // Since when the log has been at `observed_position_`.
};

}  // namespace vuora
