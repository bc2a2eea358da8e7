#pragma once

#include "core/policy/policy_replica.h"

namespace vuora {

/// Keeps a replica's lease fresh at a cost that does not grow with the fleet. The first few members read the database,
/// and every member polls its parent in a tree. A gateway whose lease grows old also asks the database, random peers
/// and finally all members.
class PolicyPoller {
 public:
  static constexpr Duration kPollInterval = 500ms;
  /// The members that keep a connection to the database, and append the ticks.
  static constexpr std::size_t kReaderCount = 8;

  explicit PolicyPoller(PolicyReplica& replica) : replica_(replica) {}

  void run_step();
  /// Makes the next step poll.
  void request_poll() { poll_time_ = Timestamp::min(); }
  /// Asks every gateway for its status.
  void start_round();

  /// Returns when the latest rounds began, the newest first.
  [[nodiscard]] const std::deque<Timestamp>& get_round_times() const { return round_times_; }

 private:
  void poll_sources(Timestamp now);
  void poll_database(Timestamp now, bool is_needed);
  void evaluate_rounds(Timestamp now);

  PolicyReplica& replica_;
  Timestamp poll_time_ = Timestamp::min();
  Timestamp database_time_ = Timestamp::min();  // The earliest next read of a gateway that is no reader.
  std::deque<Timestamp> round_times_;
  bool is_round_due_ = false;  // Once the database has answered or failed.
  Timestamp fetch_time_ = Timestamp::min();
};

}  // namespace vuora
