#pragma once

#include <functional>
#include <memory>
#include <string>

#include "platform/websocket/websocket_frames.h"

struct ssl_st;
struct ssl_ctx_st;

namespace vuora {

enum class WebSocketState : std::uint8_t { handshake, open, closed };

/// Returns the text message that precedes all others if the request's target is `/webtransport`.
using GreetingSource = std::function<std::string()>;

/// The server's side of a WebSocket: the optional TLS, the HTTP upgrade and the frames. Sans-I/O.
class WebSocketConnection {
 public:
  /// A frame of this payload fills one TLS record.
  static constexpr std::size_t kMaxPayloadSize = 16'384 - kMaxServerFrameHeaderSize;

  /// A null `tls_context` selects WebSocket without TLS.
  explicit WebSocketConnection(ssl_ctx_st* tls_context, GreetingSource get_greeting = nullptr);

  /// `closed` means that no more payload arrives. The output may still hold an answer.
  [[nodiscard]] WebSocketState get_state() const { return state_; }

  /// Takes bytes from the socket.
  void handle_input(ByteView bytes);
  /// The payload that has arrived. The caller erases what it has read.
  [[nodiscard]] ByteVector& get_payload() { return payload_; }

  /// Appends one binary message to the output. `payload` has at most kMaxPayloadSize bytes in all.
  void write_message(std::span<const ByteView> payload);
  void write_close();
  /// The bytes for the socket. The caller erases what it has sent.
  [[nodiscard]] ByteVector& get_output() { return output_; }
  [[nodiscard]] std::size_t get_output_size() const { return output_.size(); }

 private:
  void decrypt_input(ByteView bytes);
  void handle_plaintext(ByteView bytes);
  void handle_request_bytes(ByteView bytes);
  void write_frame(WebSocketOpcode opcode, std::span<const ByteView> payload);
  void write_plaintext(ByteView bytes);
  void collect_tls_output();

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  GreetingSource get_greeting_;
  WebSocketState state_ = WebSocketState::handshake;
  WebSocketDecoder decoder_;
  ByteVector request_;
  ByteVector payload_;
  ByteVector frame_;
  ByteVector output_;
  bool has_written_close_ = false;
};

}  // namespace vuora
