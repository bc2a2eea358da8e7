#include "platform/websocket/websocket_layer.h"

#include <algorithm>

namespace vuora {
namespace {

/// Bounds the work of one read, even if it consists of the smallest TLS records.
constexpr std::size_t kSocketReadSize = 16'384;

}  // namespace

WebSocketLayer::WebSocketLayer(int socket, ssl_ctx_st* tls_context, ByteView first_bytes, GreetingSource get_greeting)
    : socket_(socket), connection_(tls_context, std::move(get_greeting)) {
  connection_.handle_input(first_bytes);
}

void WebSocketLayer::advance_handshake() {
  if (get_state() == WebSocketState::handshake) read_socket();
  // A new socket's buffer holds a certificate chain, so a short send means that the peer does not read.
  if (flush_output() != TransferStatus::success) has_socket_ended_ = true;
  framing_size_ = 0;
}

WebSocketState WebSocketLayer::get_state() const {
  return has_socket_ended_ ? WebSocketState::closed : connection_.get_state();
}

void WebSocketLayer::read_socket() {
  std::array<std::uint8_t, kSocketReadSize> bytes;
  const TransferResult result = receive_from_socket(socket_, bytes);
  was_read_full_ = result.size == bytes.size();
  if (result.size == 0) {
    has_socket_ended_ = result.status != TransferStatus::would_block;
    return;
  }
  connection_.handle_input(ByteView(bytes).first(result.size));
  framing_size_ += static_cast<std::int64_t>(result.size) - std::ssize(connection_.get_payload());
}

TransferResult WebSocketLayer::receive_bytes(MutableByteView buffer) {
  ByteVector& payload = connection_.get_payload();
  if (payload.empty() && get_state() == WebSocketState::open) {
    read_socket();
    if (connection_.get_output_size() > 0) flush_output();
  } else {
    was_read_full_ = true;  // An event for the socket may have been spent on this call.
  }
  const std::size_t size = std::min(buffer.size(), payload.size() - payload_offset_);
  std::ranges::copy(ByteView(payload).subspan(payload_offset_, size), buffer.begin());
  payload_offset_ += size;
  if (payload_offset_ == payload.size()) {
    payload.clear();
    payload_offset_ = 0;
  }
  const bool is_open = get_state() == WebSocketState::open;
  may_have_input_ = is_open ? was_read_full_ || !payload.empty() : size > 0;
  return {size == 0 && is_open ? TransferStatus::would_block : TransferStatus::success, size};
}

std::size_t WebSocketLayer::take_framing_size() {
  const std::int64_t size = std::max<std::int64_t>(framing_size_, 0);
  framing_size_ -= size;
  return size;
}

TransferResult WebSocketLayer::send_bytes(std::span<const ByteView> buffers) {
  TransferResult result{flush_output()};
  for (std::size_t offset = 0; result.status == TransferStatus::success && !buffers.empty();) {
    boost::container::static_vector<ByteView, kMaxBuffersPerSend> parts;
    for (std::size_t free_size = WebSocketConnection::kMaxPayloadSize; !buffers.empty();) {
      const ByteView rest = buffers.front().subspan(offset);
      // Only a buffer that exceeds a message is divided, so that a datagram is accepted whole or not at all.
      if (rest.size() > free_size && !parts.empty()) break;
      parts.push_back(rest.first(std::min(rest.size(), free_size)));
      free_size -= parts.back().size();
      result.size += parts.back().size();
      offset = parts.back().size() < rest.size() ? offset + parts.back().size() : 0;
      if (offset == 0) buffers = buffers.subspan(1);
    }
    connection_.write_message({parts.data(), parts.size()});
    result.status = flush_output();
  }
  if (result.status == TransferStatus::would_block && result.size > 0) result.status = TransferStatus::success;
  return result;
}

TransferStatus WebSocketLayer::flush_output() {
  ByteVector& output = connection_.get_output();
  if (output.empty()) return TransferStatus::success;
  const TransferResult result = send_to_socket(socket_, output);
  if (result.status != TransferStatus::success && result.status != TransferStatus::would_block) {
    output.clear();
    return result.status;
  }
  output.erase(output.begin(), output.begin() + static_cast<std::ptrdiff_t>(result.size));
  return output.empty() ? TransferStatus::success : TransferStatus::would_block;
}

}  // namespace vuora
