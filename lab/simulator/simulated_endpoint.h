#pragma once

#include "lab/simulator/simulated_process.h"
#include "lab/simulator/spin_detector.h"
#include "lab/workload/workload.h"

namespace vuora {

/// Drives one desktop or client with simulated sockets and a virtual timer.
class SimulatedEndpoint final : private EndpointIo {
 public:
  SimulatedEndpoint(SimulatedProcess& process, Workload& workload, Role role, const SessionPlan& session);

  void handle_packet(const ReceivedPacket& packet);
  void update_timer();
  /// Closes the connections without the endpoint's knowledge, as the kernel does after SIGKILL.
  void reset_connections();
  [[nodiscard]] bool is_closed() const { return endpoint_->is_closed(); }

 private:
  struct Connection {
    ConnectionHandle connection_handle = 0;
    PacketHeader header;   // Towards the gateway.
    SimulatedHello hello;  // Empty once it is sent.
    bool is_connected = false;
    bool has_opened = false;
    Timestamp key_time = kNever;  // When the process has computed the key exchange, on the virtual clock.
  };

  void open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                       DialRequest request) override;
  [[nodiscard]] std::optional<ConnectionError> get_dial_error(ConnectionHandle connection_handle) const override;
  void close_connection(ConnectionHandle connection_handle) override;
  void send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle connection_handle) const override;
  [[nodiscard]] std::optional<std::uint32_t> read_final_drop_count(ConnectionHandle connection_handle) const override;
  void send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) override;

  [[nodiscard]] const Connection* find_connection(ConnectionHandle connection_handle) const;
  void remove_connection(ConnectionHandle connection_handle);
  [[nodiscard]] Route get_route(bool is_tunnelled) const;
  void handle_stream_data(Connection& connection, const ReceivedPacket& packet);
  void finish_due_handshakes();
  [[nodiscard]] Timestamp get_next_timeout() const;
  void handle_timer();

  SimulatedProcess& process_;
  VirtualNetwork& network_;
  Role role_;

  std::vector<Connection> connections_;
  VirtualTimer timer_;
  SpinDetector spin_detector_;
  std::unique_ptr<Endpoint> endpoint_;
};

}  // namespace vuora
