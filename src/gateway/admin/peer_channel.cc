#include "gateway/admin/peer_channel.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "core/protocol/codec.h"
#include "platform/io/address.h"
#include "platform/io/blocking_resolver.h"
#include "platform/io/clock.h"
#include "platform/io/record_stream.h"
#include "platform/io/running_timeout.h"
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
/// Further calls run on the acceptor's thread.
constexpr std::size_t kMaxCallThreadCount = 512;
/// Keeps the rate of updates up to a round trip of 450 ms, and bounds their queue on a slow link.
constexpr int kMaxUnansweredUpdateCount = 5;
/// Zero bytes after a received message, which stand for the fields that its sender's release lacks.
constexpr std::size_t kMessagePaddingSize = 256;

std::vector<ClusterKey> list_file_keys(const PolicyStore& policy) {
  std::vector<ClusterKey> keys;
  for (const KeyState& state : policy.get_key_states()) {
    if (!state.rotation_time) keys.push_back(state.key);
  }
  return keys;
}

/// Returns the `session_id` claim of a call to `gateway_id`. Release 0.2.0 sends 0, and ignores the claim.
SessionId encode_callee_id(GatewayId gateway_id) { return SessionId{gateway_id} + 1; }

std::string describe_wrong_callee(std::uint64_t expected_id, GatewayId actual_id) {
  return fmt::format("gateway {} answers at the peer address of gateway {}", actual_id, expected_id);
}

bool has_operation(const PeerRequest& request, GatewayOperation operation) {
  const auto* gateway_request = std::get_if<GatewayRequest>(&request);
  return gateway_request != nullptr && gateway_request->operation == operation;
}

ClusterKey derive_peer_key(const ClusterKey& key) { return {key.key_id, derive_secret(key.secret, "vuora peer", {})}; }

std::optional<ClusterKey> find_peer_key(const PolicyStore& policy, std::uint32_t key_id) {
  const std::vector<ClusterKey> keys = list_file_keys(policy);
  const auto key = std::ranges::find(keys, key_id, &ClusterKey::key_id);
  return key != keys.end() ? std::optional(derive_peer_key(*key)) : std::nullopt;
}

void check_peer_key(const PolicyStore& policy, const ClusterKey& peer_key) {
  const std::optional<ClusterKey> key = find_peer_key(policy, peer_key.key_id);
  if (!key || key->secret != peer_key.secret) throw std::runtime_error("key_file no longer has the connection's key");
}

struct OutgoingPeerConnection {
  TlsConnection tls;
  ClusterKey peer_key;  // The one that authenticated the peer.
};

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

  /// Does not block.
  [[nodiscard]] bool has_message() {
    if (!records_.empty()) return true;
    std::array<std::uint8_t, 65'536> scratch;
    stream_.receive_records(scratch, [this](StreamRecord record) { records_.push_back(std::move(record)); });
    if (records_.empty() && stream_.has_failed()) throw std::runtime_error("the peer closed the connection");
    return !records_.empty();
  }

  template <typename Message>
  Message receive_message(Duration timeout = kPeerTimeout) {
    while (!has_message()) wait_for_event(POLLIN, timeout);
    const ByteView body = records_.front().body.get_bytes();
    ByteVector bytes(body.size() + kMessagePaddingSize);
    std::ranges::copy(body, bytes.begin());
    records_.pop_front();
    std::optional<Message> message = Decoder(bytes).decode_value<Message>();
    if (!message) throw std::runtime_error("the peer sent a message that this release cannot decode");
    return std::move(*message);
  }

 private:
  void wait_for_event(short event, Duration timeout = kPeerTimeout) const {
    if (!RunningTimeout(timeout).wait_for_event(std::bind_front(wait_for_socket, stream_.get_socket(), event))) {
      throw PeerReplyTimeoutError("the call to the peer timed out");
    }
  }

  BufferPool pool_;
  RecordStream stream_;
  std::deque<StreamRecord> records_;
};

void check_peer_route(int connect_error, const char* message) {
  // A blackhole route gives EINVAL, a prohibit route EACCES, and a cgroup's filter EPERM.
  constexpr std::array kRouteErrors{EHOSTUNREACH, ENETUNREACH, EINVAL, EACCES, EPERM};
  if (std::ranges::find(kRouteErrors, connect_error) != kRouteErrors.end()) throw PeerUnreachableError(message);
}

OutgoingPeerConnection connect_to_address(const FleetMember& peer, const SocketAddress& address,
                                          std::span<const ClusterKey> file_keys) {
  for (const ClusterKey& key : file_keys) {
    const ClusterKey peer_key = derive_peer_key(key);
    const Token token = issue_token(peer_key, {.session_id = encode_callee_id(peer.addresses.gateway_id)});
    try {
      return {connect_tls(address, token, kPeerTimeout), peer_key};
    } catch (const HandshakeError& error) {
      if (error.status == HandshakeStatus::in_progress) throw PeerTimeoutError(error.what());
      check_peer_route(error.connect_error, error.what());
      if (error.status != HandshakeStatus::authentication_failed) throw;
    } catch (const std::system_error& error) {
      check_peer_route(error.code().value(), error.what());
      throw;
    }
  }
  throw std::runtime_error(
      fmt::format("handshake with {} failed: authentication_failed with every key of key_file", peer.peer_address));
}

/// Tries each address of the peer's host, starting with the one that last answered.
OutgoingPeerConnection connect_to_peer(const FleetMember& peer, std::span<const ClusterKey> file_keys,
                                       Duration lookup_timeout) {
  static std::mutex mutex;
  static std::map<std::string, SocketAddress> last_addresses;
  const auto [host_name, port] = split_address(peer.peer_address);
  ResolvedHost host = wait_for_addresses(host_name, lookup_timeout);
  const std::string message = fmt::format("cannot resolve address \"{}\"", peer.peer_address);
  if (host.addresses.empty() && host.is_pending) throw PeerTimeoutError(message + ": DNS did not answer");
  if (host.addresses.empty()) throw std::runtime_error(message);
  for (SocketAddress& address : host.addresses) address.port = port;
  std::unique_lock lock(mutex);
  const SocketAddress last_address = last_addresses[peer.peer_address];
  lock.unlock();
  std::ranges::stable_partition(host.addresses, std::bind_front(std::equal_to(), last_address));
  std::exception_ptr error;
  std::exception_ptr route_error;
  for (const SocketAddress& address : host.addresses) {
    try {
      OutgoingPeerConnection connection = connect_to_address(peer, address, file_keys);
      lock.lock();
      last_addresses[peer.peer_address] = address;
      return connection;
    } catch (const PeerTimeoutError&) {
      error = std::current_exception();
    } catch (const PeerUnreachableError&) {
      // The peer may never have listened at another address, so a reset there does not show that it has stopped.
      (address == last_address ? error : route_error) = std::current_exception();
    } catch (const std::runtime_error&) {
      if (!error) error = std::current_exception();
    }
  }
  std::rethrow_exception(error ? error : route_error);
}

Duration choose_reply_timeout(const PeerRequest& request) {
  if (const auto* push = std::get_if<PolicyPush>(&request)) return push->disk_timeout + kPeerTimeout;
  const auto* ledger_request = std::get_if<LedgerRequest>(&request);
  if (ledger_request == nullptr) return kPeerTimeout;
  if (!ledger_request->round) return kLedgerReplyTimeout;
  return std::min(ledger_request->round->archive_timeout + kPeerTimeout, kLedgerReplyTimeout);
}

PeerReply receive_peer_reply(PeerMessageStream& stream, GatewayId peer_id, Duration timeout) {
  auto reply = stream.receive_message<PeerReply>(timeout);
  if (reply.gateway_id && *reply.gateway_id != peer_id) {
    throw std::runtime_error(describe_wrong_callee(peer_id, *reply.gateway_id));
  }
  if (!reply.error.empty()) throw PeerReplyError(reply.error);
  return reply;
}

PeerReply exchange_messages(const FleetMember& peer, std::span<const ClusterKey> file_keys,
                            const PeerRequest& request) {
  const Duration timeout = std::holds_alternative<LedgerRequest>(request) ? kLedgerReplyTimeout : kPeerTimeout;
  TlsConnection connection = connect_to_peer(peer, file_keys, timeout).tls;
  PeerMessageStream stream(std::move(connection.socket), connection.secrets);
  stream.send_message(request);
  return receive_peer_reply(stream, peer.addresses.gateway_id, choose_reply_timeout(request));
}

/// Release 0.2.0 names itself only in its status documents.
GatewayId fetch_legacy_gateway_id(const FleetMember& peer, std::span<const ClusterKey> file_keys) {
  return nlohmann::json::parse(exchange_messages(peer, file_keys, GatewayRequest{}).json).at("gateway_id");
}

}  // namespace

PeerReply call_peer(const FleetMember& peer, const PolicyStore& policy, const PeerRequest& request) {
  return call_peer(peer, list_file_keys(policy), request);
}

PeerReply call_peer(const FleetMember& peer, std::span<const ClusterKey> file_keys, const PeerRequest& request) {
  // Release 0.2.0 would start a drain that is meant for another gateway.
  if (has_operation(request, GatewayOperation::start_drain)) call_peer(peer, file_keys, GatewayRequest{});
  PeerReply reply = exchange_messages(peer, file_keys, request);
  const GatewayId actual_id = reply.gateway_id ? *reply.gateway_id : fetch_legacy_gateway_id(peer, file_keys);
  if (actual_id != peer.addresses.gateway_id) {
    throw std::runtime_error(describe_wrong_callee(peer.addresses.gateway_id, actual_id));
  }
  return reply;
}

PeerConnection open_peer_connection(const FleetMember& peer, const PolicyStore& policy) {
  auto [connection, peer_key] = connect_to_peer(peer, list_file_keys(policy), kPeerTimeout);
  const auto stream = std::make_shared<PeerMessageStream>(std::move(connection.socket), connection.secrets);
  return [stream, &policy, key = peer_key, id = peer.addresses.gateway_id, unanswered_count = 0,
          max_unanswered_count = 0](MirrorUpdate update) mutable {
    check_peer_key(policy, key);
    stream->send_message(PeerRequest{std::move(update)});
    for (++unanswered_count; unanswered_count > max_unanswered_count || stream->has_message(); --unanswered_count) {
      receive_peer_reply(*stream, id, kPeerTimeout - (max_unanswered_count * kMirrorUpdateInterval));
    }
    max_unanswered_count = kMaxUnansweredUpdateCount;
  };
}

PeerServer::PeerServer(const std::string& bind_address, GatewayId gateway_id, const PolicyStore& policy,
                       RequestHandler handle_request)
    : gateway_id_(gateway_id),
      policy_(policy),
      handle_request_(std::move(handle_request)),
      calls_(kMaxCallThreadCount),
      acceptor_(
          resolve_address(bind_address), TokenClaims{}.role,
          [&policy](std::uint32_t key_id) { return find_peer_key(policy, key_id); },
          [this](AcceptedConnection connection) { start_call(std::move(connection)); }) {}

void PeerServer::start_call(AcceptedConnection connection) {
  const auto shared = std::make_shared<AcceptedConnection>(std::move(connection));
  if (!calls_.try_start_task([this, shared] { serve_connection(std::move(*shared), true); })) {
    serve_connection(std::move(*shared), false);
  }
}

void PeerServer::serve_connection(AcceptedConnection connection, bool has_own_thread) {
  try {
    PeerMessageStream stream(std::move(connection.socket), connection.secrets);
    const SessionId callee_id = connection.claims.session_id;
    for (bool is_open = true; is_open;) {
      const auto request = stream.receive_message<PeerRequest>();
      check_peer_key(policy_, {connection.claims.key_id, connection.key_secret});
      PeerReply reply = callee_id == 0 || callee_id == encode_callee_id(gateway_id_)
                            ? dispatch_request(request, has_own_thread)
                            : PeerReply{.error = describe_wrong_callee(callee_id - 1, gateway_id_)};
      reply.gateway_id = gateway_id_;
      stream.send_message(reply);
      is_open = has_own_thread && std::holds_alternative<MirrorUpdate>(request) && !is_stopping_;
    }
  } catch (const std::exception& error) {
    spdlog::debug("cannot reply to the peer {}: {}", format_address(connection.peer_address), error.what());
  }
}

PeerReply PeerServer::dispatch_request(const PeerRequest& request, bool has_own_thread) {
  const auto create_reply = [&]() -> PeerReply {
    try {
      return handle_request_(request);
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  };
  if (!std::holds_alternative<LedgerRequest>(request)) return create_reply();
  PeerReply reply = ++ledger_query_count_ <= kMaxConcurrentLedgerQueries && has_own_thread
                        ? create_reply()
                        : PeerReply{.error = std::string(kTooManyLedgerQueries)};
  --ledger_query_count_;
  return reply;
}

}  // namespace vuora
