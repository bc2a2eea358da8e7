#pragma once

#include "platform/io/stream_layer.h"
#include "platform/websocket/websocket_connection.h"

namespace vuora {

/// A WebSocketConnection on a socket.
class WebSocketLayer final : public StreamLayer {
 public:
  /// `first_bytes` were already read from `socket`. A null `tls_context` selects WebSocket without TLS.
  WebSocketLayer(int socket, ssl_ctx_st* tls_context, ByteView first_bytes, GreetingSource get_greeting = nullptr);

  /// Reads the socket once and sends the answer. Call it whenever the socket is readable, until the state changes.
  void advance_handshake();
  [[nodiscard]] WebSocketState get_state() const;

  [[nodiscard]] TransferResult receive_bytes(MutableByteView buffer) override;
  [[nodiscard]] bool may_have_input() const override { return may_have_input_; }
  [[nodiscard]] std::size_t take_framing_size() override;
  [[nodiscard]] TransferResult send_bytes(std::span<const ByteView> buffers) override;
  [[nodiscard]] std::size_t get_unsent_size() const override { return connection_.get_output_size(); }
  void finish_output() override { connection_.write_close(); }

 private:
  void read_socket();
  /// Returns `success` if all output is sent. Discards the output of a broken connection.
  TransferStatus flush_output();

  int socket_;
  WebSocketConnection connection_;
  std::size_t payload_offset_ = 0;  // The bytes of the connection's payload that are already returned.
  /// Received bytes less payload bytes since take_framing_size. The payload of a TLS record counts once it is complete.
  std::int64_t framing_size_ = 0;
  bool was_read_full_ = true;
  bool may_have_input_ = true;
  bool has_socket_ended_ = false;
};

}  // namespace vuora
