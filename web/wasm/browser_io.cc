#include "browser_io.h"

#include "core/protocol/stream_record.h"
#include "psk_handshake.h"

namespace vuora {
namespace {

/// Holds the Membership of several thousand gateways.
constexpr std::size_t kMaxIncomingMessageSize = 2'000'000;
/// A datagram is dropped if this many bytes are unsent, because it would arrive too late to be useful.
constexpr std::size_t kMaxUnsentSizeForDatagram = 64'000;
/// The application learns why a dial is slow within 3 s.
constexpr Duration kDialStallTimeout = 1800ms;

}  // namespace

struct BrowserIo::Connection {
  [[nodiscard]] double get_js_handle() const { return static_cast<double>(handle); }
  [[nodiscard]] MutableByteView append_output(std::size_t size) {
    output.resize(output.size() + size);
    return MutableByteView(output).last(size);
  }

  ConnectionHandle handle = 0;
  Token token;
  DialRequest request;
  Timestamp stall_time = get_browser_time() + kDialStallTimeout;
  std::optional<PskHandshake> handshake;  // From the stream's opening until the handshake's end.
  std::optional<RecordWriter> writer;
  std::optional<RecordReader> reader;
  ByteVector output;
  bool has_ended = false;  // The endpoint gets no further event, and any call into it may set this.
};

BrowserIo::BrowserIo(JsValue transport, BufferPool& pool) : transport_(std::move(transport)), pool_(pool) {}

BrowserIo::~BrowserIo() = default;

void BrowserIo::handle_stream_opened(Endpoint& endpoint, ConnectionHandle connection_handle) {
  const auto connection = find_connection(connection_handle);
  if (!connection) return;
  connection->handshake.emplace(connection->token, connection->request);
  handle_stream_bytes(endpoint, connection_handle, {});
}

void BrowserIo::handle_stream_bytes(Endpoint& endpoint, ConnectionHandle connection_handle, ByteView bytes) {
  const auto connection = find_connection(connection_handle);
  if (!connection) return;
  if (connection->handshake) advance_handshake(endpoint, *connection, bytes);
  const Timestamp arrival_time = get_browser_time();
  while (connection->reader && !connection->has_ended) {
    const std::optional<StreamRecord> record = connection->reader->read_record(bytes);
    if (!record) {
      if (connection->reader->has_failed()) fail_connection(endpoint, *connection, ConnectionError::connection_closed);
      return;
    }
    if (record->type == RecordType::message) {
      endpoint.handle_stream_message(connection_handle, record->body.get_bytes(), arrival_time);
    } else {
      endpoint.handle_datagram(
          connection_handle,
          {.bytes = record->body.get_bytes(), .route = {.is_tunnelled = true}, .arrival_time = arrival_time},
          arrival_time);
    }
  }
}

void BrowserIo::advance_handshake(Endpoint& endpoint, Connection& connection, ByteView& input) {
  const HandshakeStatus status = connection.handshake->advance_handshake(input, connection.output);
  if (status == HandshakeStatus::complete) {
    finish_handshake(endpoint, connection);
  } else if (status == HandshakeStatus::refused) {
    close_connection(connection.handle);
    endpoint.handle_connection_refused(connection.handle, connection.handshake->get_refusal(), get_browser_time());
  } else if (status != HandshakeStatus::in_progress) {
    fail_connection(endpoint, connection,
                    status == HandshakeStatus::version_mismatch ? ConnectionError::version_mismatch
                                                                : ConnectionError::authentication_failed);
  }
}

void BrowserIo::finish_handshake(Endpoint& endpoint, Connection& connection) {
  const ConnectionSecrets secrets = connection.handshake->export_secrets();
  connection.handshake.reset();
  connection.stall_time = kNever;
  connection.writer.emplace(secrets.stream.send);
  connection.reader.emplace(secrets.stream.receive, kMaxIncomingMessageSize, pool_);
  transport_.call<void>("openDatagrams", connection.get_js_handle());
  endpoint.handle_connection_opened(connection.handle, secrets.datagram, get_browser_time());
}

void BrowserIo::handle_stream_closed(Endpoint& endpoint, ConnectionHandle connection_handle) {
  if (const auto connection = find_connection(connection_handle)) {
    fail_connection(endpoint, *connection,
                    connection->reader ? ConnectionError::connection_closed : ConnectionError::unreachable);
  }
}

void BrowserIo::handle_datagram(Endpoint& endpoint, ConnectionHandle connection_handle, MutableByteView bytes) {
  if (!connections_.contains(connection_handle)) return;
  const Timestamp now = get_browser_time();
  endpoint.handle_datagram(connection_handle, {.bytes = bytes, .route = {.quic_id = 1}, .arrival_time = now}, now);
}

void BrowserIo::fail_connection(Endpoint& endpoint, Connection& connection, ConnectionError error) {
  close_connection(connection.handle);
  endpoint.handle_connection_failed(connection.handle, error, get_browser_time());
}

Timestamp BrowserIo::get_next_timeout() const {
  Timestamp timeout = kNever;
  for (const auto& [handle, connection] : connections_) timeout = std::min(timeout, connection->stall_time);
  return timeout;
}

void BrowserIo::report_stalled_dials(Endpoint& endpoint) {
  const Timestamp now = get_browser_time();
  if (now < get_next_timeout()) return;
  for (const auto connections = connections_; const auto& [handle, connection] : connections) {
    if (connection->has_ended || now < connection->stall_time) continue;
    connection->stall_time = kNever;
    endpoint.handle_connection_stalled(handle, get_dial_error(handle).value(), now);
  }
}

void BrowserIo::flush_output() {
  for (const auto& [handle, connection] : connections_) flush_connection(*connection);
}

void BrowserIo::flush_connection(Connection& connection) {
  if (connection.output.empty()) return;
  transport_.call<void>("writeStream", connection.get_js_handle(), view_as_js_array(connection.output));
  connection.output.clear();
}

void BrowserIo::close_connections() {
  while (!connections_.empty()) close_connection(connections_.begin()->first);
}

void BrowserIo::open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                                DialRequest request) {
  Connection& connection = *(connections_[connection_handle] = std::make_shared<Connection>());
  connection.handle = connection_handle;
  connection.token = token;
  connection.request = request;
  transport_.call<void>("openStream", connection.get_js_handle(), address);
}

std::optional<ConnectionError> BrowserIo::get_dial_error(ConnectionHandle connection_handle) const {
  const auto connection = find_connection(connection_handle);
  if (!connection || connection->reader) return std::nullopt;
  return connection->handshake ? ConnectionError::handshake_timeout : ConnectionError::connect_timeout;
}

void BrowserIo::close_connection(ConnectionHandle connection_handle) {
  const auto connection = find_connection(connection_handle);
  if (!connection) return;
  flush_connection(*connection);
  connection->has_ended = true;
  connections_.erase(connection_handle);
  transport_.call<void>("closeStream", connection->get_js_handle());
}

void BrowserIo::send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) {
  const auto connection = find_connection(connection_handle);
  if (!connection || !connection->writer) return;
  const std::size_t size = RecordWriter::get_message_record_size(message.size() + payload.size());
  connection->writer->write_message(message, payload, connection->append_output(size));
}

std::size_t BrowserIo::get_unsent_size(ConnectionHandle connection_handle) const {
  const auto connection = find_connection(connection_handle);
  return connection ? transport_.call<std::size_t>("getUnsentSize", connection->get_js_handle()) : 0;
}

void BrowserIo::send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) {
  const auto connection = find_connection(connection_handle);
  if (!connection || !connection->writer) return;
  if (!is_tunnelled && transport_.call<bool>("sendDatagram", connection->get_js_handle(), view_as_js_array(datagram)))
    return;
  if (get_unsent_size(connection_handle) >= kMaxUnsentSizeForDatagram) return;
  RecordWriter::write_datagram(datagram, connection->append_output(kRecordHeaderSize + datagram.size()));
}

std::shared_ptr<BrowserIo::Connection> BrowserIo::find_connection(ConnectionHandle connection_handle) const {
  const auto entry = connections_.find(connection_handle);
  return entry != connections_.end() ? entry->second : nullptr;
}

}  // namespace vuora
