#pragma once

#include "lab/simulator/simulated_process.h"
#include "lab/simulator/spin_detector.h"
#include "lab/workload/workload.h"

namespace vuora {

/// Drives one desktop or client with simulated sockets and a virtual timer.
class SimulatedEndpoint final : private EndpointIo {
 public:
  SimulatedEndpoint(const SimulatedProcess& process, Workload& workload, Role role, const SessionPlan& session);

  void handle_packet(const ReceivedPacket& packet);
  void update_timer();
  /// Closes the connections without the endpoint's knowledge, as the kernel does after SIGKILL.
  void reset_links();
  [[nodiscard]] bool is_closed() const { return endpoint_->is_closed(); }

 private:
  struct Link {
    LinkId link_id = 0;
    PacketHeader header;  // Towards the gateway.
    bool is_connected = false;
  };

  void open_link(LinkId link_id, const std::string& address, const Token& token) override;
  void close_link(LinkId link_id) override;
  void send_stream_message(LinkId link_id, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(LinkId link_id) const override;
  void send_datagram(LinkId link_id, ByteView datagram, bool is_tunnelled) override;

  [[nodiscard]] const Link* find_link(LinkId link_id) const;
  void remove_link(LinkId link_id);
  [[nodiscard]] Route get_route(bool is_tunnelled) const;
  void handle_stream_data(Link link, const ReceivedPacket& packet);
  void handle_timer();

  const SimulatedProcess& process_;
  VirtualNetwork& network_;
  Role role_;
  SessionId session_id_;
  std::vector<Link> links_;
  std::string token_;  // Of the newest link.
  VirtualTimer timer_;
  SpinDetector spin_detector_;
  std::unique_ptr<Endpoint> endpoint_;
};

}  // namespace vuora
