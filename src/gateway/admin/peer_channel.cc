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
constexpr Duration kLedgerReplyTimeout = 2min;
constexpr std::size_t kMaxConcurrentLedgerQueries = 4;

/// Returns the key file's key with `key_id`, or its first one if `key_id` is unset.
std::optional<ClusterKey> find_file_key(const PolicyStore& policy, std::optional<std::uint32_t> key_id) {
  for (const KeyState& state : policy.get_key_states()) {
    if (!state.rotation_time && state.key.key_id == key_id.value_or(state.key.key_id)) return state.key;
  }
  return std::nullopt;
}

ClusterKey derive_peer_key(const ClusterKey& key) { return {key.key_id, derive_secret(key.secret, "vuora peer", {})}; }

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
  Message receive_message(Duration timeout = kPeerTimeout) {
    std::array<std::uint8_t, 65'536> scratch;
    std::optional<StreamRecord> record;
    while (!record) {
      if (stream_.has_failed()) throw std::runtime_error("the peer closed the connection");
      wait_for_event(POLLIN, timeout);
      stream_.receive_records(scratch, [&](StreamRecord received) { record = std::move(received); });
    }
    std::optional<Message> message = Decoder(record->body.get_bytes()).decode_value<Message>();
    if (!message) throw std::runtime_error("the peer sent a message that this release cannot decode");
    return std::move(*message);
  }

 private:
  void wait_for_event(short event, Duration timeout = kPeerTimeout) const {
    if (!wait_for_socket(stream_.get_socket(), event, get_monotonic_time() + timeout)) {
      throw std::runtime_error("the call to the peer timed out");
    }
  }

  BufferPool pool_;
  RecordStream stream_;
};

/// An exception from `create_reply` becomes the reply's error.
void send_reply(PeerMessageStream& stream, const std::function<PeerReply()>& create_reply) {
  PeerReply reply;
  try {
    reply = create_reply();
  } catch (const std::exception& error) {
    reply.error = error.what();
  }
  stream.send_message(reply);
}

}  // namespace

PeerReply call_peer(const std::string& peer_address, const PolicyStore& policy, const PeerRequest& request) {
  return call_peer(peer_address, find_file_key(policy, std::nullopt).value(), request);
}

PeerReply call_peer(const std::string& peer_address, const ClusterKey& file_key, const PeerRequest& request) {
  const Token token = issue_token(derive_peer_key(file_key), {});
  TlsConnection connection = connect_tls(resolve_address(peer_address), token, kPeerTimeout);
  PeerMessageStream stream(std::move(connection.socket), connection.secrets);
  stream.send_message(request);
  auto reply = stream.receive_message<PeerReply>(std::holds_alternative<LedgerRequest>(request) ? kLedgerReplyTimeout
                                                                                                : kPeerTimeout);
  if (!reply.error.empty()) throw std::runtime_error(reply.error);
  return reply;
}

PeerServer::PeerServer(const std::string& bind_address, const PolicyStore& policy, RequestHandler handle_request)
    : handle_request_(std::move(handle_request)),
      acceptor_(
          resolve_address(bind_address), TokenClaims{}.role,
          [&policy](std::uint32_t key_id) {
            const std::optional<ClusterKey> key = find_file_key(policy, key_id);
            return key ? std::optional(derive_peer_key(*key)) : std::nullopt;
          },
          [this](AcceptedConnection connection) { serve_connection(std::move(connection)); }) {}

void PeerServer::serve_connection(AcceptedConnection connection) {
  try {
    auto stream = std::make_unique<PeerMessageStream>(std::move(connection.socket), connection.secrets);
    const auto request = stream->receive_message<PeerRequest>();
    const auto create_reply = [this, request] { return handle_request_(request); };
    std::erase_if(ledger_queries_, [](const auto& query) { return query.wait_for(0s) == std::future_status::ready; });
    if (!std::holds_alternative<LedgerRequest>(request)) {
      send_reply(*stream, create_reply);
    } else if (ledger_queries_.size() < kMaxConcurrentLedgerQueries) {
      ledger_queries_.push_back(std::async(std::launch::async, [stream = std::move(stream), create_reply]() mutable {
        send_reply(*std::exchange(stream, nullptr), create_reply);
      }));
    } else {
      stream->send_message(PeerReply{.error = "it is answering too many ledger queries"});
    }
  } catch (const std::exception& error) {
    spdlog::debug("cannot reply to the peer {}: {}", format_address(connection.peer_address), error.what());
  }
}

}  // namespace vuora
