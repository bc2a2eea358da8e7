#pragma once

// Ledger queries across a fleet. Any gateway may hold a part of the answer: in an archive of its own, in a log that the
// shared archive lacks, or as records that endpoints handed over for another gateway.

#include "gateway/admin/peer_channel.h"
#include "gateway/archive/ledger_sources.h"

namespace vuora {

/// An entry's encoding takes about 300 bytes, and a reply holds 64 MB.
inline constexpr std::size_t kMaxReplyEntryCount = 150'000;

/// `sources` are one gateway's. `known_archive_identity` may be empty; if it is the caller's, no connection to the
/// archive is needed. Throws std::exception if the archive is unreadable.
[[nodiscard]] PeerReply answer_ledger_request(const LedgerSources& sources, const std::string& known_archive_identity,
                                              const LedgerRequest& request,
                                              std::size_t max_entry_count = kMaxReplyEntryCount);

/// Throws std::exception if the call fails.
using LedgerPeerCall = std::function<PeerReply(const FleetMember&, const LedgerRequest&)>;

/// Returns LedgerSources::read_peers for `sources`, which must have an archive. A peer that does not answer is a gap,
/// unless that archive shows that it has the peer's records.
[[nodiscard]] StoreReader create_peer_reader(const LedgerSources& sources, std::vector<FleetMember> peers,
                                             LedgerPeerCall call_ledger_peer);

}  // namespace vuora
