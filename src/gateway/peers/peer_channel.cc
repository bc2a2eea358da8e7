#include "gateway/peers/peer_channel.h"

#include <spdlog/spdlog.h>

#include "gateway/peers/peer_connection_pool.h"
#include "platform/io/address.h"
#include "platform/io/blocking_resolver.h"
#include "platform/io/tls_handshake.h"

namespace vuora {
namespace {

constexpr std::size_t kMaxConcurrentLedgerQueries = 128;
constexpr std::size_t kMaxCallThreadCount = 512;
/// Keeps the rate of updates up to a round trip of 450 ms, and bounds their queue on a slow link.
constexpr int kMaxUnansweredUpdateCount = 5;

/// Returns the `session_id` claim of a call to `gateway_id`.
SessionId encode_callee_id(GatewayId gateway_id) { return SessionId{gateway_id} + 1; }

std::string describe_wrong_callee(std::uint64_t expected_id, GatewayId actual_id) {
  return fmt::format("gateway {} answers at the peer address of gateway {}", actual_id, expected_id);
}

ClusterKey derive_peer_key(const ClusterKey& key) { return {key.key_id, derive_secret(key.secret, "vuora peer", {})}; }

std::optional<ClusterKey> find_peer_key(const PolicyStore& policy, std::uint32_t key_id) {
  const std::vector<ClusterKey> keys = policy.list_file_keys();
  const auto key = std::ranges::find(keys, key_id, &ClusterKey::key_id);
  return key != keys.end() ? std::optional(derive_peer_key(*key)) : std::nullopt;
}

void check_peer_key(const PolicyStore& policy, const ClusterKey& peer_key) {
  const std::optional<ClusterKey> key = find_peer_key(policy, peer_key.key_id);
  if (!key || key->secret != peer_key.secret) throw std::runtime_error("key_file no longer has the connection's key");
}

void check_peer_route(int connect_error, const char* message) {
  // A blackhole route gives EINVAL, a prohibit route EACCES, and a cgroup's filter EPERM.
  constexpr std::array kRouteErrors{EHOSTUNREACH, ENETUNREACH, EINVAL, EACCES, EPERM};
  if (std::ranges::find(kRouteErrors, connect_error) != kRouteErrors.end()) throw PeerUnreachableError(message);
}

OutgoingPeerConnection connect_to_address(const FleetMember& peer, const SocketAddress& address,
                                          std::span<const ClusterKey> file_keys) {
  for (const ClusterKey& key : file_keys) {
    const Token token = issue_token(derive_peer_key(key), {.session_id = encode_callee_id(peer.addresses.gateway_id)});
    try {
      TlsConnection connection = connect_tls(address, token, kPeerTimeout);
      return {std::make_shared<PeerMessageStream>(std::move(connection.socket), connection.secrets), key};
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
  if (const auto* call = std::get_if<PolicyCall>(&request))
    return kPeerTimeout + (call->request.forwarded.changes.empty() ? Duration{} : PolicyIo::kMaxForwardWait);
  const auto* upload = std::get_if<UploadRequest>(&request);
  return kPeerTimeout + (upload != nullptr ? upload->timeout : Duration{});
}

PeerReply receive_peer_reply(PeerMessageStream& stream, GatewayId peer_id, Duration timeout) {
  auto reply = stream.receive_message<PeerReply>(timeout);
  if (reply.gateway_id && *reply.gateway_id != peer_id) {
    throw std::runtime_error(describe_wrong_callee(peer_id, *reply.gateway_id));
  }
  if (!reply.error.empty()) throw PeerReplyError(reply.error);
  return reply;
}

}  // namespace

PeerReply call_peer(const FleetMember& peer, const PolicyStore& policy, const PeerRequest& request) {
  return call_peer(peer, policy.list_file_keys(), request);
}

PeerReply call_peer(const FleetMember& peer, std::span<const ClusterKey> file_keys, const PeerRequest& request) {
  static PeerConnectionPool pool;
  const auto exchange_messages = [&](OutgoingPeerConnection connection) {
    connection.stream->send_message(request);
    PeerReply reply = receive_peer_reply(*connection.stream, peer.addresses.gateway_id, choose_reply_timeout(request));
    pool.return_connection(peer, std::move(connection));
    return reply;
  };
  // Only a handshake shows within kPeerTimeout that the peer of a long call is running.
  if (std::holds_alternative<UploadRequest>(request))
    return exchange_messages(connect_to_peer(peer, file_keys, choose_reply_timeout(request)));
  if (std::optional<OutgoingPeerConnection> connection = pool.take_connection(peer, file_keys)) {
    try {
      return exchange_messages(std::move(*connection));
    } catch (const PeerClosedError&) {
      spdlog::debug("gateway {} has closed an idle connection", peer.addresses.gateway_id);
    }
  }
  return exchange_messages(connect_to_peer(peer, file_keys, kPeerTimeout));
}

PeerConnection open_peer_connection(const FleetMember& peer, const PolicyStore& policy) {
  const OutgoingPeerConnection connection = connect_to_peer(peer, policy.list_file_keys(), kPeerTimeout);
  return [stream = connection.stream, &policy, key = derive_peer_key(connection.file_key),
          id = peer.addresses.gateway_id, unanswered_count = 0, max_unanswered_count = 0](MirrorUpdate update) mutable {
    check_peer_key(policy, key);
    stream->send_message(PeerRequest{std::move(update)});
    for (++unanswered_count; unanswered_count > max_unanswered_count || stream->poll_message(); --unanswered_count) {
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
      connections_(kMaxCallThreadCount, kPeerIdleTimeout),
      acceptor_(
          resolve_address(bind_address), TokenClaims{}.role,
          [&policy](std::uint32_t key_id) { return find_peer_key(policy, key_id); },
          [this](AcceptedConnection connection) { add_connection(std::move(connection)); }) {}

void PeerServer::add_connection(AcceptedConnection connection) {
  const auto stream = std::make_shared<PeerMessageStream>(std::move(connection.socket), connection.secrets);
  ++connection_count_;
  const ClusterKey peer_key{connection.claims.key_id, connection.key_secret};
  connections_.add_connection(stream->get_socket(), [this, stream, peer_key, callee_id = connection.claims.session_id,
                                                     address = connection.peer_address] {
    try {
      for (std::ignore = stream->poll_message(); stream->has_queued_message();)
        answer_request(*stream, peer_key, callee_id);
      return true;
    } catch (const std::exception& error) {
      spdlog::debug("closing the connection of the peer {}: {}", format_address(address), error.what());
      return false;
    }
  });
}

void PeerServer::answer_request(PeerMessageStream& stream, const ClusterKey& peer_key, SessionId callee_id) {
  const auto request = stream.receive_message<PeerRequest>();
  check_peer_key(policy_, peer_key);
  // A caller that has timed out has reported a failure, so a late request has no effect, except to save records.
  const bool has_records = std::holds_alternative<LedgerPush>(request) || std::holds_alternative<MirrorUpdate>(request);
  if (!has_records && poll_socket(stream.get_socket(), POLLRDHUP, 0)) throw PeerClosedError();
  PeerReply reply = callee_id == encode_callee_id(gateway_id_)
                        ? dispatch_request(request)
                        : PeerReply{.error = describe_wrong_callee(callee_id - 1, gateway_id_)};
  reply.gateway_id = gateway_id_;
  stream.send_message(reply);
}

PeerReply PeerServer::dispatch_request(const PeerRequest& request) {
  const auto create_reply = [&]() -> PeerReply {
    try {
      return handle_request_(request);
    } catch (const std::exception& error) {
      return {.error = error.what()};
    }
  };
  if (!std::holds_alternative<UploadRequest>(request)) return create_reply();
  PeerReply reply = ++ledger_query_count_ <= kMaxConcurrentLedgerQueries
                        ? create_reply()
                        : PeerReply{.error = "it is answering too many ledger queries"};
  --ledger_query_count_;
  return reply;
}

}  // namespace vuora
