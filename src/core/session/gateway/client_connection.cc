#include "core/session/gateway/client_connection.h"

namespace vuora {
namespace {

/// The echo announces the epoch, and no frame leaves until the client confirms it, so a lost one is repeated soon.
constexpr Duration kActivationEchoInterval = 20ms;
/// A desktop that is silent for this long is looking for another gateway, so its client must look too.
constexpr Duration kDesktopSilenceTimeout = 550ms;
/// A working desktop acknowledges a datagram sooner: within a checkpoint interval and a standby's heartbeat interval.
constexpr Duration kDesktopReplicationTimeout = 300ms;

}  // namespace

ClientConnection::ClientConnection(ShardContext& context, const ConnectionIdentity& identity,
                                   std::unique_ptr<LedgerSlot> slot, const ChannelSecrets& secrets, Timestamp now)
    : context_(context),
      slot_(std::move(slot)),
      last_echo_time_(now),
      status_arrival_time_(now),
      record_{.identity = identity},
      path_(context.core.get_config().transport, identity.session_id, secrets, record_.transport, context.pool, *this,
            context.random(), now) {
  publish_record();
}

void ClientConnection::activate_connection(const Activate& request, PathSender::Observer& frame_observer,
                                           Timestamp now) {
  frame_observer_ = &frame_observer;
  first_frame_index_ = request.first_frame_index;
  record_.identity.epoch = request.epoch;
  record_.activation_cause = request.cause;
  publish_record();
  path_.activate_path(request.path, now);
  send_echo(now);
}

void ClientConnection::set_desktop_attached(bool is_attached, Timestamp now) {
  desktop_contact_time_ = is_attached ? std::optional(now) : std::nullopt;
  if (!is_attached) client_checkpoint_time_ = now;
}

void ClientConnection::close_record() {
  record_.is_closed = true;
  publish_record();
}

void ClientConnection::handle_status(const ClientStatus& status, Timestamp arrival_time, Timestamp now) {
  replication_window_.acknowledge_count(record_.transport.confirmed.covered.datagram_count);
  if (has_status_ && status.client_time < status_.client_time) return;
  has_status_ = true;
  status_ = status;
  status_arrival_time_ = arrival_time;
  const Duration interval =
      record_.identity.epoch == 0 || status.is_echo_overdue ? kActivationEchoInterval : kEchoInterval;
  echo_time_ = std::min(echo_time_, std::max(now, last_echo_time_ + interval));
}

void ClientConnection::handle_client_record(const ClientRecord& record) {
  if (record.identity.connection_id != record_.identity.connection_id || record.version <= client_record_.version) {
    return;
  }
  client_record_ = record;
  client_record_.identity = record_.identity;
  slot_->write_client_record(client_record_);
}

void ClientConnection::send_message(const GatewayDatagramMessage& message) {
  const ByteView encoding = context_.encoder.encode_message(message);
  if (!path_.queue_message(encoding)) {
    record_discard(DiscardCause::message_rate_limit, path_.compute_message_traffic(encoding.size()));
  }
}

void ClientConnection::record_discard(DiscardCause cause, Traffic traffic) {
  record_.transport.discarded[cause] += traffic;
  publish_record();
}

void ClientConnection::commit_burst(std::size_t accepted_count, Timestamp return_time) {
  path_.commit_burst(accepted_count, return_time);
  publish_record();
  if (accepted_count == 0) return;
  replication_window_.record_send(record_.transport.sent.datagram_count, return_time);
  if (!desktop_contact_time_ || !is_attached()) {
    client_checkpoint_time_ =
        std::min(client_checkpoint_time_, std::max(return_time, last_client_checkpoint_time_ + kCheckpointInterval));
  }
}

AttachedClient ClientConnection::create_checkpoint(Timestamp now) {
  publish_record();
  replication_window_.record_checkpoint(record_.version, record_.transport.sent.datagram_count);
  return {.silence = get_silence(now),
          .highest_epoch = status_.highest_epoch,
          .next_frame_index = status_.next_frame_index,
          .path = path_.get_status().estimate,
          .checkpoint = record_};
}

bool ClientConnection::poll_client_checkpoint(Timestamp now) {
  const bool is_desktop_overdue =
      is_echo_held_ || replication_window_.get_unreplicated_age(now) >= kDesktopReplicationTimeout;
  if (now < client_checkpoint_time_ && !is_desktop_overdue) return false;
  client_checkpoint_time_ = kNever;
  const std::int64_t sent_count = record_.transport.sent.datagram_count;
  if (sent_count <= std::max(record_.transport.confirmed.covered.datagram_count, client_checkpoint_count_))
    return false;
  client_checkpoint_count_ = sent_count;
  last_client_checkpoint_time_ = now;
  return true;
}

void ClientConnection::handle_timeout(Timestamp now) {
  if (now >= path_.get_next_timeout()) path_.handle_timeout(now);
  if (now >= echo_time_) send_echo(now);
}

void ClientConnection::list_hot_memory(PrefetchList& list, PrefetchList& feedback_list) const {
  list.add_range(this, sizeof(*this) - sizeof(client_record_));
  path_.list_hot_memory(list, feedback_list);
  slot_->list_hot_memory(list);
}

void ClientConnection::publish_record() {
  ++record_.version;
  slot_->write_gateway_record(record_);
}

void ClientConnection::send_echo(Timestamp now) {
  is_echo_held_ = !replication_window_.is_open(now);
  if (is_echo_held_) {
    echo_time_ = now;
    return;
  }
  const bool is_activating = status_.highest_epoch < record_.identity.epoch && get_silence(now) < 1s;
  echo_time_ = is_activating ? now + kActivationEchoInterval : kNever;
  if (!is_attached()) return;
  last_echo_time_ = now;
  send_message(ClientEcho{.echoed_client_time = status_.client_time,
                          .receive_time = status_arrival_time_,
                          .hold_time = now - status_arrival_time_,
                          .epoch = record_.identity.epoch,
                          .first_frame_index = first_frame_index_,
                          .is_desktop_attached = desktop_contact_time_ > now - kDesktopSilenceTimeout});
}

}  // namespace vuora
