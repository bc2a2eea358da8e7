// Uploads one gateway's part of a shift, from 09:00 to 17:00 UTC on 2027-01-04, for ledger_shift.py.
// Usage: ledger_shift ARCHIVE GATEWAY_ID SESSION_COUNT MINUTES_PER_UPLOAD
//
// Each session has a primary of 4 to 25 Mbps, whose rate varies by the minute, and an idle standby. A third of the
// links lose packets, and later repairs correct their counts. It prints the wire bytes delivered by the end of each
// minute.

#include <fmt/core.h>

#include <random>

#include "gateway/archive/sql_archive.h"

namespace vuora {
namespace {

constexpr int kShiftMinuteCount = 480;
constexpr Minute kShiftStart = std::chrono::sys_days{std::chrono::year{2027} / 1 / 4} + 9h;
constexpr std::uint64_t kShiftAccountCount = 300;
/// Autovacuum would not keep up with this speed. By default, it would run about every two minutes.
constexpr int kVacuumMinuteCount = 5;

class ShiftConnection {
 public:
  ShiftConnection(const ConnectionIdentity& identity, std::mt19937_64& random)
      : gateway_{.identity = identity},
        client_{.identity = identity},
        mean_datagram_count_(20'000 + static_cast<std::int64_t>(random() % 105'000)),
        is_lossy_(random() % 3 == 0) {}

  LedgerEntry run_minute(int minute_index, std::mt19937_64& random) {
    const auto draw_traffic = [&](std::int64_t mean_count, std::int64_t mean_size) {
      const std::int64_t count = (mean_count / 2) + static_cast<std::int64_t>(random() % (mean_count + 1));
      return Traffic{count, {(count * (mean_size - 8)) + static_cast<std::int64_t>(random() % ((count * 16) + 1))}};
    };
    TransportCounters& transport = gateway_.transport;
    const bool is_primary = gateway_.identity.epoch != 0;
    transport.messages.value += draw_traffic(is_primary ? 4'000 : 60, 120);
    if (is_primary) {
      transport.video.value += draw_traffic(mean_datagram_count_, 1'400);
      transport.discarded[DiscardCause::shed] += draw_traffic(random() % 8 == 0 ? 200 : 0, 1'400);
      const auto encoder_seconds = static_cast<std::uint32_t>(random() % 61);
      gateway_.bottleneck_seconds[Bottleneck::encoder] += encoder_seconds;
      gateway_.bottleneck_seconds[Bottleneck::none] += 60 - encoder_seconds;
      client_.shown_frame_count += 3'000 + (random() % 600);
      client_.smooth_seconds = client_.observed_seconds += 60;
    }
    Traffic unrepaired;
    if (is_primary && is_lossy_) {
      const Traffic repaired = draw_traffic(mean_datagram_count_ / 100, 1'400);
      transport.recovered[DropCause::network_loss] += repaired;
      transport.retransmitted += repaired;
      transport.parity += draw_traffic(mean_datagram_count_ / 30, 1'400);
      client_.lost_frame_counts[LossReason::late] += random() % 3;
      lost_ += draw_traffic(random() % 10 == 0 ? 2 : 0, 1'400);
      unrepaired = lost_ + draw_traffic(3, 1'400);
    }
    gateway_.is_closed = client_.is_closed = minute_index == kShiftMinuteCount - 1;
    transport.sent = transport.video.value + transport.messages.value + transport.retransmitted + transport.parity;
    transport.unreported.value = draw_traffic(is_primary && !gateway_.is_closed ? 40 : 0, 1'400);
    transport.confirmed.covered = transport.sent - *transport.unreported.value;
    transport.confirmed.received =
        transport.confirmed.covered - transport.recovered[DropCause::network_loss] - unrepaired;
    client_.counters = transport.confirmed;
    gateway_.version += (is_primary ? 10'000 : 100) + (random() % 100);
    client_.version += 60;
    return {kShiftStart + (minute_index * 1min),
            fmt::format("account-{}", gateway_.identity.session_id % kShiftAccountCount),
            GatewayCopy{gateway_, gateway_.is_closed ? RecordOrigin::final : RecordOrigin::live}, client_};
  }

 private:
  GatewayRecord gateway_;
  ClientRecord client_;
  std::int64_t mean_datagram_count_;
  bool is_lossy_;
  Traffic lost_;
};

void upload_shift(const std::string& location, GatewayId gateway_id, std::uint64_t session_count,
                  int minutes_per_upload) {
  std::mt19937_64 random(gateway_id);
  std::vector<ShiftConnection> connections;
  for (std::uint64_t index = 0; index < 2 * session_count; ++index) {
    const SessionId session_id = (gateway_id * session_count) + (index / 2);
    connections.emplace_back(ConnectionIdentity{random(), session_id, gateway_id, static_cast<Epoch>(index % 2)},
                             random);
  }
  SqlArchive archive(location, {.is_writer = true, .timeout = 10min});
  std::vector<LedgerEntry> entries;
  for (int minute_index = 0; minute_index < kShiftMinuteCount; ++minute_index) {
    std::int64_t delivered_size = 0;
    for (ShiftConnection& connection : connections) {
      entries.push_back(connection.run_minute(minute_index, random));
      delivered_size += entries.back().client.value().counters.received.wire_bytes.count;
    }
    fmt::print("{}\n", delivered_size);
    if ((minute_index + 1) % minutes_per_upload == 0) archive.write_batch(gateway_id, std::exchange(entries, {}), {});
    if (minutes_per_upload == 1 && minute_index % kVacuumMinuteCount == 0)
      open_sql_connection(location, {})->execute_statement("VACUUM (ANALYZE)", {}, {});
  }
  archive.write_batch(gateway_id, entries, {});
}

}  // namespace
}  // namespace vuora

int main(int argc, char** argv) try {
  if (argc != 5) throw std::invalid_argument("usage: ledger_shift ARCHIVE GATEWAY_ID SESSION_COUNT MINUTES_PER_UPLOAD");
  vuora::upload_shift(argv[1], std::stoul(argv[2]), std::stoull(argv[3]), std::max(std::stoi(argv[4]), 1));
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
