#pragma once

// Calls between gateways. A TLS connection carries one call at a time, and stays open for the next until it is idle.
// The pre-shared key is derived from a key of the key file under a label of its own, so no session token opens this
// port, and a wiped gateway still can.

#include <atomic>
#include <variant>

#include "core/ledger/record_mirror.h"
#include "core/policy/policy_io.h"
#include "gateway/access/policy_store.h"
#include "gateway/archive/gateway_run_list.h"
#include "gateway/directory/fleet_member.h"
#include "gateway/directory/load_table.h"
#include "gateway/peers/peer_errors.h"
#include "platform/io/connection_server.h"
#include "platform/io/tls_acceptor.h"

namespace vuora {

class PeerMessageStream;

struct PolicyCall {
  PolicyRequest request;
  std::uint64_t sqlite_file_id = 0;  // See compute_sqlite_file_id.
  Duration uptime{};
};

VUORA_ENUM(GatewayOperation, get_summary, get_details, get_session, start_drain, list_sessions);

/// The peer replies with JSON, so that releases can add fields during a rolling upgrade.
struct GatewayRequest {
  GatewayOperation operation = GatewayOperation::get_summary;
  SessionId session_id = 0;
  std::optional<std::string> account;  // For list_sessions.
  std::optional<FleetMember> caller;   // Set by a gateway that the peer may not find in the directory.
};

/// The peer adds the entries to its ledger.
struct LedgerPush {
  std::vector<LedgerEntry> entries;
  std::optional<GatewayRun> run;  // Sent instead of `entries`. See GatewayRunList.
};

/// The peer replies once the archive has its entries. See LedgerService::upload_entries.
struct UploadRequest {
  std::optional<SessionId> session_id;
  Duration timeout{};
};

struct UploadReply {
  std::uint64_t receipt = 0;
  std::vector<GatewayRun> runs;  // Those that the peer knows of.
};

using PeerRequest = std::variant<PolicyCall, GatewayRequest, UploadRequest, LedgerPush, MirrorUpdate, LoadExchange>;

struct PeerReply {
  std::string error;  // Empty on success.
  std::string json;
  std::optional<PolicyReply> policy;
  std::optional<GatewayId> gateway_id;         // PeerServer sets it.
  std::vector<SessionId> active_session_ids;   // For GatewayRequest, as is the next.
  std::vector<SessionId> standby_session_ids;  // Those with both ends attached.
  std::optional<UploadReply> upload;
  std::optional<LoadChanges> load_changes;  // For LoadExchange.
};

/// Blocks for at most a second per step, except for the reply to an UploadRequest. Throws std::exception if the call
/// fails, the peer reports an error, or another gateway than `peer` has its address. If the peer closes a
/// reused connection, `request` is sent again, so it must be idempotent.
PeerReply call_peer(const FleetMember& peer, const PolicyStore& policy, const PeerRequest& request);
/// The same, with the keys of the key file, of which the peer must have one.
PeerReply call_peer(const FleetMember& peer, std::span<const ClusterKey> file_keys, const PeerRequest& request);

/// Sends one update. Only the first waits for its reply, so that the round trip does not limit their rate, and a later
/// one throws for an earlier one's failure. It also throws once `policy`, which must outlive it, has lost the
/// connection's key. Otherwise, both it and open_peer_connection behave as call_peer does.
using PeerConnection = std::function<void(MirrorUpdate)>;
[[nodiscard]] PeerConnection open_peer_connection(const FleetMember& peer, const PolicyStore& policy);

/// Answers each call without waiting for another. Ledger queries have their own limit, so that blocked storage
/// leaves threads for the others.
class PeerServer {
 public:
  using RequestHandler = std::function<PeerReply(const PeerRequest&)>;

  /// Refuses the calls that are not for `gateway_id`. An exception from `handle_request` becomes the reply's error.
  PeerServer(const std::string& bind_address, GatewayId gateway_id, const PolicyStore& policy,
             RequestHandler handle_request);

  [[nodiscard]] SocketAddress get_address() const { return acceptor_.get_address(); }
  /// Returns the number of connections accepted since the start.
  [[nodiscard]] std::uint64_t get_connection_count() const { return connection_count_; }

 private:
  void add_connection(AcceptedConnection connection);
  void answer_request(PeerMessageStream& stream, const ClusterKey& peer_key, SessionId callee_id);
  PeerReply dispatch_request(const PeerRequest& request);

  GatewayId gateway_id_;
  const PolicyStore& policy_;
  RequestHandler handle_request_;
  std::atomic<std::size_t> ledger_query_count_ = 0;
  std::atomic<std::uint64_t> connection_count_ = 0;
  ConnectionServer connections_;
  TlsAcceptor acceptor_;
};

}  // namespace vuora
