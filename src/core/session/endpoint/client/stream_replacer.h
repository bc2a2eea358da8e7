#pragma once

#include <boost/circular_buffer.hpp>

#include "core/session/endpoint/client/client_side_connection.h"
#include "core/session/endpoint/common/connection_set.h"

namespace vuora {

/// Distinguishes the failure of a client's TCP stream from that of its gateway, by dialling the same gateway again.
/// If the handshake completes, the new stream replaces the old one, and the desktop gets no failure report.
class StreamReplacer {
 public:
  explicit StreamReplacer(ConnectionSet<ClientSideConnection>& connections) : connections_(connections) {}

  /// Dials the gateway of each stream that is stalled or was just reset.
  void redial_streams(Timestamp now);
  /// Call when a silent standby echoes again. A primary that is still silent has shared an outage with it.
  void record_outage_end(Timestamp now) { outage_end_time_ = now; }
  /// Call before a finished connection is removed. `is_open_primary` is false if the session is closing.
  void retire_connection(const ClientSideConnection& connection, bool is_open_primary, Timestamp now);
  /// Returns the ids for a FailureReport.
  [[nodiscard]] std::vector<ConnectionId> list_failed_connections(Timestamp now) const;

 private:
  /// Its gateway may not have noticed that it closed.
  struct LostConnection {
    ConnectionId id = 0;
    std::optional<DialTarget> redial_target;  // Set until the replacement of a reset stream is dialled.
    std::optional<ConnectionHandle> replacement_handle;
    Timestamp handshake_deadline;
    Timestamp replacement_deadline;
  };

  void redial_stream(ClientSideConnection& stalled, Timestamp now);
  /// An MTU black hole that stalled the primary's tunnel would stall theirs, which still have large segments.
  void renew_standbys();
  [[nodiscard]] bool is_replacement_pending(const LostConnection& lost, Timestamp now) const;
  [[nodiscard]] Duration get_setup_timeout() const;

  ConnectionSet<ClientSideConnection>& connections_;
  boost::circular_buffer<LostConnection> lost_connections_{8};
  std::optional<Timestamp> outage_end_time_;
  bool should_renew_standbys_ = false;  // Once the session has resumed.
};

}  // namespace vuora
