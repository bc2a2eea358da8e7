#pragma once

// Calls between gateways. A TLS connection carries one call at a time, and stays open for the next until it is idle.
// The pre-shared key is derived from a key of the key file under a label of its own, so no session token opens this
// port, and a wiped gateway still can.

#include <atomic>
#include <variant>

#include "core/ledger/record_mirror.h"
#include "gateway/admin/ledger_messages.h"
#include "gateway/admin/peer_errors.h"
#include "gateway/admin/policy_store.h"
#include "gateway/directory/fleet_member.h"
#include "gateway/directory/load_table.h"
#include "platform/io/connection_server.h"
#include "platform/io/tls_acceptor.h"

namespace vuora {

class PeerMessageStream;

/// The peer merges `entries`, and replies once they are on its disk. The reply has those whose time must rise.
struct PolicyPush {
  std::vector<PolicyEntry> entries;
  /// Sent instead of `entries`, for `is_synchronized` and the result of PolicyStore::raise_entries, without a merge.
  /// Release 0.2.0 ignores it.
  std::vector<PolicyEntry> proposed_entries;
  std::vector<PolicyEntry> queried_entries;  // Sent instead of `entries`, for `entry_ages`.
  Duration disk_timeout{};                   // Extends the wait for the peer's disk.
  /// Sent instead of `entries` by a gateway that takes no more changes, and whose table the peer has.
  std::optional<GatewayId> stopping_gateway_id;
};

/// The peer replies with its digests, and with the entries of each bucket whose digest differs.
struct PolicyPull {
  PolicyTable::Digests digests{};
  bool is_synchronized = false;
};

VUORA_ENUM(GatewayOperation, get_summary, get_details, get_session, start_drain, list_sessions);

/// The peer replies with JSON, so that releases can add fields during a rolling upgrade.
struct GatewayRequest {
  GatewayOperation operation = GatewayOperation::get_summary;
  SessionId session_id = 0;
  std::optional<std::string> account;            // For list_sessions.
  std::optional<FleetMember> caller;             // Set by a gateway that the peer may not find in the directory.
  std::optional<GatewayId> stopping_gateway_id;  // The caller's, if it is about to leave the directory and exit.
};

/// The peer adds the entries to its ledger.
struct LedgerPush {
  std::vector<LedgerEntry> entries;
  std::optional<GatewayRun> run;  // Sent instead of `entries`. See GatewayRunList.
};

using PeerRequest =
    std::variant<PolicyPush, PolicyPull, GatewayRequest, LedgerRequest, LedgerPush, MirrorUpdate, LoadExchange>;

struct PeerReply {
  std::string error;  // Empty on success.
  std::string json;
  std::optional<PolicyTable::Digests> digests;
  std::vector<PolicyEntry> entries;
  std::vector<LedgerEntry> ledger_entries;                  // For get_session and LedgerRequest.
  bool is_synchronized = false;                             // For PolicyPull, as is the next.
  std::optional<std::vector<GatewayId>> previous_peer_ids;  // Set while it catches up, unless its disk was empty.
  std::optional<GatewayId> gateway_id;                      // PeerServer sets it.
  std::int64_t wall_time_ns = 0;                            // For PolicyPush and PolicyPull. 0 in release 0.2.0.
  std::vector<SessionId> active_session_ids;                // For GatewayRequest, as are the next two.
  std::vector<SessionId> standby_session_ids;               // Those with both ends attached.
  std::string log_error;                                    // Why the reply to get_session lacks `ledger_entries`.
  std::optional<LedgerRoundReply> ledger_round;             // For a LedgerRequest with a round.
  std::vector<Duration> entry_ages;                         // PolicyStore::get_entry_age of each queried entry.
  std::vector<GatewayId> accepted_peer_ids;                 // Taken as gone. For PolicyPull, as is the next.
  std::uint64_t host_record_id = 0;                         // HostChangeRecord::get_id. 0 in release 0.2.0.
  std::optional<LoadChanges> load_changes;                  // For LoadExchange.
};

/// Blocks for at most a second per step, except for the reply to a LedgerRequest. Throws std::exception if the call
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
