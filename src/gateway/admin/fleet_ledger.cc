#include "gateway/admin/fleet_ledger.h"

#include <fmt/core.h>

#include <thread>

#include "gateway/admin/fleet.h"
#include "gateway/archive/archive_list.h"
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

LedgerFilter decode_filter(const LedgerRequest& request) {
  return {request.account,
          request.session_id,
          request.gateway_id,
          {Minute{std::chrono::minutes{request.start_minute}}, Minute{std::chrono::minutes{request.end_minute}}},
          request.needs_every_minute};
}

StoreReply read_gateway_store(const LedgerSources& sources, const std::string& known_archive_identity,
                              const LedgerRequest& round, const StoreRequest& request) {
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
    }
    const std::vector<FleetMember> peers = std::exchange(pending_peers_, {});
    std::vector<StoreReply> replies(peers.size());
    std::vector<std::optional<std::string>> errors(peers.size());
    std::atomic<std::size_t> entry_count = 0;
    call_members(peers, [&](const FleetMember& peer) {
      try {
        replies[&peer - peers.data()] = read_peer(peer, request, entry_count);
      } catch (const EntryLimitError&) {
        entry_count += request.max_entry_count + 1;
      } catch (const PeerReplyError& error) {
        // The archive's record of this gateway's progress may be from an earlier process.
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
      if (!replies[index].has_all_entries) pending_peers_.push_back(peers[index]);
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
    LedgerRequest encoded{.account = filter.account,
                          .session_id = filter.session_id,
                          .gateway_id = filter.gateway_id,
                          .start_minute = filter.minutes.start.time_since_epoch().count(),
                          .end_minute = filter.minutes.end.time_since_epoch().count(),
                          .needs_every_minute = filter.needs_every_minute,
                          .round = request.round,
                          .keys = encode_keys(request.keys),
                          .archive_identity = archive_identity_,
                          .archive_timeout = options_.timeout};
    if (archived_sizes_.contains(peer_id)) {
      for (const auto& [id, size] : archived_sizes_.at(peer_id)) {
        encoded.archived_segments.push_back({id.time_since_epoch().count(), size});
      }
    }
    return encoded;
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
      LedgerRoundReply& round = reply.ledger_round.value();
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

  std::string archive_;
  SqlOptions options_;
  std::vector<FleetMember> peers_;
  LedgerPeerCall call_ledger_peer_;
  std::map<GatewayId, std::uint64_t> run_numbers_;
  // The first round of a query sets the rest.
  std::vector<FleetMember> pending_peers_;
  std::string archive_identity_;
  std::map<GatewayId, WatermarkSizes> archived_sizes_;
};

}  // namespace

PeerReply answer_ledger_request(const LedgerSources& sources, const std::string& known_archive_identity,
                                const LedgerRequest& request, std::size_t max_entry_count) {
  const std::filesystem::path& data_directory = sources.data_directories.front();
  // The caller has checked a shared archive, to which this gateway has added its previous ones.
  if (request.archive_identity != known_archive_identity || known_archive_identity.empty())
    check_previous_archives(sources.archive, sources.get_sql_options(), sources.data_directories);
  const std::vector<ConnectionKey> keys = decode_keys(request.keys);
  try {
    StoreReply reply = read_gateway_store(sources, known_archive_identity, request,
                                          {decode_filter(request), request.round, keys, max_entry_count});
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

StoreReader create_peer_reader(const LedgerSources& sources, std::vector<FleetMember> peers,
                               LedgerPeerCall call_ledger_peer) {
  return PeerReader(sources, std::move(peers), std::move(call_ledger_peer));
}

}  // namespace vuora
