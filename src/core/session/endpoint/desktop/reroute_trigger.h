#pragma once

#include "core/session/endpoint/common/connection_set.h"
#include "core/session/endpoint/desktop/desktop_side_connection.h"

namespace vuora {

/// Promise 5 permits no reroute for a stall of 40 ms. The rest is for the backlog of such a stall.
inline constexpr Duration kRerouteLateness = 45ms;

/// Decides when a desktop reroutes its session through a standby. It sends nothing while the primary and the client's
/// feedback there are on time. See journal/rerouting.md.
class RerouteTrigger {
 public:
  struct Decision {
    DesktopSideConnection& standby;
    MoveCause cause;
  };

  explicit RerouteTrigger(ConnectionSet<DesktopSideConnection>& connections) : connections_(connections) {}

  /// Call for each update of the primary in its epoch.
  void handle_primary_update(const SessionUpdate& update, Timestamp now);
  void handle_reservation_answer(DesktopSideConnection& connection, const ReservationAnswer& answer, Timestamp now);
  /// Returns whether `answer` belongs to the current suspicion, and names the first frame that the client lacks.
  bool handle_route_answer(const RouteAnswer& answer);
  /// Ends the current suspicion. Call when the primary changes, or the session cannot be rerouted.
  void reset_suspicion();

  /// Returns the reroute that the caller must make now, if any.
  [[nodiscard]] std::optional<Decision> poll_reroute(DesktopSideConnection& primary, Timestamp now);
  [[nodiscard]] Timestamp get_next_timeout(const DesktopSideConnection& primary) const;

 private:
  /// The request for a slot at one standby.
  struct Request {
    ConnectionHandle standby_handle = 0;
    Timestamp send_time;
    std::optional<bool> is_granted;
    int primary_probe_count = 0;
  };

  [[nodiscard]] DesktopSideConnection* find_standby(const DesktopSideConnection& primary, Timestamp now) const;
  /// Returns whether the standby has granted a slot in time, and otherwise asks it once.
  [[nodiscard]] bool poll_reservation(DesktopSideConnection& standby, MoveCause cause, Timestamp now);
  /// Returns whether the primary, which is `lateness` late, has ignored several probes.
  [[nodiscard]] bool poll_silence(DesktopSideConnection& primary, DesktopSideConnection& standby, Duration lateness,
                                  Timestamp now);
  [[nodiscard]] bool poll_client_cut(DesktopSideConnection& primary, DesktopSideConnection& standby, Timestamp now);
  /// These two require `request_`.
  [[nodiscard]] Timestamp get_primary_probe_time() const;
  [[nodiscard]] Timestamp get_silence_end_time(const DesktopSideConnection& primary) const;
  void start_backoff(Timestamp now);

  ConnectionSet<DesktopSideConnection>& connections_;
  std::optional<Request> request_;
  Timestamp poll_time_ = Timestamp::min();  // Of the last poll_reroute.
  Timestamp earliest_time_ = Timestamp::min();
  Duration backoff_{};
  bool lacks_cpu_time_ = false;  // The primary.
  Timestamp feedback_overdue_time_ = kNever;
  Timestamp probe_time_ = kNever;
  int probe_count_ = 0;
  int silence_count_ = 0;  // Of consecutive answers.
};

}  // namespace vuora
