#include "core/session/endpoint/fake_fleet.h"

#include <gtest/gtest.h>
#include <algorithm>
#include <stdexcept>

#include "core/base/overloaded.h"
#include "core/protocol/codec.h"
#include "core/protocol/rendezvous.h"

namespace vuora {
namespace {

void close_connections(FakeGateway& gateway, const Close& close) {
  if (gateway.client && gateway.client->checkpoint.identity.epoch != 0) {
    GatewayRecord& record = gateway.client->checkpoint;
    record.is_closed = true;
    gateway.outbox.emplace_back(FinalCheckpoint{record});
    // The client reconnects as a standby.
    record = {
        .identity = {.connection_id = record.identity.connection_id + 100, .gateway_id = record.identity.gateway_id}};
  }
  gateway.outbox.emplace_back(close);
}

void answer_session_end(FakeGateway& gateway, const EndToEndMessage& end_to_end_message) {
  const auto message = Decoder(end_to_end_message.payload).decode_value<DesktopToClient>().value();
  const auto* end = std::get_if<SessionEnd>(&message);
  if (end == nullptr) return;
  gateway.end_index = end->end_index;
  const ClientToDesktop answer = ClientEnd{gateway.client.value().instance_id};
  gateway.outbox.emplace_back(EndToEndMessage{EndToEndChannel::reliable, gateway.encoder.encode_message(answer)});
}

}  // namespace

FakeFleet::FakeFleet(GatewayId gateway_count) : gateways_(gateway_count) {
  for (GatewayId gateway_id = 0; gateway_id < gateway_count; ++gateway_id) {
    gateways_[gateway_id].client = {
        .instance_id = 1, .checkpoint = {.identity = {.connection_id = gateway_id + 1, .gateway_id = gateway_id}}};
  }
}

std::vector<GatewayAddresses> FakeFleet::list_addresses() const {
  std::vector<GatewayAddresses> addresses;
  for (GatewayId gateway_id = 0; gateway_id < gateways_.size(); ++gateway_id) {
    addresses.push_back({gateway_id, std::to_string(gateway_id)});
  }
  return addresses;
}

void FakeFleet::run_session(DesktopSession& session, Duration duration) {
  for (const Timestamp end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
    if (now_ >= session.get_next_timeout()) session.handle_timeout(now_);
    for (GatewayId gateway_id = 0; gateway_id < gateways_.size(); ++gateway_id) run_gateway(gateway_id, session);
  }
}

void FakeFleet::open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                                DialRequest /*request*/) {
  session_id_ = token.claims.session_id;
  FakeGateway& gateway = get_gateway(std::stoi(address));
  ++gateway.dial_count;
  if (gateway.connection_handle != 0) return;  // A parallel dial is never answered.
  gateway.connection_handle = connection_handle;
  gateway.is_handshake_complete = false;
  gateway.heartbeat_time.reset();
  gateway.has_desktop_key_share = false;
  gateway.key_share_instance_id.reset();
}

void FakeFleet::close_connection(ConnectionHandle connection_handle) {
  if (find_gateway_id(connection_handle) == gateways_.size()) return;
  FakeGateway& gateway = get_gateway(find_gateway_id(connection_handle));
  gateway.connection_handle = 0;
  gateway.inbox.clear();
  gateway.outbox.clear();
}

void FakeFleet::send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) {
  ByteVector& record = get_gateway(find_gateway_id(connection_handle))
                           .inbox.emplace_back(now_, ByteVector(message.begin(), message.end()))
                           .second;
  record.insert(record.end(), payload.begin(), payload.end());
}

std::size_t FakeFleet::get_unsent_size(ConnectionHandle connection_handle) const {
  std::size_t size = 0;
  for (const auto& [send_time, record] : gateways_.at(find_gateway_id(connection_handle)).inbox) size += record.size();
  return size;
}

/// The fleet blocks UDP, so its streams carry every message unchanged.
void FakeFleet::send_datagram(ConnectionHandle /*connection_handle*/, ByteView /*datagram*/, bool is_tunnelled) {
  if (is_tunnelled) throw std::logic_error("a desktop must not tunnel a datagram");
}

GatewayId FakeFleet::find_gateway_id(ConnectionHandle connection_handle) const {
  return static_cast<GatewayId>(std::ranges::find(gateways_, connection_handle, &FakeGateway::connection_handle) -
                                gateways_.begin());
}

Referral FakeFleet::refer_session(const ReferralRequest& request) const {
  const std::vector<GatewayAddresses> addresses = list_addresses();
  const bool takes_any_slot = request.need == ReferralNeed::slot || request.need == ReferralNeed::future_slot;
  for (const std::size_t index : rank_gateways(session_id_, addresses)) {
    const Availability availability = gateways_[index].availability;
    const bool has_slot = availability != Availability::full && availability != Availability::draining;
    if (std::ranges::count(request.excluded_ids, index) == 0 &&
        (takes_any_slot ? has_slot : availability == Availability::available)) {
      return {{addresses[index]}};
    }
  }
  return {};
}

void FakeFleet::run_gateway(GatewayId gateway_id, DesktopSession& session) {
  FakeGateway& gateway = get_gateway(gateway_id);
  const ConnectionHandle connection_handle = gateway.connection_handle;
  if (connection_handle == 0 || gateway.is_paused) return;
  if (gateway.connection_error) {
    session.handle_connection_failed(connection_handle, *gateway.connection_error, now_);
    return;
  }
  if (!std::exchange(gateway.is_handshake_complete, true))
    session.handle_connection_opened(connection_handle, {}, now_);
  while (!gateway.inbox.empty() && gateway.inbox.front().first + gateway.read_delay <= now_) {
    handle_record(gateway_id, gateway.inbox.front().second);
    gateway.inbox.pop_front();
  }
  send_key_share(gateway, session);
  for (const GatewayToDesktop& message : std::exchange(gateway.outbox, {})) {
    if (gateway.connection_handle == connection_handle)
      session.handle_stream_message(connection_handle, Encoder().encode_message(message), now_);
  }
}

void FakeFleet::handle_record(GatewayId gateway_id, ByteView record) {
  FakeGateway& gateway = get_gateway(gateway_id);
  Decoder decoder(record);
  const Overloaded handle_message{
      [&](const Hello& /*hello*/) {
        gateway.outbox.emplace_back(Welcome{gateway_id});
        gateway.outbox.emplace_back(Membership{1, list_addresses()});
      },
      [&](const DesktopHeartbeat& heartbeat) {
        gateway.heartbeat_time = heartbeat.desktop_time;
        send_update(gateway);
      },
      [&](const FrameHeader& header) {
        gateway.heartbeat_time = header.heartbeat.desktop_time;
        if (header.cursor) gateway.attached_cursor_indexes.push_back(header.cursor->index);
        gateway.frames.push_back(decoder.decode_value<FrameDescriptor>().value());
        send_update(gateway);
      },
      [&](const Activate& activation) {
        gateway.activations.push_back(activation);
        if (gateway.availability != Availability::full) {
          gateway.client.value().checkpoint.identity.epoch = activation.epoch;
        }
        send_update(gateway);
      },
      [&](const ReservationRequest& request) {
        const bool is_granted =
            gateway.availability == Availability::available || request.move.cause == MoveCause::drain;
        gateway.outbox.emplace_back(ReservationAnswer{is_granted});
      },
      [](const FrameOffer& /*offer*/) {},
      [&](const LedgerHandover& handover) {
        std::ranges::copy(handover.gateway_records, std::back_inserter(gateway.stored_records));
        gateway.outbox.emplace_back(LedgerReceipt{handover.handover_id});
      },
      [&](const DetachClient& detachment) {
        gateway.detachments.push_back(detachment);
        gateway.client.reset();
      },
      [&](const LossNotice& notice) { gateway.notices.push_back(notice); },
      [&](const EndToEndMessage& message) { handle_end_to_end_message(gateway, message); },
      [](const DeferredMessage& /*message*/) {},
      [](const OpenMonitors& /*message*/) {},
      [](const SuspendFlow& /*message*/) {},
      [](const ConfirmReroute& /*message*/) {},
      [](const ObserverRefusal& /*message*/) {},
      [](UnknownMessage /*message*/) { ADD_FAILURE() << "the desktop sent an unknown message"; },
      [&](const TokenRenewal& /*renewal*/) { ++gateway.renewal_count; },
      [&](const Close& close) { close_connections(gateway, close); },
      [&](const ReferralRequest& request) { gateway.outbox.emplace_back(refer_session(request)); },
      [&](const CursorUpdate& update) { gateway.cursor_indexes.push_back(update.index); }};
  std::visit(handle_message, decoder.decode_value<DesktopToGateway>().value());
}

void FakeFleet::handle_end_to_end_message(FakeGateway& gateway, const EndToEndMessage& message) {
  if (message.channel == EndToEndChannel::key_share) {
    desktop_key_share_ = std::get<KeyShare>(Decoder(message.payload).decode_value<DesktopToClient>().value());
    gateway.has_desktop_key_share = true;
  }
  answer_session_end(gateway, message);
}

EndToEndCipher& FakeFleet::get_client_cipher(std::uint64_t instance_id) {
  EndToEndCipher& cipher =
      client_ciphers_.try_emplace(instance_id, session_id_, Role::client, instance_id, broker_secret).first->second;
  if (!cipher.add_counterpart(desktop_key_share_)) throw std::logic_error("the desktop's key share is invalid");
  cipher.select_counterpart(desktop_key_share_.instance_id);
  return cipher;
}

void FakeFleet::send_key_share(FakeGateway& gateway, DesktopSession& session) {
  if (!gateway.has_desktop_key_share || !gateway.client) return;
  const std::uint64_t instance_id = gateway.client->instance_id;
  if (std::exchange(gateway.key_share_instance_id, instance_id) == instance_id) return;
  Encoder encoder;
  const ClientToDesktop share = get_client_cipher(instance_id).get_key_share();
  const GatewayToDesktop message = EndToEndMessage{EndToEndChannel::key_share, encoder.encode_message(share)};
  session.handle_stream_message(gateway.connection_handle, Encoder().encode_message(message), now_);
}

void FakeFleet::send_update(FakeGateway& gateway) const {
  SessionUpdate update{.echoed_desktop_time = gateway.heartbeat_time,
                       .gateway_time = now_ + kClockOffset,
                       .availability = gateway.availability,
                       .answered_epoch = gateway.activations.empty() ? 0 : gateway.activations.back().epoch,
                       .client = gateway.client,
                       .flow_control = {.batch_delays = gateway.batch_delays}};
  if (update.client) update.client->instance_age += now_.time_since_epoch();
  gateway.outbox.emplace_back(update);
}

}  // namespace vuora
