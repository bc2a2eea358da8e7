// Expected failures, one for each loss that journal/leads-ledger-storage.md leaves open. The gateway has no peer.

#include <gtest/gtest-spi.h>

#include "core/ledger/entry_backlog.h"
#include "core/ledger/ledger_fixture.h"
#include "core/protocol/codec.h"

namespace vuora {
namespace {

using KnownLedgerLossTest = LedgerFixture;

TEST_F(KnownLedgerLossTest, HostLossTogetherWithBothEndpointsKeepsCountsOver100MillisecondsOld) {
  open_connection(100);
  advance_time(5s);
  slots_.back()->write_gateway_record(make_gateway_record(200, {}, {1, 7, 1, 1}));
  advance_time(200ms);
  restart_ledger(Failure::disk);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_archive_totals().sent.datagram_count, 200), "Which is: 100");
}

TEST_F(KnownLedgerLossTest, PowerLossTogetherWithBothEndpointsKeepsCountsOver100MillisecondsOld) {
  open_connection(100);
  advance_time(100ms);
  slots_.back()->write_gateway_record(make_gateway_record(200, {}, {1, 7, 1, 1}));
  advance_time(500ms);
  restart_ledger(Failure::power);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_log_totals().sent.datagram_count, 200), "Which is: 100");
}

TEST_F(KnownLedgerLossTest, LongOutageOfDiskAndArchiveKeepsEveryMinute) {
  EntryBacklog backlog;
  const LedgerEntry entry = make_entry(make_gateway_record(1), RecordOrigin::live);
  ASSERT_TRUE(backlog.append_batch(BatchKind::minute, std::vector(EntryBacklog::kMaxEntryCount / 2, entry), {}));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(backlog.append_batch(BatchKind::minute, {entry}, {})), "append_batch");
}

TEST_F(KnownLedgerLossTest, TrafficAfterAClockStepKeepsItsMinute) {
  now_.wall += 1h;
  advance_time(1s);
  add_closed_connection(100);
  advance_time(3s);
  const Minute minute = archive_.get_contents().at({7, 1}).get_latest_entry().get_minute();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ((minute - kFirstMinute).count(), 0), "Which is: 60");
}

TEST_F(KnownLedgerLossTest, FalseTailFromAnEndpointIsNotBooked) {
  open_connection(100);
  advance_time(5s);
  restart_ledger(Failure::disk);
  ASSERT_TRUE(store_handover(make_gateway_record(999, {}, {1, 7, 1, 1})));
  advance_time(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_archive_totals().sent.datagram_count, 100), "Which is: 999");
}

TEST_F(KnownLedgerLossTest, DecoderOfTheFirstReleaseReadsANewEntry) {
  LedgerEntry entry = make_entry(make_closed_record(100), RecordOrigin::final);
  entry.gateway.value().record.transport.video.value = make_traffic(100);
  const auto decoded =
      Decoder(Encoder().encode_message(entry), kFormat2Layout.format_version).decode_value<LedgerEntry>();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(decoded && decoded->gateway && decoded->gateway->origin == RecordOrigin::final),
                          "decoded");
}

}  // namespace
}  // namespace vuora
