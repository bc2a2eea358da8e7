#include "core/session/endpoint/client/stream_replacer.h"

namespace vuora {
namespace {

// After an outage, a dial starts sooner than the answers of another gateway can make this one count as failed.
constexpr Duration kMinReplacementDialInterval = 200ms;
// While datagrams arrive there is no outage, and the link may be congested.
constexpr Duration kMinUdpReplacementDialInterval = 1s;
// Besides the oldest, which continues until its own timeout in case handshakes have become slower.
constexpr std::size_t kMaxReplacementDialCount = 3;
// TCP, a proxy and TLS take one each.
constexpr int kRedialRoundTripCount = 3;
// What the handshake after a reset may take beyond those.
constexpr Duration kRedialMargin = 300ms;

bool is_parallel_connection(const ClientSideConnection& connection, const ClientSideConnection& original) {
  return &connection != &original && !connection.is_closing() &&
         connection.get_parameters().target.is_same_gateway(original.get_parameters().target);
}

}  // namespace

void StreamReplacer::redial_streams(Timestamp now) {
  for (LostConnection& lost : lost_connections_) {
    // If several streams were reset, another gateway's handshake first shows that the fleet is running.
    if (now >= lost.replacement_deadline) lost.redial_target.reset();
    if (!lost.redial_target || connections_.get_policy().is_fleet_restarting()) continue;
    lost.replacement_handle =
        connections_.dial_replacement(std::exchange(lost.redial_target, std::nullopt).value(), now);
    lost.handshake_deadline =
        now + std::max(kUrgentReadyTimeout, kRedialMargin + (kRedialRoundTripCount * connections_.get_round_trip()));
    lost.replacement_deadline = now + get_setup_timeout();
  }
  if (should_renew_standbys_) renew_standbys();
  const auto is_due = [&](const ClientSideConnection& connection) {
    return connection.needs_new_stream(now) && now >= connection.get_redial_time() &&
           !connections_.has_replacement(connection);
  };
  while (ClientSideConnection* stalled = connections_.find_connection(is_due)) redial_stream(*stalled, now);
}

void StreamReplacer::redial_stream(ClientSideConnection& stalled, Timestamp now) {
  // Each dial has twice the time that the stalled stream's own took.
  const Duration interval = 2 * stalled.get_handshake_duration() / int{kMaxReplacementDialCount};
  stalled.set_redial_time(
      now + std::max(interval, stalled.is_tunnelled() ? kMinReplacementDialInterval : kMinUdpReplacementDialInterval));
  std::vector<ClientSideConnection*> dials;
  for (ClientSideConnection& connection : connections_) {
    if (is_parallel_connection(connection, stalled)) dials.push_back(&connection);
  }
  if (dials.size() > kMaxReplacementDialCount) dials[1]->set_finished();
  connections_.dial_replacement(stalled.get_parameters().target, now);
}

void StreamReplacer::retire_connection(const ClientSideConnection& connection, bool is_open_primary, Timestamp now) {
  const ClientSideConnection* replacement = connections_.find_connection([&](const ClientSideConnection& other) {
    return is_parallel_connection(other, connection) && other.has_opened();
  });
  // A NAT or a proxy resets a stream as a killed gateway does, but only the gateway refuses the next one.
  const bool is_reset = !connection.has_stream() && !connection.get_received_close_reason();
  LostConnection lost{.id = connection.get_connection_id(), .replacement_deadline = now + get_setup_timeout()};
  if (replacement != nullptr) {
    lost.replacement_handle = replacement->get_parameters().id;
    if (is_open_primary)
      should_renew_standbys_ = connection.is_tunnelled() && outage_end_time_ <= now - get_setup_timeout();
  } else if (is_reset && is_open_primary && !connection.has_failed(now)) {
    lost.redial_target = connection.get_parameters().target;
  }
  lost_connections_.push_back(std::move(lost));
}

void StreamReplacer::renew_standbys() {
  const auto is_primary = [](const ClientSideConnection& connection) {
    return connection.is_activated() && connection.is_responsive();
  };
  if (connections_.find_connection(is_primary) == nullptr) return;
  should_renew_standbys_ = false;
  for (ClientSideConnection& connection : connections_) {
    if (connection.is_established() && !connection.is_activated()) connection.request_new_stream();
  }
}

std::vector<ConnectionId> StreamReplacer::list_failed_connections(Timestamp now) const {
  std::vector<ConnectionId> connection_ids;
  for (const LostConnection& lost : lost_connections_) {
    if (!is_replacement_pending(lost, now)) connection_ids.push_back(lost.id);
  }
  for (const ClientSideConnection& connection : connections_) {
    if (!connection.has_failed(now)) continue;
    const bool may_be_replaced =
        outage_end_time_ > now - get_setup_timeout() || connections_.has_replacement(connection);
    if (!may_be_replaced || !connection.needs_new_stream(now)) connection_ids.push_back(connection.get_connection_id());
  }
  return connection_ids;
}

bool StreamReplacer::is_replacement_pending(const LostConnection& lost, Timestamp now) const {
  const auto is_replacement = [&](const ClientSideConnection& connection) {
    return connection.get_parameters().id == lost.replacement_handle && !connection.is_closing() &&
           (connection.has_opened() || now < lost.handshake_deadline);
  };
  return now < lost.replacement_deadline &&
         (lost.redial_target || connections_.find_connection(is_replacement) != nullptr);
}

Duration StreamReplacer::get_setup_timeout() const {
  // A proxy and the activation take one more round trip each.
  return kUrgentReadyTimeout + ((kSetupRoundTripCount + 2) * connections_.get_round_trip());
}

}  // namespace vuora
