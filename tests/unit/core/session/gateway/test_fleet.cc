#include "core/session/gateway/test_fleet.h"

namespace vuora {

void FleetEnd::kill_process() {
  is_killed_ = true;
  while (!dials_.empty()) close_connection(dials_.begin()->first);
}

void FleetEnd::stall_streams(GatewayId gateway_id, Duration duration) {
  for (TestFleet::Link& link : fleet_.hosts_.at(gateway_id).links) {
    if (&link.end != this) continue;
    link.stall_start_time = fleet_.get_time();
    link.stall_end_time = fleet_.get_time() + duration;
  }
}

void FleetEnd::reset_streams(GatewayId gateway_id) {
  stall_streams(gateway_id, 1h);
  for (const auto& [connection_handle, dial] : std::map(dials_)) {
    if (dial.gateway_id != gateway_id) continue;
    endpoint_->handle_connection_failed(connection_handle, ConnectionError::connection_closed, fleet_.get_time());
  }
}

void FleetEnd::open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                               DialRequest /*request*/) {
  ++dial_count;
  dials_[connection_handle] = {static_cast<GatewayId>(std::stoi(address)), token};
}

void FleetEnd::close_connection(ConnectionHandle connection_handle) {
  if (dials_.at(connection_handle).endpoint != nullptr)
    get_sockets(connection_handle).close_connection(connection_handle);
  dials_.erase(connection_handle);
}

void FleetEnd::send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) {
  get_sockets(connection_handle).send_stream_message(connection_handle, message, payload);
}

std::size_t FleetEnd::get_unsent_size(ConnectionHandle connection_handle) const {
  const Dial& dial = dials_.at(connection_handle);
  std::size_t size = 0;
  for (const auto& [time, packet] : fleet_.hosts_[dial.gateway_id].links[dial.endpoint->stream_id].packets) {
    if (packet.is_to_gateway && time < fleet_.get_time()) size += packet.bytes.size();
  }
  return size;
}

Duration FleetEnd::get_stream_silence(ConnectionHandle connection_handle) const {
  const Dial& dial = dials_.at(connection_handle);
  const TestFleet::Link& link = fleet_.hosts_[dial.gateway_id].links[dial.endpoint->stream_id];
  return fleet_.get_time() < link.stall_end_time ? fleet_.get_time() - link.stall_start_time : Duration{};
}

void FleetEnd::send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) {
  if (datagram.size() > max_sent_datagram_size) return;
  get_sockets(connection_handle).send_datagram(connection_handle, datagram, is_tunnelled);
}

FrameIndex FleetDesktop::submit_frame(std::size_t size, Timestamp now) {
  const ByteVector payload(size);
  const bool is_keyframe = size > 0 && std::exchange(answered_grant_count, grants.size()) < grants.size();
  const FrameIndex index = session->submit_frame({payload, now, is_keyframe}, now);
  submitted_sizes[index] = size;
  return index;
}

void FleetDesktop::handle_frames_lost(const LossNotice& notice, Timestamp now) {
  for (FrameIndex index = notice.first_index; index < notice.get_end_index(); ++index) {
    loss_reasons.emplace(index, notice.reason);
  }
  if (answers_losses && !session->is_closing()) submit_frame(1'000, now);
}

TestFleet::TestFleet(GatewayId gateway_count, std::size_t max_sessions) {
  for (GatewayId gateway_id = 0; gateway_id < gateway_count; ++gateway_id) {
    Host& host = hosts_.emplace_back(GatewayCoreConfig{
        .gateway_id = gateway_id,
        .max_sessions = max_sessions,
        .scheduler = {.uplink_rate = WireRate::from_mbps(100)},
        .read_wall_time = [this] { return WallTime{48h + get_time().time_since_epoch() + gateway_clock_error}; }});
    host.gateway.route_packet = [this, &host](TestPacket packet) {
      Link& link = host.links.at(packet.stream_id);
      if (packet.is_datagram && !link.endpoint.is_tunnelled && is_blocked(host, link.end)) return;
      link.packets.emplace_back(get_time() + link.delay, std::move(packet));
    };
  }
}

EndpointConfig TestFleet::create_config(Role role, const FleetEnd& end) const {
  EndpointConfig config{.token = FakePolicy::create_token(1, role),
                        .seed = desktops.size() + clients.size(),
                        .start_wall_time = WallTime{24h + get_time().time_since_epoch() + wall_clock_error},
                        .broker_secret = broker_secret,
                        .read_suspended_duration = [&end] { return end.suspended_duration; }};
  config.seed_addresses = seed_addresses;
  for (GatewayId gateway_id = 0; gateway_id < hosts_.size(); ++gateway_id) {
    config.gateways.push_back({gateway_id, std::to_string(gateway_id), std::to_string(gateway_id)});
  }
  return config;
}

FleetDesktop& TestFleet::start_desktop(std::shared_ptr<std::uint8_t> region) {
  FleetDesktop& desktop = desktops.emplace_back(*this);
  EndpointConfig config = create_config(Role::desktop, desktop);
  if (region && desktops.size() > 1 && !desktops[desktops.size() - 2].is_killed()) {
    config.take_predecessor_region = [held_region = desktops[desktops.size() - 2].region] { return held_region; };
  }
  desktop.region = region;
  config.record_region = std::move(region);
  const auto record_change = [&desktop](const ObserverState& state, Timestamp /*now*/) {
    const char* presence = state.is_present ? " present" : " absent";
    desktop.observer_changes.push_back(std::to_string(state.id) + (state.has_input ? " has_input" : presence));
  };
  const auto record_audio = [&desktop](SessionId observer_id, const AudioFrame& /*frame*/, Timestamp /*now*/) {
    desktop.observer_audio_senders.push_back(observer_id);
  };
  desktop.session = admits_observers ? create_observed_desktop(config, {}, {record_change, record_audio}, desktop,
                                                               desktop, get_time())
                                     : create_desktop_session(config, {}, desktop, desktop, get_time());
  desktop.endpoint_ = desktop.session.get();
  return desktop;
}

FleetClient& TestFleet::start_client(const std::optional<Token>& token) {
  FleetClient& client = clients.emplace_back(*this);
  EndpointConfig config = create_config(Role::client, client);
  if (token) config.token = *token;
  client.session = create_client_session(config, client, pool_, client, get_time());
  client.endpoint_ = client.session.get();
  return client;
}

void TestFleet::run_for(Duration duration) {
  for (const Timestamp end_time = get_time() + duration; get_time() < end_time;) {
    if (get_time().time_since_epoch() % 500ms == 0ms) spread_loads();
    for (Host& host : hosts_) run_host(host);
    for (FleetClient& client : clients) run_end(client);
    for (FleetDesktop& desktop : desktops) {
      run_end(desktop);
      const bool is_running = !desktop.is_killed() && !desktop.is_paused && !desktop.session->is_closing();
      const bool is_tick = get_time().time_since_epoch() % 16ms == 0ms;
      if (!is_running || !is_tick || desktop.grants.empty() || desktop.frame_sizes.empty()) continue;
      desktop.submit_frame(desktop.frame_sizes[desktop.submitted_sizes.size() % desktop.frame_sizes.size()],
                           get_time());
    }
  }
}

void TestFleet::spread_loads() {
  std::vector<FleetEntry> entries;
  for (GatewayId gateway_id = 0; gateway_id < hosts_.size(); ++gateway_id) {
    entries.push_back({.addresses = {gateway_id, std::to_string(gateway_id), std::to_string(gateway_id)},
                       .load = get_gateway(gateway_id).get_core().get_coarse_load(get_time())});
  }
  for (Host& host : hosts_) host.gateway.get_core().set_membership(entries);
}

void TestFleet::reset_streams(GatewayId gateway_id) {
  Host& host = hosts_.at(gateway_id);
  for (Link& link : host.links) {
    link.packets.clear();
    host.gateway.reset_stream(link.endpoint.stream_id);
  }
}

std::map<ConnectionId, ClientRecord> TestFleet::merge_client_records() const {
  FakeLedger merged;
  for (const Host& host : hosts_) {
    for (const auto& [connection_id, record] : host.gateway.get_ledger().client_records) merged.store_record(record);
  }
  return merged.client_records;
}

bool TestFleet::is_blocked(const Host& host, const FleetEnd& end) {
  return host.is_cut || end.is_link_down || end.is_paused;
}

void TestFleet::run_end(FleetEnd& end) {
  if (end.is_killed() || end.is_paused) return;
  if (get_time() >= end.endpoint_->get_next_timeout()) end.endpoint_->handle_timeout(get_time());
  if (!end.refusing_gateway_ids.empty()) {
    for (const auto& [connection_handle, dial] : std::map(end.dials_)) {
      if (dial.endpoint != nullptr || !end.refusing_gateway_ids.contains(dial.gateway_id)) continue;
      end.endpoint_->handle_connection_failed(connection_handle, ConnectionError::connection_closed, get_time());
    }
  }
  for (auto& [connection_handle, dial] : end.dials_) {
    if (end.refusing_gateway_ids.contains(dial.gateway_id)) continue;
    Host& host = hosts_[dial.gateway_id];
    if (dial.endpoint != nullptr || is_blocked(host, end) || dial.gateway_id == end.unreachable_gateway_id) continue;
    Link& link = host.links.emplace_back(host.gateway, end);
    link.delay = dial.token.claims.role == Role::desktop ? desktop_delay : client_delay;
    link.endpoint.endpoint = end.endpoint_;
    link.endpoint.is_tunnelled = end.is_tunnelled;
    dial.endpoint = &link.endpoint;
    end.get_sockets(connection_handle).open_connection(connection_handle, "", dial.token, {});
  }
}

void TestFleet::run_host(Host& host) const {
  for (Link& link : host.links) {
    if (is_blocked(host, link.end)) continue;
    const bool is_stalled = link.end.are_streams_stalled || get_time() < link.stall_end_time;
    for (auto entry = link.packets.begin(); entry != link.packets.end() && entry->first <= get_time();) {
      if (is_stalled && (!entry->second.is_datagram || link.endpoint.is_tunnelled)) {
        ++entry;
      } else {
        host.gateway.queue_packet(std::move(entry->second));
        entry = link.packets.erase(entry);
      }
    }
  }
  host.gateway.run_step(1ms);
}

}  // namespace vuora
