#include "gateway/admin/peer_channel.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "core/protocol/codec.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/record_stream.h"
#include "platform/io/tcp_socket.h"
#include "platform/io/tls_handshake.h"

namespace vuora {
namespace {

/// Leaves time for three more attempts within the 5 s that a revocation may take.
constexpr Duration kPeerTimeout = 1s;
/// Holds a full policy table, at under 30 bytes per entry.
constexpr std::size_t kMaxMessageSize = 64'000'000;

/// Returns the peer key with `key_id`, or the first one if `key_id` is unset.
std::optional<ClusterKey> find_peer_key(const PolicyStore& policy, std::optional<std::uint32_t> key_id) {
  for (const auto& [key, rotation_time, retirement_time] : policy.get_key_states()) {
    if (rotation_time || key.key_id != key_id.value_or(key.key_id)) continue;
    return ClusterKey{key.key_id, derive_secret(key.secret, "vuora peer", {})};
  }
  return std::nullopt;
}

/// Blocking messages over a record stream. It throws after kPeerTimeout without progress.
class PeerMessageStream {
 public:
  PeerMessageStream(FileDescriptor socket, const ConnectionSecrets& secrets)
      : stream_(std::move(socket), secrets.stream, kMaxMessageSize, pool_) {}

  template <typename Message>
  void send_message(const Message& message) {
    stream_.queue_message(Encoder().encode_message(message));
    for (stream_.flush_output(); stream_.get_unsent_size() > 0; stream_.flush_output()) wait_for_event(POLLOUT);
  }

  template <typename Message>
  Message receive_message() {
    std::array<std::uint8_t, 65'536> scratch;
    std::optional<StreamRecord> record;
    while (!record) {
      if (stream_.has_failed()) throw std::runtime_error("the peer closed the connection");
      wait_for_event(POLLIN);
      stream_.receive_records(scratch, [&](StreamRecord received) { record = std::move(received); });
    }
    std::optional<Message> message = Decoder(record->body.get_bytes()).decode_value<Message>();
    if (!message) throw std::runtime_error("the peer sent a message that this release cannot decode");
    return std::move(*message);
  }

 private:
  void wait_for_event(short event) const {
    if (!wait_for_socket(stream_.get_socket(), event, get_monotonic_time() + kPeerTimeout)) {
      throw std::runtime_error("the call to the peer timed out");
    }
  }

  BufferPool pool_;
  RecordStream stream_;
};

}  // namespace

PeerReply call_peer(const std::string& peer_address, const PolicyStore& policy, const PeerRequest& request) {
  const Token token = issue_token(find_peer_key(policy, std::nullopt).value(), {});
  TlsConnection connection = connect_tls(resolve_address(peer_address), token, kPeerTimeout);
  PeerMessageStream stream(std::move(connection.socket), connection.secrets);
  stream.send_message(request);
  auto reply = stream.receive_message<PeerReply>();
  if (!reply.error.empty()) throw std::runtime_error(reply.error);
  return reply;
}

PeerServer::PeerServer(const std::string& bind_address, const PolicyStore& policy, RequestHandler handle_request)
    : handle_request_(std::move(handle_request)),
      acceptor_(
          resolve_address(bind_address), TokenClaims{}.role,
          [&policy](std::uint32_t key_id) { return find_peer_key(policy, key_id); },
          [this](AcceptedConnection connection) { serve_connection(std::move(connection)); }) {}

void PeerServer::serve_connection(AcceptedConnection connection) const {
  PeerMessageStream stream(std::move(connection.socket), connection.secrets);
  PeerReply reply;
  try {
    reply = handle_request_(stream.receive_message<PeerRequest>());
  } catch (const std::exception& error) {
    reply.error = error.what();
  }
  try {
    stream.send_message(reply);
  } catch (const std::exception& error) {
    spdlog::debug("cannot reply to the peer {}: {}", format_address(connection.peer_address), error.what());
  }
}

}  // namespace vuora
