#pragma once

#include "endpoint/endpoint_loop.h"
#include "lab/direct/arrival_log.h"
#include "lab/link/network.h"
#include "lab/relay/nat_sockets.h"

namespace vuora {

class ModelledConnection;

/// How a process's desktops or clients reach one gateway.
struct DirectRoute {
  std::string advertised_address;
  SocketAddress address;
  bool is_modelled = true;  // False for desktops whose traffic no event of the scenario impairs.
};

struct DirectConfig {
  Role role = Role::client;
  std::uint32_t process_index = 0;
  std::filesystem::path run_directory;
  std::string part_name;
  Timestamp start_time;
  std::vector<DirectRoute> routes;  // By gateway.
  std::size_t process_count = 1;    // Of this role, on this host.
  bool enable_gro = true;
  bool is_loopback = true;  // Whether all gateways are on loopback.
  bool is_tapped = false;   // Whether a tap on each gateway's host writes the `wire` rows of UDP datagrams.
  /// Called once every session has closed, and its last messages have crossed the model.
  std::function<void()> handle_finish;
};

/// The network model inside a desktop or client process, whose sockets lead straight to the gateways. The process's
/// clients share a few UDP sockets. It polls them, which costs no sender a wake-up and delays nothing, because the
/// model counts from the kernel's receive timestamp. See journal/direct-rig.md.
class DirectNetwork final : private PacketRouter {
 public:
  /// `scenario` must outlive the network, and the network the endpoints of `loop`. It keeps the loop running until
  /// EndpointLoop::close_endpoints, so that it counts what the gateways send after their sessions have closed.
  DirectNetwork(const Scenario& scenario, DirectConfig config, EndpointLoop& loop);

  /// Adds an endpoint to the loop, behind the model.
  void add_endpoint(const EndpointLoop::EndpointFactory& create_endpoint);

  // The remaining methods serve the endpoints and their connections.

  [[nodiscard]] const DirectConfig& get_config() const { return config_; }
  [[nodiscard]] Network& get_model() { return *model_; }
  [[nodiscard]] GatewayId find_gateway(const std::string& address) const { return gateways_by_address_.at(address); }
  /// Returns the flow id under which `connection` gets its packets, until remove_connection.
  [[nodiscard]] std::uint64_t add_connection(ModelledConnection& connection);
  void remove_connection(std::uint64_t flow_id) { connections_.erase(flow_id); }
  void send_packet(const PacketHeader& header, ByteView bytes);
  /// After a stall of the process, delivers the overdue packets, which an endpoint's timers must not take for silence.
  void deliver_overdue_packets(Timestamp now);
  void finish_endpoint();
  void record_tunnel_send(const PacketHeader& header, Timestamp now);
  void record_tunnel_read(const PacketHeader& header, std::size_t size, Timestamp now);

 private:
  class Timer;

  void route_packet(const PacketHeader& header, ByteView bytes, Timestamp send_time) override;
  void read_sockets(Timestamp now);
  void deliver_due_packets(Timestamp now);
  void deliver_packet(const PacketHeader& header, MutableByteView bytes, Timestamp due_time);
  [[nodiscard]] Timestamp get_next_timeout() const;
  /// Counts a tunnelled datagram that arrived on a closed connection.
  void record_discard(const std::string& address, ByteView datagram);
  void record_overflow();

  const Scenario& scenario_;
  DirectConfig config_;
  EndpointLoop& loop_;
  std::unique_ptr<Network> model_;
  std::map<std::string, GatewayId> gateways_by_address_;
  EventDispatcher dispatcher_;
  SharedSocketReader reader_;
  std::optional<NatSockets> sockets_;  // Only clients have UDP.
  std::optional<ArrivalLog> arrivals_;
  std::optional<TableWriter<TunnelUseRow>> tunnel_table_;
  Duration poll_interval_;
  Timestamp poll_time_;
  boost::unordered_flat_map<std::uint64_t, ModelledConnection*> connections_;
  std::uint64_t next_flow_id_ = 1;
  std::size_t open_endpoint_count_ = 0;
  Timestamp timeout_;  // As the loop last read it.
  bool is_delivering_ = false;
  std::function<void()> update_timer_;
};

}  // namespace vuora
