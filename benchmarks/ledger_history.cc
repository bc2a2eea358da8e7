// Fills an archive with a fleet's history, for timing `vuora ledger`.
// Usage: ledger_history ARCHIVE FIRST_DAY LAST_DAY   (days of January 2027)
//
// Each day, 30,000 sessions in 300 accounts have a primary and a standby connection from 09:00 to 17:00 UTC, on 40
// gateways. Every minute is stored for account-0, and for the whole fleet until 10:30 on day 22. Other connections have
// only their first and last minute: all minutes of 22 days would be 634 million rows.

#include <fmt/core.h>

#include <random>

#include "archive/sql_archive.h"

namespace vuora {
namespace {

constexpr std::uint32_t kSessionCount = 30'000;
constexpr std::uint32_t kAccountCount = 300;
constexpr std::uint32_t kGatewayCount = 40;
constexpr std::uint32_t kShiftMinutes = 480;
constexpr int kDetailedDay = 22;
constexpr std::uint32_t kDetailedMinutes = 90;
constexpr std::size_t kBatchEntryCount = 200'000;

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

}  // namespace
}  // namespace vuora

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: ledger_history ARCHIVE FIRST_DAY LAST_DAY");
  vuora::SqlArchive archive(argv[1], {.is_writer = true});
  for (int day = std::stoi(argv[2]); day <= std::stoi(argv[3]); ++day) vuora::write_day(archive, day);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
