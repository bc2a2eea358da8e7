#pragma once

#include "core/ledger/connection_history.h"

namespace vuora {

inline constexpr Minute kFirstMinute = std::chrono::sys_days{std::chrono::year{2027} / 1 / 4} + 9h;
inline constexpr ConnectionIdentity kIdentity{
    .connection_id = 0xfedc'ba98'7654'3210, .session_id = 7, .gateway_id = 1, .epoch = 1};

constexpr Traffic make_traffic(std::int64_t datagram_count) { return {datagram_count, {datagram_count * 1'266}}; }

constexpr ReceiveCounters make_counters(std::int64_t covered_count, std::int64_t received_count) {
  return {.covered = make_traffic(covered_count), .received = make_traffic(received_count)};
}

inline GatewayRecord make_gateway_record(std::int64_t sent_count, ReceiveCounters confirmed = {},
                                         const ConnectionIdentity& identity = kIdentity) {
  return {.identity = identity,
          .version = static_cast<std::uint64_t>(sent_count),
          .transport = {.sent = make_traffic(sent_count), .confirmed = confirmed}};
}

inline GatewayRecord make_closed_record(std::int64_t sent_count, const ConnectionIdentity& identity = kIdentity) {
  GatewayRecord record = make_gateway_record(sent_count, make_counters(sent_count, sent_count), identity);
  record.is_closed = true;
  return record;
}

inline ClientRecord make_client_record(std::int64_t covered_count, std::int64_t received_count) {
  return {.identity = kIdentity,
          .version = static_cast<std::uint64_t>(received_count),
          .counters = make_counters(covered_count, received_count)};
}

inline LedgerEntry make_entry(const GatewayRecord& record, RecordOrigin origin, Minute minute = kFirstMinute) {
  return {.time = minute, .account = "acme", .gateway = GatewayCopy{record, origin}};
}

inline LedgerTotals sum_contents(const LedgerContents& contents) {
  LedgerTotals totals;
  for (const auto& [key, history] : contents) totals += derive_totals(history.get_latest_entry());
  return totals;
}

}  // namespace vuora
