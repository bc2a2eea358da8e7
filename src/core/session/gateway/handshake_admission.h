#pragma once

#include <array>

#include "core/protocol/admission.h"

namespace vuora {

struct HandshakeBudget {
  /// The CPU time for handshakes in each second, in seconds.
  double core_count = 1;
  /// An idle gateway admits at once the handshakes that the budget of this period pays for.
  Duration burst_duration = 1s;
};

/// The dials with a valid token since the gateway started.
struct DialCounters {
  EnumArray<DialPurpose, std::uint64_t> admitted_counts;
  EnumArray<RefusalReason, EnumArray<DialPurpose, std::uint64_t>> refused_counts;
};

/// Admits handshakes within a budget of CPU time. Each DialPurpose leaves a part of the burst to those before it, so
/// it is refused for as long as they use the whole budget. Sans-I/O and not thread-safe.
class HandshakeAdmission {
 public:
  /// The cost of a handshake until record_cost has been called.
  static constexpr Duration kInitialCost = 300us;

  HandshakeAdmission(HandshakeBudget budget, Timestamp now);

  /// Charges one handshake and returns nothing, or returns the delay after which the dial may be repeated. The delays
  /// space the refused dials at the rate of the budget, so that most need one repetition. A session that dials more
  /// often than an endpoint does, as when its ClientHello is replayed, counts as a standby.
  [[nodiscard]] std::optional<Duration> admit_handshake(SessionId session_id, DialPurpose purpose, Timestamp now);
  /// Updates the mean cost with the time that an admitted handshake took.
  void record_cost(Duration cost);

 private:
  /// Returns whether the session is within its rate of dials.
  bool charge_session(SessionId session_id, Timestamp now);

  struct SessionRate {
    SessionId session_id = 0;
    Timestamp paid_time = Timestamp::min();
  };

  HandshakeBudget budget_;
  Duration mean_cost_ = kInitialCost;
  Timestamp paid_time_;  // When the budget has paid for every admitted handshake.
  EnumArray<DialPurpose, Timestamp> last_retry_times_;
  std::array<SessionRate, 1'021> session_rates_;  // A cache, indexed by the session id modulo its size.
};

}  // namespace vuora
