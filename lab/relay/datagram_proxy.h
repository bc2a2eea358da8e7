#pragma once

#include "lab/relay/ingest_proxy.h"

namespace vuora {

/// One relay thread's UDP sockets. Clients send to one socket for each gateway. Toward the gateways it is a NAT.
class DatagramProxy {
 public:
  /// Every argument must outlive the proxy. The threads' proxies are constructed in shard order.
  DatagramProxy(const Scenario& scenario, const RelayConfig& config, EventDispatcher& dispatcher, PacketRouter& router);

  /// Sends a burst to its destination, and returns the bytes for a client that the kernel refused.
  ByteView deliver_datagrams(const PacketHeader& header, ByteView bytes);
  /// Returns whether a socket was left with unread datagrams since the last call.
  bool take_backlog_flag() { return reader_.take_backlog_flag(); }
  /// Returns how many arrivals the sockets have dropped because their buffers were full.
  [[nodiscard]] std::uint32_t get_overflow_count(Direction direction) const;

 private:
  void read_client_socket(GatewayId gateway);

  const Scenario& scenario_;
  const RelayConfig& config_;
  PacketRouter& router_;
  SharedSocketReader reader_;
  NatSockets nat_;
  IngestProxy ingest_;
  UdpSender sender_;
  std::vector<FileDescriptor> client_sockets_;  // By gateway.
};

}  // namespace vuora
