#pragma once

#include "core/session/endpoint/client/client_side_connection.h"
#include "core/session/endpoint/common/connection_set.h"

namespace vuora {

/// The client's choice of gateways: those that the desktop names, and a search while it is out of contact with it.
class DesktopSearch {
 public:
  /// `has_been_active` is true for a client that knows that it restarted.
  DesktopSearch(ConnectionSet<ClientSideConnection>& connections, bool has_been_active)
      : connections_(connections), has_been_active_(has_been_active) {}

  /// Returns false, and changes nothing, if a newer state has already arrived through another gateway.
  bool handle_desktop_state(const DesktopState& state, Epoch client_epoch, Timestamp now);
  /// Returns whether the echo is newer than every earlier one on `connection`.
  bool handle_echo(ClientSideConnection& connection, const ClientEcho& echo, Timestamp arrival_time, Timestamp now);
  /// Dials and marks the connections that the client needs.
  void choose_gateways(bool has_working_primary, Timestamp now);

 private:
  /// Serves the gateways that ask to be compared with another one.
  void compare_gateways(Timestamp now);
  /// Dials the gateways that the desktop has named, and asks for the addresses of unknown ones.
  void follow_desktop(Timestamp now);
  /// Returns a connection that reaches the desktop and whose echo is not overdue, or null.
  [[nodiscard]] ClientSideConnection* find_contact() const;
  /// Returns whether the primary is so far away and so late that new connections cannot wait for its failure.
  [[nodiscard]] bool needs_early_search() const;
  [[nodiscard]] std::size_t compute_search_width(Duration search_duration) const;

  ConnectionSet<ClientSideConnection>& connections_;
  DesktopState desktop_;
  bool has_been_active_;
  std::optional<Timestamp> comparison_start_time_;
  std::optional<Timestamp> search_start_time_;
  Timestamp address_request_time_ = Timestamp::min();
};

}  // namespace vuora
