#include "lab/simulator/simulated_endpoint.h"

#include <algorithm>

namespace vuora {

SimulatedEndpoint::SimulatedEndpoint(const SimulatedProcess& process, Workload& workload, Role role,
                                     const SessionPlan& session)
    : process_(process),
      network_(process.get_context().network),
      role_(role),
      session_id_(session.session_id),
      timer_(process.get_context().clock, [this] { handle_timer(); }),
      spin_detector_(get_enum_name(role), session.session_id),
      endpoint_(workload.create_endpoint(session, *this, process.get_local_time())) {
  update_timer();
}

void SimulatedEndpoint::handle_packet(const ReceivedPacket& packet) {
  const auto link =
      std::ranges::find(links_, packet.header.flow_id, [](const Link& candidate) { return candidate.header.flow_id; });
  if (link == links_.end()) {
    network_.drop_packet(packet.header, packet.bytes);
    return;
  }
  const LinkId link_id = link->link_id;
  const Timestamp now = process_.get_local_time();
  switch (packet.header.kind) {
    case PacketKind::datagrams:
      packet.visit_datagrams(get_route(false), [&](const DatagramArrival& arrival) {
        if (find_link(link_id) != nullptr) endpoint_->handle_datagram(link_id, arrival, now);
      });
      break;
    case PacketKind::stream_open:
      link->is_connected = true;
      network_.write_stream(link->header, StreamContent::hello, view_as_bytes(token_));
      break;
    case PacketKind::stream_data:
      handle_stream_data(*link, packet);
      break;
    case PacketKind::stream_close: {
      const LinkError error = link->is_connected ? LinkError::connection_closed : LinkError::unreachable;
      endpoint_->handle_link_failed(link_id, error, now);
      break;
    }
  }
  update_timer();
}

void SimulatedEndpoint::update_timer() { timer_.set_expiry(process_.to_virtual_time(endpoint_->get_next_timeout())); }

void SimulatedEndpoint::reset_links() {
  while (!links_.empty()) close_link(links_.back().link_id);
}

void SimulatedEndpoint::open_link(LinkId link_id, const std::string& address, const Token& token) {
  const PacketHeader header{
      .direction = Direction::to_gateway,
      .peer_role = role_,
      .gateway = static_cast<GatewayId>(std::stoul(address)),
      .session_id = session_id_,
      .flow_id = network_.allocate_flow_id(process_.get_context().scenario.sessions[session_id_])};
  links_.push_back({.link_id = link_id, .header = header});
  token_ = format_token(token);
  network_.open_stream(header);
}

void SimulatedEndpoint::close_link(LinkId link_id) {
  if (const Link* link = find_link(link_id)) network_.close_stream(link->header);
  remove_link(link_id);
}

void SimulatedEndpoint::send_stream_message(LinkId link_id, ByteView message, ByteView payload) {
  if (const Link* link = find_link(link_id)) {
    network_.write_stream(link->header, StreamContent::message, message, payload);
  }
}

std::size_t SimulatedEndpoint::get_unsent_size(LinkId link_id) const {
  const Link* link = find_link(link_id);
  return link == nullptr ? 0 : network_.get_unsent_size(link->header);
}

void SimulatedEndpoint::send_datagram(LinkId link_id, ByteView datagram, bool is_tunnelled) {
  const Link* link = find_link(link_id);
  if (link == nullptr) return;
  if (is_tunnelled) {
    network_.write_stream(link->header, StreamContent::datagram, datagram);
  } else {
    network_.send_datagrams(link->header, datagram);
  }
}

const SimulatedEndpoint::Link* SimulatedEndpoint::find_link(LinkId link_id) const {
  const auto link = std::ranges::find(links_, link_id, &Link::link_id);
  return link == links_.end() ? nullptr : &*link;
}

void SimulatedEndpoint::remove_link(LinkId link_id) {
  std::erase_if(links_, [&](const Link& link) { return link.link_id == link_id; });
}

Route SimulatedEndpoint::get_route(bool is_tunnelled) const {
  return {.address = {.ip_version = process_.get_context().scenario.cluster.ip_version}, .is_tunnelled = is_tunnelled};
}

void SimulatedEndpoint::handle_stream_data(Link link, const ReceivedPacket& packet) {
  const Timestamp now = process_.get_local_time();
  const auto [content, body] = parse_stream_packet(packet.bytes);
  if (content == StreamContent::message) {
    endpoint_->handle_stream_message(link.link_id, body, now);
  } else if (content == StreamContent::datagram) {
    endpoint_->handle_datagram(
        link.link_id,
        {.bytes = body, .route = get_route(true), .arrival_time = now, .socket_drop_count = packet.socket_drop_count},
        now);
  } else {
    network_.write_stream(link.header, StreamContent::finished);
    endpoint_->handle_link_opened(link.link_id, network_.derive_secrets(link.header), now);
  }
}

void SimulatedEndpoint::handle_timer() {
  if (process_.is_paused()) return;
  endpoint_->handle_timeout(process_.get_local_time());
  timer_.set_expiry(spin_detector_.check_timeout(process_.to_virtual_time(endpoint_->get_next_timeout()),
                                                 process_.get_context().clock.get_time()));
}

}  // namespace vuora
