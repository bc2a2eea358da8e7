#include "lab/direct/direct_network.h"

#include "core/base/overhead.h"
#include "endpoint/endpoint_driver.h"
#include "lab/direct/modelled_endpoint.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 4ms;
/// The loop fires its timers in order, so only a stall makes packets this much overdue at an endpoint's timer.
constexpr Duration kOverdueThreshold = 5ms;

/// The gateways have stopped by then, so this is only for reading what is left in the sockets.
constexpr Duration kFinalReadDuration = 200ms;

/// A datagram must be read before it is due, so the shortest one-way delay bounds the interval.
Duration choose_poll_interval(const Scenario& scenario) {
  Duration delay = Duration::max();
  for (const Group& group : scenario.groups) delay = std::min(delay, group.link.delay);
  for (const Event& event : scenario.events) {
    if (event.action == Action::set_link) delay = std::min(delay, event.link.delay);
  }
  return std::clamp(delay / 2, kMinPollInterval, kMaxPollInterval);
}

}  // namespace

/// Gives the network a timer in the loop. It opens no connection.
class DirectNetwork::Timer final : public Endpoint {
 public:
  explicit Timer(DirectNetwork& network) : network_(network) {}

  void handle_connection_opened(ConnectionHandle /*handle*/, const ChannelSecrets& /*secrets*/,
                                Timestamp /*now*/) override {}
  void handle_connection_failed(ConnectionHandle /*handle*/, ConnectionError /*error*/, Timestamp /*now*/) override {}
  void handle_stream_message(ConnectionHandle /*handle*/, ByteView /*message*/, Timestamp /*now*/) override {}
  void handle_datagram(ConnectionHandle /*handle*/, const DatagramArrival& /*arrival*/, Timestamp /*now*/) override {}

  [[nodiscard]] Timestamp get_next_timeout() const override {
    return network_.timeout_ = std::min(network_.get_next_timeout(), stop_time_);
  }
  void handle_timeout(Timestamp now) override {
    if (now < stop_time_) {
      network_.deliver_due_packets(now);
      return;
    }
    network_.read_sockets(now);
    network_.record_overflow();
    network_.loop_.stop_loop();
    is_closed_ = true;
  }

  void close_session(Timestamp now) override { stop_time_ = std::min(stop_time_, now + kFinalReadDuration); }
  [[nodiscard]] bool is_closed() const override { return is_closed_; }

 private:
  DirectNetwork& network_;
  Timestamp stop_time_ = kNever;
  bool is_closed_ = false;
};

DirectNetwork::DirectNetwork(const Scenario& scenario, DirectConfig config, EndpointLoop& loop)
    : scenario_(scenario),
      config_(std::move(config)),
      loop_(loop),
      model_(create_network(scenario, {.run_directory = config_.run_directory,
                                       .part_name = config_.part_name,
                                       .start_time = config_.start_time,
                                       .uplinks = create_uplink_queues(scenario, config_.start_time),
                                       .records_udp_arrivals = !config_.is_tapped})),
      reader_(config_.enable_gro),
      poll_interval_(choose_poll_interval(scenario)),
      poll_time_(get_monotonic_time()) {
  NatOptions options{
      .thread_count = config_.process_count, .enable_gro = config_.enable_gro, .is_loopback = config_.is_loopback};
  for (GatewayId gateway = 0; gateway < config_.routes.size(); ++gateway) {
    gateways_by_address_[config_.routes[gateway].advertised_address] = gateway;
    gateways_by_address_[format_address(config_.routes[gateway].address)] = gateway;
    options.gateway_addresses.push_back(config_.routes[gateway].address);
  }
  if (config_.role == Role::client) {
    sockets_.emplace(scenario, std::move(options), dispatcher_, reader_, static_cast<PacketRouter&>(*this));
    loop.set_discard_handler(std::bind_front(&DirectNetwork::record_discard, this));
    tunnel_table_.emplace(config_.run_directory, config_.part_name);
    if (config_.is_tapped) arrivals_.emplace(config_.run_directory, config_.part_name, config_.start_time);
  }

  loop.add_endpoint([this](EndpointIo& io, Timestamp /*now*/) {
    update_timer_ = [&driver = dynamic_cast<EndpointDriver&>(io)] { driver.update_timer(); };
    return std::make_unique<Timer>(*this);
  });
}

void DirectNetwork::add_endpoint(const EndpointLoop::EndpointFactory& create_endpoint) {
  ++open_endpoint_count_;
  loop_.add_endpoint(
      [&](EndpointIo& io, Timestamp now) {
        return std::make_unique<ModelledEndpoint>(*this, dynamic_cast<EndpointDriver&>(io), create_endpoint, now);
      },
      {.opens_datagram_socket = false});
}

std::uint64_t DirectNetwork::add_connection(ModelledConnection& connection) {
  connections_[next_flow_id_] = &connection;
  return next_flow_id_++;
}

void DirectNetwork::send_packet(const PacketHeader& header, ByteView bytes) {
  const Timestamp now = get_monotonic_time();
  // A link keeps its order, so a record must not enter it before the datagrams that arrived earlier.
  if (header.direction == Direction::from_gateway) read_sockets(now);
  model_->send_packet(header, bytes, now);
  if (!is_delivering_ && model_->get_next_due_time() < timeout_) update_timer_();
}

void DirectNetwork::deliver_overdue_packets(Timestamp now) {
  if (timeout_ > now - kOverdueThreshold) return;
  // The timer stays due, so that the loop reports the lateness.
  deliver_due_packets(now);
}

void DirectNetwork::finish_endpoint() {
  if (--open_endpoint_count_ == 0) config_.handle_finish();
}

void DirectNetwork::record_tunnel_send(const PacketHeader& header, Timestamp now) {
  if (!tunnel_table_) return;
  tunnel_table_->append_row({static_cast<std::uint32_t>(header.session_id), header.gateway, now - config_.start_time});
}

void DirectNetwork::record_tunnel_read(const PacketHeader& header, std::size_t size, Timestamp now) {
  model_->record_tunnelled_datagram(header, size, now);
  if (!tunnel_table_) return;
  tunnel_table_->append_row({static_cast<std::uint32_t>(header.session_id), header.gateway, now - config_.start_time,
                             static_cast<std::uint32_t>(compute_wire_size(size, IpVersion::v4).count)});
}

void DirectNetwork::route_packet(const PacketHeader& header, ByteView bytes, Timestamp send_time) {
  if (arrivals_) arrivals_->record_burst(header, bytes, send_time);
  model_->send_packet(header, bytes, send_time);
}

void DirectNetwork::read_sockets(Timestamp now) {
  if (!sockets_) return;
  poll_time_ = now;
  do {
    dispatcher_.dispatch_events();
  } while (reader_.take_backlog_flag() || dispatcher_.has_more_events());
}

void DirectNetwork::deliver_due_packets(Timestamp now) {
  if (now >= poll_time_ + poll_interval_) read_sockets(now);
  is_delivering_ = true;
  Timestamp due_time;
  const Network::PacketHandler deliver = [&](const PacketHeader& header, MutableByteView bytes) {
    deliver_packet(header, bytes, due_time);
  };
  while ((due_time = model_->get_next_due_time()) <= now) model_->deliver_packets(due_time, deliver);
  is_delivering_ = false;
}

void DirectNetwork::deliver_packet(const PacketHeader& header, MutableByteView bytes, Timestamp due_time) {
  const bool is_udp = header.kind == PacketKind::datagrams;
  if (is_udp && header.direction == Direction::to_gateway && header.peer_role == Role::client) {
    sockets_.value().send_datagrams(header, bytes);
  } else if (const auto entry = connections_.find(header.flow_id); entry != connections_.end()) {
    entry->second->deliver_packet(header, bytes, due_time);
  } else if (is_udp) {
    model_->record_drop(header, bytes.size(), RelayDropCause::client_absent, due_time);
  }
}

Timestamp DirectNetwork::get_next_timeout() const {
  return std::min(model_->get_next_due_time(), sockets_ ? poll_time_ + poll_interval_ : kNever);
}

void DirectNetwork::record_discard(const std::string& address, ByteView datagram) {
  const std::optional<SessionId> session_id = find_datagram_session(scenario_, datagram);
  if (!session_id) return;
  const PacketHeader header{.gateway = find_gateway(address), .session_id = *session_id};
  const Timestamp now = get_monotonic_time();
  record_tunnel_read(header, datagram.size(), now);
  model_->record_drop(header, datagram.size(), RelayDropCause::client_absent, now);
}

void DirectNetwork::record_overflow() {
  const std::uint32_t overflow_count = sockets_ ? sockets_->get_overflow_count() : 0;
  if (overflow_count == 0) return;
  TableWriter<RigDelayRow>(config_.run_directory, config_.part_name + "-sockets")
      .append_row({.role = ProcessRole::client,
                   .index = config_.process_index,
                   .time = scenario_.duration,
                   .overflow_count = overflow_count});
}

}  // namespace vuora
