#include "core/session/endpoint/desktop_link.h"

#include <algorithm>

namespace vuora {
namespace {

// A standby's client may lose a heartbeat and several probes within this time.
constexpr Duration kMaxClientSilence = 500ms;
// The client repeats its report with each heartbeat, so the report lapses soon after the connection recovers.
constexpr Duration kFailureReportLifetime = 450ms;
// Beyond this backlog, frames wait in the desktop, where they can expire.
constexpr std::size_t kMaxUnsentSize = 128'000;

struct FramePrefix {
  DesktopToGateway header;
  FrameDescriptor descriptor;
};

}  // namespace

DesktopLink::DesktopLink(LinkParameters parameters) : GatewayLink(std::move(parameters)) {
  if (!get_parameters().is_retry) usable_time_ = get_parameters().dial_time;
}

std::optional<GatewayRecord> DesktopLink::handle_update(const SessionUpdate& update) {
  availability_ = update.availability;
  std::optional<GatewayRecord> last_checkpoint;
  if (attachment_ && !(update.client && has_connection(update.client->checkpoint.identity.connection_id))) {
    last_checkpoint = attachment_->client.checkpoint;
    attachment_.reset();
  }
  if (update.client) {
    if (!attachment_) attachment_ = Attachment{};
    attachment_->client = *update.client;
  }
  return last_checkpoint;
}

void DesktopLink::handle_close(const Close& close, Timestamp /*now*/) {
  has_gateway_stopped_ = close.reason == CloseReason::gateway_stopping;
  set_finished();
}

void DesktopLink::handle_failure_report(const FailureReport& report, Timestamp now) {
  if (attachment_ && std::ranges::count(report.connection_ids, attachment_->get_connection_id()) > 0) {
    attachment_->failure_report_time = now;
  }
}

bool DesktopLink::has_connection(ConnectionId connection_id) const {
  return attachment_ && attachment_->get_connection_id() == connection_id;
}

bool DesktopLink::has_room() const {
  return availability_ == Availability::available || availability_ == Availability::congested;
}

bool DesktopLink::reaches_peer() const {
  return is_responsive() && attachment_ && !attachment_->is_replaced && attachment_->client.silence < kMaxClientSilence;
}

bool DesktopLink::is_reported_failed(Timestamp now) const {
  return attachment_ && attachment_->failure_report_time > now - kFailureReportLifetime;
}

bool DesktopLink::is_ready(Timestamp now) const {
  return reaches_peer() && has_room() && !get_echoes().is_overdue() && !is_reported_failed(now);
}

bool DesktopLink::is_candidate() const {
  const LinkParameters& parameters = get_parameters();
  return !is_closing() && has_room() && parameters.target.gateway_id && (!parameters.is_retry || is_responsive());
}

bool DesktopLink::is_writable() const {
  return get_parameters().io.get_unsent_size(get_parameters().id) < kMaxUnsentSize;
}

void DesktopLink::send_message(const DesktopToGateway& message) {
  if (is_established()) send_record(message);
}

void DesktopLink::send_peer_message(PeerChannel channel, const DesktopToClient& message) {
  send_message(PeerMessage{channel, peer_encoder_.encode_message(message)});
}

void DesktopLink::send_heartbeat(Timestamp now) { send_record(DesktopToGateway{create_heartbeat(now)}); }

void DesktopLink::send_frame(FrameDescriptor descriptor, ByteView payload, Timestamp now) {
  descriptor.capture_time = get_clock().get_earliest_gateway_time(descriptor.capture_time);
  send_record(FramePrefix{FrameHeader{create_heartbeat(now)}, descriptor}, payload);
}

void DesktopLink::detach_client(std::uint64_t instance_id) {
  if (!attachment_ || attachment_->client.instance_id != instance_id || attachment_->is_replaced) return;
  attachment_->is_replaced = true;
  send_message(DetachClient{attachment_->get_connection_id(), CloseReason::replaced});
}

void DesktopLink::announce_state(const DesktopState& state) {
  if (!attachment_ || attachment_->is_replaced || attachment_->announced_state_version == state.version) return;
  attachment_->announced_state_version = state.version;
  send_peer_message(PeerChannel::reliable, state);
}

void DesktopLink::announce_end(const LossMap& losses, const SessionEnd& end) {
  if (!attachment_ || std::exchange(attachment_->is_end_announced, true)) return;
  LossList list;
  for (const LossNotice& notice : losses.list_notices()) {
    list.notices.push_back(notice);
    if (list.notices.size() < LossList::kMaxNoticeCount) continue;
    send_peer_message(PeerChannel::reliable, std::exchange(list, {}));
  }
  if (!list.notices.empty()) send_peer_message(PeerChannel::reliable, list);
  send_peer_message(PeerChannel::reliable, end);
}

DesktopHeartbeat DesktopLink::create_heartbeat(Timestamp now) {
  get_echoes().record_heartbeat(now);
  return {now, attachment_ ? attachment_->client.checkpoint.version : 0, has_standby_};
}

}  // namespace vuora
