#include "core/session/gateway/message_forwarder.h"

namespace vuora {

bool MessageForwarder::forward_message(SessionPeer& sender, const PeerMessage& message, Timestamp now) {
  if (message.payload.size() > kMaxMessagePayloadSize) return false;
  SessionPeer* const desktop = peers_.get_desktop();
  SessionPeer* const client = peers_.get_client();
  if (desktop == nullptr || client == nullptr) return true;
  const bool uses_datagram = &sender == desktop && message.channel != PeerChannel::reliable;
  const bool is_admitted = sender.stream.admit_message(message.channel, message.payload.size(), now);
  if (!uses_datagram) {
    if (is_admitted) (&sender == desktop ? client : desktop)->stream.send_common_message(message);
    return is_admitted || message.channel != PeerChannel::reliable;
  }
  ClientConnection& connection = *peers_.get_connection();
  // A control message waits for the replication window. Audio would be stale by then.
  if (is_admitted && (message.channel == PeerChannel::control || connection.get_replication_window().is_open(now))) {
    connection.send_message(message);
  } else {
    connection.record_discard(is_admitted ? DiscardCause::deadline_expired : DiscardCause::message_rate_limit,
                              connection.get_path().compute_message_traffic(message.payload.size()));
  }
  return true;
}

}  // namespace vuora
