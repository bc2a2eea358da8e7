#pragma once

#include <functional>
#include <memory>

#include "core/protocol/ledger_records.h"
#include "platform/quic/quic_certificates.h"
#include "platform/quic/quic_packet.h"

namespace vuora {

/// A UDP payload that QUIC sends for itself.
struct QuicControlPacket {
  ByteVector bytes;
  std::uint64_t packet_id = 0;
};

/// What a client's Retry token has proved.
struct ValidatedInitial {
  QuicPacket packet;
  ByteView original_connection_id;
  QuicControlCounters retries;
};

/// The server's side of a QUIC connection with one WebTransport session, which carries only datagrams. It has no
/// congestion control, pacing or path validation, so the caller decides when and where packets go. Sans-I/O, and for
/// one thread at a time.
class WebTransportConnection {
 public:
  using DatagramHandler = std::function<void(MutableByteView)>;

  /// The caller then passes `initial.packet` to read_packet.
  WebTransportConnection(const ValidatedInitial& initial, QuicCredentials credentials, Timestamp now);
  ~WebTransportConnection();

  [[nodiscard]] QuicKey get_key() const;
  [[nodiscard]] const SocketAddress& get_local_address() const;
  /// Returns whether the peer has closed the connection or broken the protocol. Nothing is read or written then.
  [[nodiscard]] bool is_closed() const;

  /// `handle_datagram` must not call the connection's non-const methods.
  void read_packet(ByteView packet, Timestamp now, const DatagramHandler& handle_datagram);

  /// Fills `output`, which has kQuicOverhead bytes more than `datagram`, with one packet that also has the pending
  /// acknowledgments. What does not fit is appended to `control_packets`. Returns false if `datagram` cannot leave now.
  [[nodiscard]] bool write_datagram(ByteView datagram, MutableByteView output, Timestamp now,
                                    std::vector<QuicControlPacket>& control_packets);
  /// Appends all that QUIC has to send. A connection that writes a datagram soon after each packet needs no such call.
  void write_control_packets(Timestamp now, std::vector<QuicControlPacket>& control_packets);
  /// Returns when write_control_packets has a retransmission.
  [[nodiscard]] Timestamp get_next_timeout() const;

  /// Call for each control packet that the kernel has accepted.
  void record_sent_packet(const QuicControlPacket& packet, IpVersion ip_version);
  [[nodiscard]] QuicControlCounters take_control_counters();

 private:
  class State;
  std::unique_ptr<State> state_;
};

/// A connection that has finished its handshake, and whose first datagram names a session.
struct OpenedConnection {
  std::unique_ptr<WebTransportConnection> connection;
  SocketAddress peer_address;
  ByteVector first_datagram;
};

}  // namespace vuora
