#pragma once

// The peer messages of a ledger query. They encode StoreRequest and StoreReply. Minutes count from 1970.

#include "gateway/archive/ledger_store.h"

namespace vuora {

struct EncodedConnectionKey {
  SessionId session_id = 0;
  ConnectionId connection_id = 0;
};

struct ArchivedSegment {
  std::int64_t segment_id_ns = 0;
  std::size_t size = 0;
};

/// The peer replies with entries of its log and its archive.
struct LedgerRequest {
  std::optional<std::string> account;
  std::optional<SessionId> session_id;
  std::optional<GatewayId> gateway_id;
  std::int64_t start_minute = 0;
  std::int64_t end_minute = 0;
  bool needs_every_minute = false;
  StoreRound round = StoreRound::keys;
  std::vector<EncodedConnectionKey> keys;
  /// A peer that writes to the caller's archive reads only its log, beyond `archived_segments`.
  std::string archive_identity;
  std::vector<ArchivedSegment> archived_segments;
  Duration archive_timeout{};
};

struct LedgerRoundReply {
  bool exceeds_entry_limit = false;  // The caller must ask for fewer keys.
  std::vector<EncodedConnectionKey> keys;
  bool has_all_entries = false;
  std::vector<EncodedConnectionKey> expired_keys;
  std::vector<std::string> gaps;
  std::vector<GatewayRun> runs;  // Those that the peer knows of.
  std::vector<OmittedSpan> omitted_spans;
};

inline constexpr std::string_view kTooManyLedgerQueries = "it is answering too many ledger queries";

}  // namespace vuora
