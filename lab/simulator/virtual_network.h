#pragma once

#include "core/base/socket_address.h"
#include "core/protocol/admission.h"
#include "core/protocol/aead.h"
#include "lab/simulator/packet_exchange.h"
#include "lab/simulator/virtual_clock.h"

namespace vuora {

/// The last byte of each packet of a simulated stream. The handshake has the flights of TLS 1.3, and its `hello`
/// is answered by `finished` or by a DialRefusal. Streams are not encrypted; datagrams are.
VUORA_ENUM(StreamContent, hello, finished, message, datagram, refusal);

struct SimulatedHello {
  std::string token;
  DialRequest request;
};

/// The CPU time of a key exchange on each side. A real listener's thread completes about 3,000 a second.
inline constexpr Duration kHandshakeCost = 300us;

struct StreamPacket {
  StreamContent content = StreamContent::message;
  MutableByteView body;
};

[[nodiscard]] StreamPacket parse_stream_packet(MutableByteView bytes);

/// Returns the public address of the client that sent a datagram. Each access link has its own /24 or /48.
[[nodiscard]] SocketAddress get_source_address(const PacketHeader& header, IpVersion ip_version);
/// The inverse: addresses a gateway's datagram to `address`.
void set_destination_address(PacketHeader& header, const SocketAddress& address);

/// The socket calls of one domain's processes, over the link model. `header` names the flow and the direction.
class VirtualNetwork {
 public:
  VirtualNetwork(const Scenario& scenario, PacketExchange& exchange, std::size_t domain_index,
                 const VirtualClock& clock);

  [[nodiscard]] Network& get_links() { return links_; }
  [[nodiscard]] std::uint64_t allocate_flow_id(const SessionPlan& session);
  /// Returns the datagram secrets of the end that sends in `header.direction`.
  [[nodiscard]] ChannelSecrets derive_secrets(const PacketHeader& header) const;

  void send_datagrams(PacketHeader header, ByteView bytes);
  void open_stream(PacketHeader header);
  void close_stream(PacketHeader header);
  void write_stream(PacketHeader header, StreamContent content, ByteView first_part = {}, ByteView second_part = {});

  /// Takes a packet for a closed socket. A tunnelled datagram that its connection never delivered is a relay drop.
  void drop_packet(const PacketHeader& header, MutableByteView bytes);
  /// Does so for the packets that a lasting partition still holds at the end of the run.
  void drop_undelivered_packets();
  /// Records that the receiving process has read a delivered packet of `size` bytes.
  void consume_stream_bytes(const PacketHeader& header, std::size_t size);
  /// Returns the bytes written and not yet read that exceed the socket buffers of both ends.
  [[nodiscard]] std::size_t get_unsent_size(const PacketHeader& header) const;
  [[nodiscard]] bool is_stream_writable(const PacketHeader& header) const;

 private:
  void send_packet(const PacketHeader& header, ByteView bytes);

  std::uint64_t seed_;
  const VirtualClock& clock_;
  PacketExchange& exchange_;
  Network& links_;
  std::uint64_t last_flow_id_;  // Modulo the domain count, it is the domain index.
  ByteVector packet_;
};

}  // namespace vuora
