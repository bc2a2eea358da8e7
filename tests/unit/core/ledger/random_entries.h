#pragma once

#include <random>

#include "core/ledger/test_records.h"

namespace vuora {

/// Returns an entry whose records need not be consistent with each other or in themselves.
inline LedgerEntry draw_entry(std::mt19937_64& random, const ConnectionIdentity& identity = kIdentity) {
  const auto draw_traffic = [&]() -> Traffic {
    if (random() % 8 != 0) return make_traffic(static_cast<std::int64_t>(random() % 12));
    return {static_cast<std::int64_t>(random()) >> (random() % 64),
            {static_cast<std::int64_t>(random()) >> (random() % 64)}};
  };
  const auto draw_counters = [&] { return ReceiveCounters{draw_traffic(), draw_traffic(), draw_traffic()}; };
  LedgerEntry entry{.time = kFirstMinute + std::chrono::minutes{random() % 10}, .account = "acme"};
  if (random() % 4 != 0) {
    GatewayRecord record{.identity = identity, .version = random() % 4, .is_closed = random() % 4 == 0};
    record.transport = {.sent = draw_traffic(), .confirmed = draw_counters()};
    for (Traffic& traffic : record.transport.recovered.values) traffic = draw_traffic();
    for (Traffic& traffic : record.transport.discarded.values) traffic = draw_traffic();
    entry.gateway = {record, kEnumValues<RecordOrigin>[random() % kEnumSize<RecordOrigin>],
                     make_traffic(random() % 2 == 0 ? 0 : 3)};
  }
  if (!entry.gateway || random() % 2 == 0) {
    entry.client = {.identity = identity,
                    .version = random() >> (random() % 64),
                    .is_closed = random() % 4 == 0,
                    .counters = draw_counters(),
                    .shown_frame_count = random(),
                    .observed_seconds = static_cast<std::uint32_t>(random()),
                    .smooth_seconds = static_cast<std::uint32_t>(random())};
  }
  return entry;
}

}  // namespace vuora
