#pragma once

#include <map>

#include "core/base/buffer_pool.h"
#include "core/session/endpoint/common/endpoint.h"
#include "js_values.h"

namespace vuora {

/// The browser's counterpart of EndpointDriver. It runs each connection's handshake and records on a byte stream that
/// a Transport of core.d.ts carries.
class BrowserIo final : public EndpointIo {
 public:
  BrowserIo(JsValue transport, BufferPool& pool);
  ~BrowserIo() override;

  void handle_stream_opened(Endpoint& endpoint, ConnectionHandle connection_handle);
  void handle_stream_bytes(Endpoint& endpoint, ConnectionHandle connection_handle, ByteView bytes);
  void handle_stream_closed(Endpoint& endpoint, ConnectionHandle connection_handle);
  void handle_datagram(Endpoint& endpoint, ConnectionHandle connection_handle, MutableByteView bytes);
  /// Returns when report_stalled_dials is due.
  [[nodiscard]] Timestamp get_next_timeout() const;
  void report_stalled_dials(Endpoint& endpoint);
  /// Writes each connection's queued records in one piece. Call it after every event.
  void flush_output();
  void close_connections();

  void open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                       DialRequest request) override;
  [[nodiscard]] std::optional<ConnectionError> get_dial_error(ConnectionHandle connection_handle) const override;
  void close_connection(ConnectionHandle connection_handle) override;
  void send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle connection_handle) const override;
  /// Without WebTransport it tunnels every datagram, as a native client does behind a proxy.
  void send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) override;

 private:
  struct Connection;

  [[nodiscard]] std::shared_ptr<Connection> find_connection(ConnectionHandle connection_handle) const;
  void advance_handshake(Endpoint& endpoint, Connection& connection, ByteView& input);
  void finish_handshake(Endpoint& endpoint, Connection& connection);
  void fail_connection(Endpoint& endpoint, Connection& connection, ConnectionError error);
  void flush_connection(Connection& connection);

  JsValue transport_;
  BufferPool& pool_;
  std::map<ConnectionHandle, std::shared_ptr<Connection>> connections_;
};

}  // namespace vuora
