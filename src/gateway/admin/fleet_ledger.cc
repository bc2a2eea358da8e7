#include "gateway/admin/fleet_ledger.h"

#include <thread>

#include "gateway/archive/archive_list.h"
#include "gateway/peers/fleet.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Duration kMaxUploadWait = 20s;
/// The gateways that keep no connection open one for their upload, and the server has about 30 to spare by default.
constexpr std::size_t kMaxConcurrentUploadCount = 24;
/// A query may read a standby of the database.
constexpr Duration kMaxReplicationWait = 1s;
/// A running gateway records its progress within 30 s of each minute's end.
constexpr Duration kMaxArchiveLag = 2min;

struct UploadResult {
  std::optional<std::uint64_t> receipt;
  bool has_answered = false;
  std::string error = "this gateway's list of the fleet lacks it";
};

struct UploadResults {
  std::map<GatewayId, UploadResult> by_gateway;
  std::map<GatewayId, std::uint64_t> run_numbers;

  void add_runs(const std::vector<GatewayRun>& runs) {
    for (const auto& [id, run_number] : runs) run_numbers[id] = std::max(run_numbers[id], run_number);
  }
};

ArchiveCoverage read_coverage(const LedgerQuery& query) {
  return {query.sources.archive, query.sources.get_sql_options(), query.now};
}

UploadResults request_uploads(const LedgerQuery& query, const LedgerFleet& fleet) {
  std::vector<FleetMember> gateways = fleet.gateways;
  if (query.filter.minutes.end != Minute::max()) {
    const ArchiveCoverage coverage = read_coverage(query);
    std::erase_if(gateways, [&](const FleetMember& gateway) {
      return coverage.has_uploads_before(gateway.addresses.gateway_id, query.filter.minutes.end);
    });
  }
  const UploadRequest request{query.filter.session_id, std::min(query.sources.archive_timeout, kMaxUploadWait)};
  UploadResults results;
  results.add_runs(read_gateway_runs(fleet.data_directory));
  std::mutex mutex;
  const auto request_upload = [&](const FleetMember& gateway) {
    UploadResult result;
    UploadReply reply;
    try {
      reply = fleet.request_upload(gateway, request);
      result = {reply.receipt, true, "it uploads to another archive, or this one is a standby that lags"};
    } catch (const std::exception& error) {
      result = {std::nullopt, dynamic_cast<const PeerReplyError*>(&error) != nullptr, error.what()};
    }
    const std::scoped_lock lock(mutex);
    results.by_gateway[gateway.addresses.gateway_id] = std::move(result);
    results.add_runs(reply.runs);
  };
  call_members(gateways, request_upload, kMaxConcurrentUploadCount);
  return results;
}

/// Returns the gap of each gateway whose records the archive may lack.
std::map<GatewayId, std::string> find_gaps(const LedgerQuery& query, UploadResults& results) {
  const Timestamp deadline = get_monotonic_time() + kMaxReplicationWait;
  while (true) {
    const ArchiveCoverage coverage = read_coverage(query);
    for (const auto& [id, progress] : coverage.get_progress()) results.by_gateway.try_emplace(id);
    std::map<GatewayId, std::string> gaps;
    bool lacks_receipt = false;
    for (const auto& [id, result] : results.by_gateway) {
      if (result.receipt && coverage.has_receipt(id, *result.receipt)) continue;
      // The progress of a gateway that has answered may be an earlier process's.
      if (!result.has_answered && coverage.covers_gateway(id, query.filter.minutes.end, results.run_numbers[id]))
        continue;
      gaps[id] = coverage.describe_gap(id, result.error);
      lacks_receipt = lacks_receipt || result.receipt;
    }
    if (!lacks_receipt || get_monotonic_time() >= deadline) return gaps;
    std::this_thread::sleep_for(kMaxReplicationWait / 5);
  }
}

}  // namespace

LedgerGroups run_fleet_query(LedgerQuery query, const LedgerFleet& fleet) {
  UploadResults results = request_uploads(query, fleet);
  // A gateway names its previous archives before its upload.
  check_previous_archives(query.sources.archive, query.sources.get_sql_options(), {&fleet.data_directory, 1});
  std::set<std::string> gaps;
  for (const auto& [id, result] : results.by_gateway) query.current_gateway_ids.insert(id);
  for (const auto& [id, gap] : find_gaps(query, results)) {
    if (id == fleet.local_id && has_ledger_directory(fleet.data_directory)) {
      query.sources.data_directories = {fleet.data_directory};
    } else {
      gaps.insert(gap);
      query.current_gateway_ids.erase(id);
    }
  }
  query.sources.report_gaps(gaps);
  if (gaps.empty()) validate_ledger_sources(query.sources);
  return is_missing_archive(query.sources.archive) ? LedgerGroups{} : run_ledger_query(query);
}

void check_archived_range(const LedgerQuery& query) {
  const ArchiveCoverage coverage = read_coverage(query);
  const Minute end = query.filter.minutes.end <= floor_to_minute(query.now)
                         ? query.filter.minutes.end
                         : floor_to_minute(query.now - kMaxArchiveLag);
  std::set<std::string> gaps;
  for (const auto& [id, progress] : coverage.get_progress()) {
    // A gateway that has just started has recorded no minute yet. Its run's number is its start time.
    const bool is_new = progress.end_minute == Minute{} && WallTime{Duration{progress.run_number}} >= end;
    if (!is_new && !coverage.covers_gateway(id, end))
      gaps.insert(coverage.describe_gap(id, "it has not finished uploading"));
  }
  query.sources.report_gaps(gaps);
}

}  // namespace vuora
