// Fills an archive with a fleet's history, for timing `vuora ledger`.
// Usage: ledger_history ARCHIVE FIRST_DAY LAST_DAY [DATA_DIRECTORY]   (days of January 2027)
//
// Each day, 30,000 sessions in 300 accounts have a primary and a standby connection from 09:00 to 17:00 UTC, on 40
// gateways. Every minute is stored for account-0, and for the whole fleet until 10:30 on day 22. Other connections have
// only their first and last minute: all minutes of 22 days would be 634 million rows.
//
// With DATA_DIRECTORY, it writes every minute of those days to the log of one full gateway instead, with the last shift
// ending now. The archive then gets the log's watermarks, and only the entries of session 1.

#include <fmt/core.h>

#include <random>

#include "core/ledger/history_log.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/sql_archive.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr std::uint32_t kSessionCount = 30'000;
constexpr std::uint32_t kAccountCount = 300;
constexpr std::uint32_t kGatewayCount = 40;
constexpr std::uint32_t kShiftMinutes = 480;
constexpr int kDetailedDay = 22;
constexpr std::uint32_t kDetailedMinutes = 90;
constexpr std::size_t kBatchEntryCount = 200'000;
constexpr std::uint32_t kGatewaySessionCount = 1'000;
/// A full gateway's segment reaches kMaxSegmentSize in about this time.
constexpr std::uint32_t kSegmentMinutes = 10;

LedgerEntry build_entry(const ConnectionIdentity& identity, Minute shift_start, std::uint32_t minute_count) {
  const bool is_primary = identity.epoch != 0;
  const bool is_closed = minute_count == kShiftMinutes;
  const std::uint32_t active_seconds = is_primary ? minute_count * 60 : 0;
  const auto scale_traffic = [&](std::int64_t datagrams_per_minute) {
    const std::int64_t count = datagrams_per_minute * minute_count / (is_primary ? 1 : 100);
    return Traffic{count, {count * (is_primary ? 1'400 : 120)}};
  };
  const ReceiveCounters counters{scale_traffic(43'000), scale_traffic(42'800)};
  GatewayRecord gateway{.identity = identity,
                        .version = minute_count * 7'000UL,
                        .is_closed = is_closed,
                        .transport = {.sent = counters.covered, .confirmed = counters}};
  gateway.transport.recovered[DropCause::network_loss] = gateway.transport.retransmitted = scale_traffic(190);
  gateway.transport.discarded[DiscardCause::shed] = scale_traffic(20);
  gateway.bottleneck_seconds[Bottleneck::encoder] = active_seconds;
  const ClientRecord client{.identity = identity,
                            .version = minute_count * 60UL,
                            .is_closed = is_closed,
                            .counters = counters,
                            .shown_frame_count = active_seconds * 60UL,
                            .observed_seconds = active_seconds,
                            .smooth_seconds = active_seconds};
  return {shift_start + ((minute_count - 1) * 1min), fmt::format("account-{}", identity.session_id % kAccountCount),
          GatewayCopy{gateway, is_closed ? RecordOrigin::final : RecordOrigin::live}, client};
}

void write_day(SqlArchive& archive, int day) {
  const Minute shift_start = std::chrono::sys_days{std::chrono::year{2027} / 1 / day} + 9h;
  std::mt19937_64 random(day);
  std::vector<LedgerEntry> entries;
  for (std::uint32_t index = 0; index < 2 * kSessionCount; ++index) {
    const ConnectionIdentity identity{random(), index / 2, static_cast<GatewayId>(random() % kGatewayCount), index % 2};
    const std::uint32_t fleet_minute_count = day == kDetailedDay ? kDetailedMinutes : 1;
    const std::uint32_t minute_count = identity.session_id % kAccountCount == 0 ? kShiftMinutes : fleet_minute_count;
    for (std::uint32_t count = 1; count <= minute_count; ++count) {
      entries.push_back(build_entry(identity, shift_start, count));
    }
    entries.push_back(build_entry(identity, shift_start, kShiftMinutes));
    if (entries.size() >= kBatchEntryCount) archive.write_batch(0, std::exchange(entries, {}), {});
  }
  archive.write_batch(0, entries, {});
}

void write_log_day(SqlArchive& archive, HistoryLog& log, Minute shift_start) {
  const std::uint64_t first_connection_id = shift_start.time_since_epoch().count() * kGatewaySessionCount;
  std::vector<LedgerEntry> entries;
  for (std::uint32_t minute_count = 1; minute_count <= kShiftMinutes; ++minute_count) {
    for (std::uint32_t index = 0; index < 2 * kGatewaySessionCount; ++index) {
      entries.push_back(build_entry({first_connection_id + index, index / 2, 0, index % 2}, shift_start, minute_count));
    }
    if (minute_count % kSegmentMinutes != 0) continue;
    const SegmentFile segment = log.write_segment(entries, entries.front().time);
    const Watermark watermark{segment.size, {entries.front().get_minute(), entries.back().get_minute() + 1min}};
    std::erase_if(entries, [](const LedgerEntry& entry) { return entry.get_identity().session_id != 1; });
    archive.write_batch(0, std::exchange(entries, {}), {{segment.id, watermark}});
  }
}

void write_log(SqlArchive& archive, const std::filesystem::path& data_directory, int day_count) {
  create_directories(get_ledger_directory(data_directory));
  FileStorage storage(get_ledger_directory(data_directory));
  HistoryLog log(storage, 0);
  for (int age = day_count - 1; age >= 0; --age) {
    write_log_day(archive, log, floor_to_minute(get_wall_time() - std::chrono::days{age} - kShiftMinutes * 1min));
  }
}

}  // namespace
}  // namespace vuora

int main(int argc, char** argv) try {
  if (argc != 4 && argc != 5)
    throw std::invalid_argument("usage: ledger_history ARCHIVE FIRST_DAY LAST_DAY [DATA_DIRECTORY]");
  vuora::SqlArchive archive(argv[1], {.is_writer = true});
  const int first_day = std::stoi(argv[2]);
  const int last_day = std::stoi(argv[3]);
  if (argc == 5) {
    vuora::write_log(archive, argv[4], last_day - first_day + 1);
  } else {
    for (int day = first_day; day <= last_day; ++day) vuora::write_day(archive, day);
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
