#pragma once

#include <variant>

#include "core/session/endpoint/common/endpoint.h"
#include "lab/link/packet.h"

namespace vuora {

class DirectNetwork;
class ModelledEndpoint;

/// One connection of an endpoint, whose records and datagrams cross the network model between the endpoint and its
/// real sockets. The real dial starts when the modelled ClientHello arrives, so a dial takes two round trips.
class ModelledConnection {
 public:
  using Failure = std::variant<ConnectionError, DialRefusal>;

  /// Starts the dial. `header` names the session, the gateway and the role.
  ModelledConnection(DirectNetwork& network, ModelledEndpoint& owner, ConnectionHandle handle, PacketHeader header,
                     Token token, DialRequest request);
  ModelledConnection(const ModelledConnection&) = delete;
  ModelledConnection& operator=(const ModelledConnection&) = delete;
  ~ModelledConnection();

  // From the endpoint, with the contracts of their namesakes in EndpointIo.
  void send_stream_message(ByteView message, ByteView payload);
  void send_datagram(ByteView datagram, bool is_tunnelled);
  void close_connection();
  [[nodiscard]] std::optional<ConnectionError> get_dial_error() const { return dial_error_; }
  /// Returns the bytes that wait for the modelled TCP window.
  [[nodiscard]] std::size_t get_held_size() const { return held_size_; }

  // From the real socket.
  void handle_opening(const ChannelSecrets& datagram_secrets);
  void handle_failure(const Failure& failure);
  void handle_stream_message(ByteView message);
  void handle_ingest_datagram(ByteView datagram);
  void handle_tunnelled_datagram(ByteView datagram, Timestamp now);

  /// Takes a packet that has crossed the model. It may destroy the connection.
  void deliver_packet(const PacketHeader& header, MutableByteView bytes, Timestamp due_time);
  /// Records as dropped the tunnelled datagrams that are still in the model.
  void abandon_tunnelled_datagrams();

 private:
  /// The first byte of a `stream_data` packet.
  enum class Content : std::uint8_t { handshake, message, datagram };

  [[nodiscard]] PacketHeader build_header(PacketKind kind, Direction direction) const;
  void send_record(Direction direction, Content content, ByteView bytes, ByteView payload = {});
  void send_held_records();
  void deliver_to_gateway(PacketKind kind, ByteView bytes);
  void deliver_to_endpoint(PacketKind kind, MutableByteView bytes, Timestamp due_time);
  void deliver_datagram(MutableByteView datagram, bool is_tunnelled, Timestamp due_time, Timestamp now);

  DirectNetwork& network_;
  ModelledEndpoint& owner_;
  ConnectionHandle handle_;
  PacketHeader header_;
  bool is_closed_ = false;  // By the endpoint, which then gets no further event.
  std::optional<ConnectionError> dial_error_ = ConnectionError::connect_timeout;
  Failure failure_;
  std::size_t held_size_ = 0;
  std::vector<ByteVector> held_records_;
  std::vector<std::pair<std::size_t, Timestamp>> tunnelled_datagrams_;  // The size and time of those in the model.
  Token token_;
  DialRequest request_;
  ChannelSecrets datagram_secrets_;
};

}  // namespace vuora
