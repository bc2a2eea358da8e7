#include "core/session/gateway/client_connection.h"

#include "core/protocol/activation_record.h"
#include "core/scheduler/path_sample.h"

namespace vuora {
namespace {

/// The echo announces the epoch, and the client shows no frame before it, so a lost one is repeated soon.
constexpr Duration kActivationEchoInterval = 20ms;
/// A desktop whose heartbeat is this late is looking for another gateway, so its client must look too.
constexpr Duration kDesktopSilenceTimeout = 450ms;
/// A working desktop acknowledges a datagram sooner: within a checkpoint interval and a round trip.
constexpr Duration kDesktopReplicationTimeout = 200ms;
/// Five probes, with which a client follows a lost heartbeat.
constexpr Duration kClientSilenceMargin = 5 * kProbeHeartbeatInterval;

}  // namespace

ClientConnection::ClientConnection(ShardContext& context, const ConnectionIdentity& identity, std::string account,
                                   std::unique_ptr<LedgerSlot> slot, const ChannelSecrets& secrets, Timestamp now)
    : context_(context),
      account_(std::move(account)),
      slot_(std::move(slot)),
      echoes_(identity.connection_id),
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
  status_arrival_time_ = now;
  is_primary_ = true;
  continuation_ = request.continuation;
  const bool was_active = record_.identity.epoch != 0;
  const bool is_reroute = continuation_ && !is_move(continuation_->kind);
  book_activation(record_, request.epoch, is_reroute ? std::nullopt : std::optional(request.cause));
  publish_record();
  if (was_active) path_.forget_congestion();
  path_.set_uplink_rate(context_.core.get_config().scheduler.uplink_rate);
  path_.activate_path(request.path, now);
  send_echo(now);
}

void ClientConnection::record_move(MoveCause cause) {
  book_move(record_, cause);
  publish_record();
}

void ClientConnection::adopt_account(const std::string& account) {
  if (account.empty() || std::exchange(has_ledger_account_, true)) return;
  slot_->write_account(account);
  publish_record();
}

void ClientConnection::set_desktop_attached(bool is_attached, Timestamp now) {
  desktop_heartbeat_time_ = is_attached ? std::optional(now) : std::nullopt;
  if (!is_attached) client_checkpoint_time_ = now;
}

void ClientConnection::handle_desktop_heartbeat(const DesktopHeartbeat& heartbeat, Timestamp now) {
  replication_window_.acknowledge_checkpoint(heartbeat.checkpoint_version);
  desktop_heartbeat_time_ = now + heartbeat.max_echo_delay.to_duration();
}

bool ClientConnection::is_desktop_heard(Timestamp now) const {
  const bool is_distant = echoes_.get_round_trip().to_duration() > kLongRoundTrip;
  return desktop_heartbeat_time_ > now - get_tolerance() - (is_distant ? kEarlySearchTimeout : kDesktopSilenceTimeout);
}

void ClientConnection::close_record(CloseReason reason) {
  record_.is_closed = true;
  record_.close_reason = {reason};
  publish_record();
  if (replication_window_.is_receipt_pending()) slot_->request_upload();
}

void ClientConnection::handle_status(const ClientStatus& status, Timestamp arrival_time, Timestamp now) {
  replication_window_.acknowledge_count(record_.transport.confirmed.covered.datagram_count);
  echoes_.handle_status(status, arrival_time, now);
  if (has_status_ && status.client_time < status_.client_time) return;
  has_status_ = true;
  status_ = status;
  status_arrival_time_ = arrival_time;
}

bool ClientConnection::is_silent(Timestamp now) const {
  const Duration round_trip = echoes_.get_round_trip().to_duration();
  const Duration interval = echoes_.get_heartbeat_interval(is_primary_);
  return get_silence(now) > interval + round_trip + kClientSilenceMargin + get_tolerance();
}

void ClientConnection::handle_client_record(const ClientRecord& record) {
  if (record.identity.connection_id != record_.identity.connection_id || record.version <= client_record_.version) {
    return;
  }
  client_record_ = record;
  client_record_.identity = record_.identity;
  slot_->write_client_record(client_record_);
}

bool ClientConnection::send_message(const GatewayDatagramMessage& message) {
  const ByteView encoding = context_.encoder.encode_message(message);
  if (path_.queue_message(encoding)) {
    if (std::holds_alternative<CursorUpdate>(message) || std::holds_alternative<EndToEndMessage>(message)) {
      forwarded_size_ += path_.compute_message_traffic(encoding.size()).wire_bytes;
    }
    return true;
  }
  record_discard(DiscardCause::message_rate_limit, path_.compute_message_traffic(encoding.size()));
  return false;
}

void ClientConnection::record_discard(DiscardCause cause, Traffic traffic) {
  record_.transport.discarded[cause] += traffic;
  publish_record();
}

void ClientConnection::commit_burst(std::size_t accepted_count, bool has_send_error, Timestamp return_time) {
  path_.commit_burst(accepted_count, has_send_error, return_time);
  if (written_quic_id_ != 0) {
    const QuicControlCounters total = record_.quic_control.value.value_or(QuicControlCounters{});
    const QuicControlCounters added = context_.io.take_quic_control(written_quic_id_);
    record_.quic_control.value = {total.sent + added.sent, total.delivered + added.delivered};
  }
  publish_record();
  if (accepted_count == 0) return;
  echoes_.record_send(return_time);
  replication_window_.record_send(record_.transport.sent.datagram_count, return_time);
  if (!desktop_heartbeat_time_ || !is_attached()) {
    client_checkpoint_time_ =
        std::min(client_checkpoint_time_, std::max(return_time, last_client_checkpoint_time_ + kCheckpointInterval));
  }
}

AttachedClient ClientConnection::create_checkpoint(Timestamp now) {
  publish_record();
  checkpoint_version_ = record_.version;
  replication_window_.record_checkpoint(record_.version, record_.transport.sent.datagram_count);
  return {.silence = get_silence(now),
          .is_silent = is_silent(now),
          .round_trip = echoes_.get_round_trip(),
          .highest_epoch = status_.highest_epoch,
          .next_frame_index = status_.next_frame_index,
          .path = path_.get_status().estimate,
          .checkpoint = record_};
}

bool ClientConnection::poll_client_checkpoint(Timestamp now) {
  const bool is_desktop_overdue =
      is_echo_held_ || replication_window_.get_unreplicated_age(now) >= kDesktopReplicationTimeout + get_tolerance();
  if (now < client_checkpoint_time_ && !is_desktop_overdue) return false;
  client_checkpoint_time_ = kNever;
  const std::int64_t sent_count = record_.transport.sent.datagram_count;
  if (sent_count <= std::max(record_.transport.confirmed.covered.datagram_count, client_checkpoint_count_))
    return false;
  client_checkpoint_count_ = sent_count;
  last_client_checkpoint_time_ = now;
  replication_window_.await_receipt(echoes_.get_round_trip().to_duration(), now);
  return true;
}

void ClientConnection::handle_timeout(Timestamp now) {
  if (now >= path_.get_next_timeout()) path_.handle_timeout(now);
  if (replication_window_.poll_receipt_timeout(now)) slot_->request_upload();
  if (now >= echoes_.get_echo_time()) send_echo(now);
  if (now >= echoes_.get_probe_time()) send_message(echoes_.create_probe(now));
}

void ClientConnection::list_hot_memory(SessionMemory& memory) const {
  memory.visit.add_prefix(*this, client_record_);
  path_.list_hot_memory(memory);
  slot_->list_hot_memory(memory.send);
}

void ClientConnection::publish_record() {
  ++record_.version;
  slot_->write_gateway_record(record_);
}

void ClientConnection::send_echo(Timestamp now) {
  is_echo_held_ = !replication_window_.is_open(now);
  if (is_echo_held_) return;
  echoes_.cancel_echo();
  if (!is_attached()) return;
  const bool is_announcing = is_primary_ && status_.highest_epoch < record_.identity.epoch;
  if (is_announcing && !is_silent(now)) echoes_.schedule_echo(now + kActivationEchoInterval);
  ClientEcho echo = echoes_.create_echo(now);
  echo.epoch = is_primary_ ? record_.identity.epoch : 0;
  if (is_announcing) echo.continuation = continuation_;
  echo.first_frame_index = first_frame_index_;
  echo.is_desktop_attached = is_desktop_heard(now);
  echo.condition = {context_.core.get_health().is_degraded(now), bottleneck_};
  if (const Route& route = path_.get_status().route; status_.echo_request && !route.is_tunnelled) {
    const std::uint64_t network_id = compute_network_id(route.address);
    echo.network_queue =
        context_.core.get_network_queues().exchange_report(network_id, account_, status_.echo_request->queue, now);
    path_.set_network_queue(echo.network_queue);
  }
  send_message(echo);
}

}  // namespace vuora
