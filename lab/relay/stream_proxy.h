#pragma once

#include <boost/unordered_map.hpp>
#include <deque>
#include <list>

#include "lab/link/network.h"
#include "lab/relay/event_dispatcher.h"
#include "lab/relay/packet_router.h"
#include "lab/relay/relay_config.h"
#include "lab/relay/tunnel_scanner.h"
#include "platform/io/udp_socket.h"

namespace vuora {

/// A TCP connection from a desktop or client, with its ClientHello still unread.
struct IncomingStream {
  FileDescriptor socket;
  PacketHeader header;  // Its `stream_open` packet.
};

/// One relay thread's TCP connections. A connection has two ends, a socket to the peer and a socket to the gateway,
/// which exchange packets through the network model.
class StreamProxy {
 public:
  /// Every argument must outlive the proxy.
  StreamProxy(const RelayConfig& config, EventDispatcher& dispatcher, Network& network, PacketRouter& router)
      : config_(config), dispatcher_(dispatcher), network_(network), router_(router) {}
  StreamProxy(const StreamProxy&) = delete;
  StreamProxy& operator=(const StreamProxy&) = delete;
  ~StreamProxy();

  void add_stream(IncomingStream stream, Timestamp now);
  void deliver_packet(const PacketHeader& header, ByteView bytes);
  /// Writes what deliver_packet has queued, with one system call for each socket.
  void flush_writes();
  /// Opens at most one connection to a gateway, so that a wave of them delays no datagram.
  void connect_next_stream(Timestamp now);
  /// Lets the sender of a packet continue, once the packet has left the network model.
  void resume_sender(const PacketHeader& header);
  /// Returns when a connection is to be opened, or the sockets polled to bound the error of a tunnelled datagram's
  /// time.
  [[nodiscard]] Timestamp get_poll_deadline() const;

 private:
  using EndKey = std::pair<std::uint64_t, Direction>;

  /// Enough to empty a socket.
  static constexpr std::size_t kTunnelReadCount = 288;

  struct End {
    FileDescriptor socket;
    PacketHeader header;   // Of the packets read from the socket.
    bool is_open = false;  // Whether the modelled TCP handshake is complete.
    bool is_read_closed = false;
    bool is_write_closed = false;
    bool has_read_bytes = false;
    bool is_write_blocked = false;
    bool is_drained = false;  // Whether the last read emptied the socket, and it has been watched since.
    ByteVector unsent_bytes;
    /// Reads that wait for the modelled TCP window, oldest first. An empty one is the end of the stream.
    std::list<ByteVector> held_reads;
    std::size_t held_size = 0;
    TunnelScanner scanner;  // Of the bytes towards a client.
    /// At a client's end: the size and arrival time of each tunnelled datagram that the other end has read.
    std::vector<std::pair<std::size_t, Timestamp>> undelivered_datagrams;
  };

  End* find_end(std::uint64_t flow_id, Direction direction);
  End& add_end(FileDescriptor socket, const PacketHeader& header);
  void send_packet(const End& end, PacketKind kind, ByteView bytes, Timestamp send_time);
  void handle_events(End& end, std::uint32_t events);
  void read_socket(End& end);
  void write_socket(End& end);
  void record_undelivered_datagrams(const End& end);
  [[nodiscard]] bool can_read(const End& end);
  [[nodiscard]] bool can_forward(const End& end);
  void forward_read(End& end, ByteView bytes);
  void forward_held_reads(End& end);
  /// Updates the events that `end` waits for, or destroys it if both its directions are closed.
  void update_end(End& end);

  const RelayConfig& config_;
  EventDispatcher& dispatcher_;
  Network& network_;
  PacketRouter& router_;
  UdpReceiver bulk_receiver_{4};
  UdpReceiver tunnel_receiver_{kTunnelReadCount, 1'500};  // Short reads separate the kernel's timestamps.
  boost::unordered_map<EndKey, End> ends_;
  std::vector<EndKey> unflushed_ends_;
  std::deque<PacketHeader> pending_connections_;
  Timestamp last_tunnel_time_;
};

}  // namespace vuora
