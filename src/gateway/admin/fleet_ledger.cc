#include "gateway/admin/fleet_ledger.h"

#include <fmt/core.h>

#include <thread>

#include "gateway/admin/fleet.h"
#include "gateway/admin/legacy_ledger_peer.h"
#include "gateway/archive/archive_migration.h"
#include "gateway/archive/archive_reader.h"
#include "gateway/archive/expired_key_mirror.h"
#include "gateway/archive/gateway_run_list.h"
#include "gateway/archive/log_store.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// A key's encoding takes up to 20 bytes.
constexpr std::size_t kMaxRequestKeyCount = 500'000;
/// Of the caller's own archive, from all peers that run release 0.2.0.
constexpr std::size_t kMaxDuplicateEntryCount = kMaxQueryEntryCount / 4;
/// A peer reads every minute of each requested connection, which may have lasted for weeks. The key count starts here,
/// and doubles after each reply that took far less than the call's timeout.
constexpr std::size_t kFirstMinutesKeyCount = 64;
constexpr Duration kMaxQuickReplyDuration = 20s;
constexpr Duration kMaxBusyPeerWait = 30s;
constexpr Duration kMaxBusyPeerRetryDelay = 200ms;

std::vector<EncodedConnectionKey> encode_keys(std::span<const ConnectionKey> keys) {
  std::vector<EncodedConnectionKey> encoded_keys;
  encoded_keys.reserve(keys.size());
  for (const auto& [session_id, connection_id] : keys) encoded_keys.push_back({session_id, connection_id});
  return encoded_keys;
}

std::vector<ConnectionKey> decode_keys(const std::vector<EncodedConnectionKey>& encoded_keys) {
  std::vector<ConnectionKey> keys;
  keys.reserve(encoded_keys.size());
  for (const auto& [session_id, connection_id] : encoded_keys) keys.emplace_back(session_id, connection_id);
  return keys;
}

LedgerFilter decode_filter(const LedgerRequest& request, std::int64_t start_minute, std::int64_t end_minute) {
  return {request.account,
          request.session_id,
          request.gateway_id,
          {Minute{std::chrono::minutes{start_minute}}, Minute{std::chrono::minutes{end_minute}}},
          request.needs_every_minute};
}

PeerReply answer_legacy_request(const LedgerSources& sources, const LedgerRequest& request,
                                std::size_t max_entry_count) {
  const StoreRequest store_request{
      decode_filter(request, request.start_minute, request.end_minute), StoreRound::minutes, {}, max_entry_count};
  StoreReply reply;
  visit_ledger(sources, store_request.filter,
               [&](const ConnectionHistory& history) { reply.add_history(history, store_request); });
  return {.ledger_entries = std::move(reply.entries)};
}

StoreReply read_gateway_store(const LedgerSources& sources, const std::string& known_archive_identity,
                              const LedgerRoundRequest& round, const StoreRequest& request) {
  std::optional<ArchiveReader> archive;
  if (round.archive_identity != known_archive_identity) {
    archive.emplace(sources.archive, sources.get_sql_options());
    if (archive->read_identity() == round.archive_identity) archive.reset();
  }
  WatermarkSizes archived_sizes;
  if (!archive) {
    for (const auto& [id_ns, size] : round.archived_segments) archived_sizes[SegmentId{Duration{id_ns}}] = size;
    return read_log_store(sources, archived_sizes, request);
  }
  for (auto& [uploader_id, sizes] : archive->read_watermark_sizes()) archived_sizes.merge(sizes);
  StoreReply reply = read_log_store(sources, archived_sizes, request);
  reply.merge_reply(archive->read_store(request), request);
  return reply;
}

class PeerReader {
 public:
  PeerReader(const LedgerSources& sources, std::vector<FleetMember> peers, LedgerPeerCall call_ledger_peer)
      : archive_(sources.archive),
        options_(sources.get_sql_options()),
        peers_(std::move(peers)),
        call_ledger_peer_(std::move(call_ledger_peer)) {
    for (const std::filesystem::path& directory : sources.data_directories) add_runs(read_gateway_runs(directory));
  }

  StoreReply operator()(const StoreRequest& request) {
    if (request.round == StoreRound::keys && !peers_.empty()) {
      ArchiveReader archive(archive_, options_);
      archive_identity_ = archive.read_identity();
      archived_sizes_ = archive.read_watermark_sizes();
      pending_peers_ = peers_;
      legacy_peers_.clear();
    }
    const std::vector<FleetMember> peers =
        std::exchange(request.round == StoreRound::boundaries ? legacy_peers_ : pending_peers_, {});
    std::vector<StoreReply> replies(peers.size());
    std::vector<std::optional<std::string>> errors(peers.size());
    std::atomic<std::size_t> entry_count = 0;
    call_members(peers, [&](const FleetMember& peer) {
      try {
        replies[&peer - peers.data()] = read_peer_of_any_release(peer, request, entry_count);
      } catch (const EntryLimitError&) {
        entry_count += request.max_entry_count + 1;
      } catch (const PeerReplyError& error) {
        // The archive's record of this gateway's progress may be from an earlier process, or omit a pending copy.
        replies[&peer - peers.data()] = {.has_all_entries = true,
                                         .gaps = {fmt::format("the records ({})", error.what())}};
      } catch (const std::exception& error) {
        errors[&peer - peers.data()] = error.what();
      }
    });
    if (entry_count > request.max_entry_count) throw EntryLimitError(request.max_entry_count);

    for (const StoreReply& reply : replies) add_runs(reply.runs);
    StoreReply result{.has_all_entries = true};
    std::optional<ArchiveReader> archive;
    for (std::size_t index = 0; index < peers.size(); ++index) {
      const GatewayId id = peers[index].addresses.gateway_id;
      if (const std::optional<std::string>& error = errors[index]) {
        if (!archive) archive.emplace(archive_, options_);
        if (archive->covers_gateway(id, request.filter.minutes, run_numbers_[id], get_wall_time())) continue;
        result.gaps.push_back(fmt::format("the records of gateway {} ({})", id, *error));
        continue;
      }
      for (std::string& gap : replies[index].gaps) gap = fmt::format("{}, on gateway {}", gap, id);
      if (!replies[index].has_all_entries) {
        (replies[index].needs_boundaries_round ? legacy_peers_ : pending_peers_).push_back(peers[index]);
      }
      result.merge_reply(std::move(replies[index]), request);
    }
    return result;
  }

 private:
  void add_runs(const std::vector<GatewayRun>& runs) {
    for (const auto& [id, run_number] : runs) run_numbers_[id] = std::max(run_numbers_[id], run_number);
  }

  [[nodiscard]] LedgerRequest encode_request(GatewayId peer_id, const StoreRequest& request) const {
    const LedgerFilter& filter = request.filter;
    const auto encode_minute = [](Minute minute) { return minute.time_since_epoch().count(); };
    LedgerRoundRequest round{.round = request.round,
                             .start_minute = encode_minute(filter.minutes.start),
                             .end_minute = encode_minute(filter.minutes.end),
                             .keys = encode_keys(request.keys),
                             .archive_identity = archive_identity_,
                             .archive_timeout = options_.timeout};
    if (archived_sizes_.contains(peer_id)) {
      for (const auto& [id, size] : archived_sizes_.at(peer_id)) {
        round.archived_segments.push_back({id.time_since_epoch().count(), size});
      }
    }
    return {filter.account,
            filter.session_id,
            filter.gateway_id,
            encode_minute(filter.minutes.start),
            encode_minute(filter.minutes.end),
            filter.needs_every_minute,
            std::move(round)};
  }

  [[nodiscard]] PeerReply call_when_idle(const FleetMember& peer, const LedgerRequest& request) const {
    const Timestamp deadline = get_monotonic_time() + std::min(options_.timeout, kMaxBusyPeerWait);
    while (true) {
      try {
        return call_ledger_peer_(peer, request);
      } catch (const std::runtime_error& error) {
        if (error.what() != kTooManyLedgerQueries || get_monotonic_time() >= deadline) throw;
      }
      std::this_thread::sleep_for(generate_random_delay(kMaxBusyPeerRetryDelay));
    }
  }

  /// Halves the list of keys until each request and each reply fits one message.
  StoreReply read_peer(const FleetMember& peer, StoreRequest request, std::atomic<std::size_t>& entry_count) const {
    StoreReply result{.has_all_entries = true};
    std::size_t max_key_count = request.round == StoreRound::minutes ? kFirstMinutesKeyCount : kMaxRequestKeyCount;
    for (std::vector key_lists{request.keys}; !key_lists.empty() && entry_count <= request.max_entry_count;) {
      request.keys = key_lists.back();
      key_lists.pop_back();
      if (request.keys.size() > max_key_count && push_key_halves(key_lists, request.keys)) continue;
      const Timestamp start_time = get_monotonic_time();
      PeerReply reply = call_when_idle(peer, encode_request(peer.addresses.gateway_id, request));
      const bool is_quick = get_monotonic_time() - start_time < kMaxQuickReplyDuration;
      if (is_quick) max_key_count = std::clamp((2 * request.keys.size()) + 1, max_key_count, kMaxRequestKeyCount);
      if (!reply.ledger_round) {
        if (request.round != StoreRound::keys) throw PeerReplyError("it was rolled back during the query");
        return {.entries = std::move(reply.ledger_entries), .needs_boundaries_round = true};
      }
      LedgerRoundReply& round = *reply.ledger_round;
      if (round.exceeds_entry_limit) {
        if (!push_key_halves(key_lists, request.keys))
          throw PeerReplyError("one connection has too many minutes for a reply; shorten the time range");
        continue;
      }
      entry_count += reply.ledger_entries.size();
      result.merge_reply({decode_keys(round.keys), std::move(reply.ledger_entries), round.has_all_entries,
                          decode_keys(round.expired_keys), std::move(round.gaps), std::move(round.runs),
                          std::move(round.omitted_spans)},
                         request);
    }
    return result;
  }

  StoreReply read_peer_of_any_release(const FleetMember& peer, const StoreRequest& request,
                                      std::atomic<std::size_t>& entry_count) const {
    const GatewayId peer_id = peer.addresses.gateway_id;
    const LegacyLedgerCall call_legacy_peer = [&](const LedgerFilter& filter) {
      LedgerRequest legacy_request = encode_request(peer_id, {filter});
      legacy_request.round.reset();
      return call_when_idle(peer, legacy_request).ledger_entries;
    };
    // Release 0.2.0 also sends the entries of a shared archive, and cannot tell its identity.
    const bool shares_archive = archived_sizes_.contains(peer_id);
    try {
      if (request.round == StoreRound::boundaries) {
        return {.entries = read_legacy_boundaries(call_legacy_peer, request), .has_all_entries = true};
      }
      StoreReply reply = read_peer(peer, request, entry_count);
      if (!reply.needs_boundaries_round) return reply;
      if (!shares_archive || reply.entries.size() * peers_.size() <= kMaxDuplicateEntryCount) {
        reply.has_all_entries = request.filter.minutes == MinuteRange{};
        reply.needs_boundaries_round = !reply.has_all_entries;
        return reply;
      }
    } catch (const PeerReplyError& error) {
      if (!is_legacy_entry_limit_error(error) || (!shares_archive && request.round != StoreRound::keys)) throw;
      if (!shares_archive) {
        StoreReply reply{.entries = read_legacy_range(call_legacy_peer, request.filter, request.max_entry_count),
                         .has_all_entries = request.filter.minutes == MinuteRange{}};
        reply.needs_boundaries_round = !reply.has_all_entries;
        entry_count += reply.entries.size();
        return reply;
      }
    }
    return {.entries = read_legacy_log(call_legacy_peer, request.filter), .has_all_entries = true};
  }

  std::string archive_;
  SqlOptions options_;
  std::vector<FleetMember> peers_;
  LedgerPeerCall call_ledger_peer_;
  std::map<GatewayId, std::uint64_t> run_numbers_;
  // The first round of a query sets the rest.
  std::vector<FleetMember> pending_peers_;
  std::vector<FleetMember> legacy_peers_;  // Those that need StoreRound::boundaries.
  std::string archive_identity_;
  std::map<GatewayId, WatermarkSizes> archived_sizes_;
};

}  // namespace

PeerReply answer_ledger_request(const LedgerSources& sources, const std::string& known_archive_identity,
                                const LedgerRequest& request, std::size_t max_entry_count) {
  const std::filesystem::path& data_directory = sources.data_directories.front();
  check_archive_migration({data_directory, sources.archive});
  if (!request.round) return answer_legacy_request(sources, request, max_entry_count);
  const LedgerRoundRequest& round = *request.round;
  const std::vector<ConnectionKey> keys = decode_keys(round.keys);
  try {
    StoreReply reply = read_gateway_store(
        sources, known_archive_identity, round,
        {decode_filter(request, round.start_minute, round.end_minute), round.round, keys, max_entry_count});
    std::vector<ConnectionKey> known_keys = keys;
    for (const LedgerEntry& entry : reply.entries) {
      if (keys.empty() && entry.is_handover()) known_keys.push_back(entry.get_key());
    }
    std::ranges::move(ExpiredKeyMirror(data_directory).find_keys(known_keys), std::back_inserter(reply.expired_keys));
    return {.ledger_entries = std::move(reply.entries),
            .ledger_round = LedgerRoundReply{false, encode_keys(reply.keys), reply.has_all_entries,
                                             encode_keys(reply.expired_keys), std::move(reply.gaps),
                                             read_gateway_runs(data_directory), std::move(reply.omitted_spans)}};
  } catch (const EntryLimitError&) {
    return {.ledger_round = LedgerRoundReply{.exceeds_entry_limit = true}};
  }
}

PeerLister create_peer_lister(std::function<std::vector<FleetMember>()> list_peers) {
  return [list_peers = std::move(list_peers)]() -> std::optional<std::set<GatewayId>> {
    try {
      std::set<GatewayId> ids;
      for (const FleetMember& peer : list_peers()) ids.insert(peer.addresses.gateway_id);
      return ids;
    } catch (const std::runtime_error&) {
      return std::nullopt;  // Queries fail with the same error.
    }
  };
}

StoreReader create_peer_reader(const LedgerSources& sources, std::vector<FleetMember> peers,
                               LedgerPeerCall call_ledger_peer) {
  return PeerReader(sources, std::move(peers), std::move(call_ledger_peer));
}

}  // namespace vuora
