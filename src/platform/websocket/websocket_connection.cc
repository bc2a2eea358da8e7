#include "platform/websocket/websocket_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <stdexcept>

#include "platform/websocket/upgrade_request.h"

namespace vuora {

WebSocketConnection::WebSocketConnection(SSL_CTX* tls_context, GreetingSource get_greeting)
    : ssl_(nullptr, SSL_free), get_greeting_(std::move(get_greeting)) {
  if (tls_context == nullptr) return;
  ssl_.reset(SSL_new(tls_context));
  if (ssl_) SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  // Every browser with WebCodecs has TLS 1.3. No other gateway could read a session ticket.
  if (!ssl_ || SSL_get_rbio(ssl_.get()) == nullptr || SSL_get_wbio(ssl_.get()) == nullptr ||
      SSL_set_min_proto_version(ssl_.get(), TLS1_3_VERSION) != 1 || SSL_set_num_tickets(ssl_.get(), 0) != 1) {
    throw std::runtime_error("OpenSSL cannot create a connection");
  }
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_accept_state(ssl_.get());
}

void WebSocketConnection::handle_input(ByteView bytes) {
  if (state_ == WebSocketState::closed) return;
  ssl_ ? decrypt_input(bytes) : handle_plaintext(bytes);
  // A peer that does not read cannot make the output grow with pings.
  if (const auto ping = decoder_.take_ping(); ping && output_.empty()) {
    write_frame(WebSocketOpcode::pong, std::array{ByteView(ping->data(), ping->size())});
  }
}

void WebSocketConnection::decrypt_input(ByteView bytes) {
  BIO_write(SSL_get_rbio(ssl_.get()), bytes.data(), static_cast<int>(bytes.size()));
  std::array<std::uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> plaintext;
  ERR_clear_error();
  while (state_ != WebSocketState::closed) {
    const int size = SSL_read(ssl_.get(), plaintext.data(), plaintext.size());
    if (size > 0) {
      handle_plaintext(ByteView(plaintext).first(size));
    } else if (SSL_get_error(ssl_.get(), size) == SSL_ERROR_WANT_READ) {
      break;
    } else {
      state_ = WebSocketState::closed;
      ERR_clear_error();
    }
  }
  collect_tls_output();
}

void WebSocketConnection::handle_plaintext(ByteView bytes) {
  if (state_ == WebSocketState::handshake) return handle_request_bytes(bytes);
  decoder_.decode_bytes(bytes, payload_);
  if (decoder_.has_ended()) state_ = WebSocketState::closed;
}

void WebSocketConnection::handle_request_bytes(ByteView bytes) {
  // Parsing after each piece would take quadratic time for a request that arrives byte by byte.
  constexpr std::string_view kHeaderEnd = "\r\n\r\n";
  const std::size_t search_offset = request_.size() - std::min(request_.size(), kHeaderEnd.size());
  request_.insert(request_.end(), bytes.begin(), bytes.end());
  if (view_as_text(request_).find(kHeaderEnd, search_offset) == std::string_view::npos &&
      request_.size() < kMaxUpgradeRequestSize) {
    return;
  }
  const ByteVector request = std::exchange(request_, {});
  const UpgradeAnswer answer = answer_upgrade_request(request);
  write_plaintext(view_as_bytes(answer.response));
  state_ = answer.is_accepted ? WebSocketState::open : WebSocketState::closed;
  if (answer.requests_greeting && get_greeting_)
    write_frame(WebSocketOpcode::text, std::array{view_as_bytes(get_greeting_())});
  if (answer.is_accepted) handle_plaintext(ByteView(request).subspan(answer.request_size));
}

void WebSocketConnection::write_message(std::span<const ByteView> payload) {
  write_frame(WebSocketOpcode::binary, payload);
}

void WebSocketConnection::write_close() {
  write_frame(WebSocketOpcode::close, {});
  has_written_close_ = true;
}

void WebSocketConnection::write_frame(WebSocketOpcode opcode, std::span<const ByteView> payload) {
  if (has_written_close_) return;
  std::size_t size = 0;
  for (const ByteView part : payload) size += part.size();
  frame_.clear();
  append_frame_header(opcode, static_cast<std::uint16_t>(size), frame_);
  for (const ByteView part : payload) frame_.insert(frame_.end(), part.begin(), part.end());
  write_plaintext(frame_);
}

void WebSocketConnection::write_plaintext(ByteView bytes) {
  if (!ssl_) {
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  } else if (SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size())) > 0) {
    collect_tls_output();
  } else {
    state_ = WebSocketState::closed;
    ERR_clear_error();
  }
}

void WebSocketConnection::collect_tls_output() {
  BIO* output = SSL_get_wbio(ssl_.get());
  std::uint8_t* bytes = nullptr;
  const long size = BIO_get_mem_data(output, &bytes);
  if (size == 0) return;
  output_.insert(output_.end(), bytes, bytes + size);
  BIO_reset(output);
}

}  // namespace vuora
