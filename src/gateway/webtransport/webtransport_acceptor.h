#pragma once

#include <thread>

#include "gateway/webtransport/quic_router.h"
#include "platform/io/epoll.h"
#include "platform/io/udp_socket.h"
#include "platform/quic/webtransport_listener.h"

namespace vuora {

/// Runs a WebTransportListener on a thread of its own, with half a core, and hands each connection to a worker.
/// Beyond that budget its inbox fills, and the workers reject the excess like any other flood. Thread-safe.
class WebTransportAcceptor final : private WebTransportListener::Observer {
 public:
  /// Sends through a duplicate of `udp_socket`, which is on the client port.
  WebTransportAcceptor(QuicRouter& router, int udp_socket);
  ~WebTransportAcceptor() override;

  /// Returns what a page needs to verify this gateway. See QuicCertificates::list_hashes.
  [[nodiscard]] std::string list_certificate_hashes();
  [[nodiscard]] HandshakeCounters get_counters() const;

 private:
  bool send_packet(const QuicPacket& packet) override;
  QuicCredentials get_credentials() override;
  void add_key(QuicKey key, const SocketAddress& peer_address) override {
    router_.set_owner(key, QuicRouter::kAcceptor, peer_address);
  }
  void remove_key(QuicKey key) override { router_.remove_key(key); }
  void handle_connection(OpenedConnection opened, std::vector<ByteVector> unread_packets) override;

  void run_thread(const std::stop_token& stop_token);
  void read_packets();

  QuicRouter& router_;
  FileDescriptor socket_;
  UdpSender sender_;
  QuicCertificates certificates_;
  WebTransportListener listener_{*this};
  QuicBatch batch_;
  EventCounter stop_event_;
  Epoll epoll_;
  mutable std::mutex counter_mutex_;
  HandshakeCounters counters_;
  std::jthread thread_;
};

}  // namespace vuora
