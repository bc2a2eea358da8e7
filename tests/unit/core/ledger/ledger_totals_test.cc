#include "core/ledger/ledger_totals.h"

#include <gtest/gtest.h>

#include "core/ledger/test_records.h"

namespace vuora {
namespace {

TEST(LedgerTotalsTest, SplitsSentTrafficByStateAndCause) {
  GatewayRecord record = make_gateway_record(100, make_counters(90, 80));
  record.transport.confirmed.overflowed = make_traffic(4);
  record.transport.recovered[DropCause::network_loss] = make_traffic(5);

  const LedgerTotals totals = derive_totals(make_entry(record, RecordOrigin::live));

  EXPECT_EQ(totals.sent, make_traffic(100));
  EXPECT_EQ(totals.delivered, make_traffic(80));
  EXPECT_EQ(totals.recovered[DropCause::network_loss], make_traffic(5));
  EXPECT_EQ(totals.dropped[DropCause::network_loss], make_traffic(1));
  EXPECT_EQ(totals.dropped[DropCause::client_socket_overflow], make_traffic(4));
  EXPECT_EQ(totals.in_flight, make_traffic(10));
  EXPECT_EQ(totals.open_record_count, 1);
}

TEST(LedgerTotalsTest, AddsQuicControlPacketsWhoseFateIsUnknownOnceTheRecordHasEnded) {
  GatewayRecord record = make_gateway_record(100, make_counters(100, 100));
  record.quic_control.value = {.sent = make_traffic(5), .delivered = make_traffic(4)};
  EXPECT_EQ(derive_totals(make_entry(record, RecordOrigin::live)).in_flight, make_traffic(1));

  const LedgerTotals totals = derive_totals(make_entry(record, RecordOrigin::final));
  EXPECT_EQ(totals.sent, make_traffic(105));
  EXPECT_EQ(totals.delivered, make_traffic(104));
  EXPECT_EQ(totals.dropped[DropCause::unknown], make_traffic(1));
  EXPECT_EQ(totals.incomplete_record_count, 0);
}

TEST(LedgerTotalsTest, RecordsUncoveredTrafficAsUnknownOnceTheGatewayIsGone) {
  for (const RecordOrigin origin : {RecordOrigin::interrupted, RecordOrigin::handover, RecordOrigin::final}) {
    const LedgerTotals totals = derive_totals(make_entry(make_gateway_record(100, make_counters(90, 90)), origin));
    EXPECT_EQ(totals.in_flight, Traffic{});
    EXPECT_EQ(totals.dropped[DropCause::unknown], make_traffic(10));
    EXPECT_EQ(totals.incomplete_record_count, origin == RecordOrigin::final ? 0 : 1);
  }
}

TEST(LedgerTotalsTest, FrameCountsOfAnEndedEpochAreIncompleteWithoutTheClientsFinalRecord) {
  const ConnectionIdentity identity{.connection_id = 1, .epoch = 1};
  EXPECT_EQ(
      derive_totals(make_entry(make_gateway_record(1, {}, identity), RecordOrigin::live)).incomplete_frame_record_count,
      0);
  LedgerEntry entry = make_entry(make_closed_record(1, identity), RecordOrigin::final);
  entry.client = ClientRecord{.identity = identity};
  EXPECT_EQ(derive_totals(entry).incomplete_frame_record_count, 1);
  entry.client->is_closed = true;
  EXPECT_EQ(derive_totals(entry).incomplete_frame_record_count, 0);
}

TEST(LedgerTotalsTest, RecordsUnsettledGapAsInFlightAndThenAsUnknown) {
  GatewayRecord record = make_gateway_record(100, make_counters(100, 97));
  record.transport.confirmed.unsettled.value = make_traffic(2);

  EXPECT_EQ(derive_totals(make_entry(record, RecordOrigin::live)).in_flight, make_traffic(2));
  const LedgerTotals totals = derive_totals(make_entry(record, RecordOrigin::final));
  EXPECT_EQ(totals.dropped[DropCause::network_loss], make_traffic(1));
  EXPECT_EQ(totals.dropped[DropCause::unknown], make_traffic(2));
}

TEST(LedgerTotalsTest, LateAcknowledgmentCorrectsLossAndRecovery) {
  GatewayRecord record = make_gateway_record(100, make_counters(90, 85));
  record.transport.recovered[DropCause::network_loss] = make_traffic(5);
  LedgerEntry entry = make_entry(record, RecordOrigin::final);
  entry.client = make_client_record(100, 98);

  const LedgerTotals totals = derive_totals(entry);

  EXPECT_EQ(totals.delivered, make_traffic(98));
  EXPECT_EQ(sum_causes(totals.recovered), make_traffic(2));
  EXPECT_EQ(sum_causes(totals.dropped), Traffic{});
}

TEST(LedgerTotalsTest, IgnoresNegativeIntent) {
  LedgerEntry entry = make_entry(make_gateway_record(0, {}), RecordOrigin::final);
  entry.gateway.value().intent = make_traffic(-1);
  entry.client = make_client_record(-1, -1);
  EXPECT_EQ(derive_totals(entry).sent, Traffic{});
}

TEST(LedgerTotalsTest, CountsAnIntentOnlyAsFarAsTheClientCoveredIt) {
  struct Case {
    std::int64_t covered_count;
    std::int64_t expected_sent_count;
    std::int64_t expected_incomplete_count;
  };
  LedgerEntry entry = make_entry(make_gateway_record(100), RecordOrigin::final);
  entry.gateway.value().intent = make_traffic(12);
  for (const Case& test_case : {Case{100, 100, 1}, Case{105, 105, 1}, Case{112, 112, 0}, Case{113, 100, 1}}) {
    entry.client = make_client_record(test_case.covered_count, test_case.covered_count);
    EXPECT_EQ(derive_totals(entry).sent, make_traffic(test_case.expected_sent_count));
    EXPECT_EQ(derive_totals(entry).incomplete_record_count, test_case.expected_incomplete_count);
  }
}

TEST(LedgerTotalsTest, ClientRecordSettlesTheTailOfALostHost) {
  LedgerEntry entry = make_entry(make_gateway_record(100), RecordOrigin::handover);
  entry.client = make_client_record(140, 139);
  for (const LedgerEntry& copy : {entry, LedgerEntry{.client = entry.client}}) {
    const LedgerTotals totals = derive_totals(copy);
    EXPECT_EQ(totals.sent, make_traffic(140));
    EXPECT_EQ(totals.delivered, make_traffic(139));
    EXPECT_EQ(totals.incomplete_record_count, 1);
  }
}

TEST(LedgerTotalsTest, ClientRecordNeitherRaisesSentNorRetractsFeedback) {
  LedgerEntry entry = make_entry(make_closed_record(100), RecordOrigin::final);
  const LedgerTotals expected_totals = derive_totals(entry);
  for (const ClientRecord& record :
       {make_client_record(101, 101), make_client_record(100, 5), make_client_record(100, 101)}) {
    entry.client = record;
    EXPECT_EQ(derive_totals(entry), expected_totals);
  }
}

TEST(LedgerTotalsTest, SumSaturates) {
  LedgerTotals totals{.shown_frame_count = 1};
  for (int doubling = 0; doubling < 70; ++doubling) totals += totals;
  EXPECT_EQ(totals.shown_frame_count, std::numeric_limits<std::int64_t>::max());
}

TEST(LedgerTotalsTest, MainBottleneckIsTheLongestLimitation) {
  LedgerTotals totals;
  totals.bottleneck_seconds[Bottleneck::none] = 50;
  EXPECT_EQ(totals.get_main_bottleneck(), Bottleneck::none);
  totals.bottleneck_seconds[Bottleneck::encoder] = 3;
  totals.bottleneck_seconds[Bottleneck::access_link] = 7;
  EXPECT_EQ(totals.get_main_bottleneck(), Bottleneck::access_link);
}

TEST(LedgerTotalsTest, CountsUnknownApartFromSentExceptInAnEndpointsCopy) {
  GatewayRecord record = make_gateway_record(100, make_counters(90, 90));
  record.transport.unreported.value = make_traffic(9);
  EXPECT_EQ(derive_totals(make_entry(record, RecordOrigin::final)).dropped[DropCause::unknown], make_traffic(9));
  EXPECT_EQ(derive_totals(make_entry(record, RecordOrigin::handover)).dropped[DropCause::unknown], make_traffic(10));
}

TEST(LedgerTotalsTest, ReadsTheDesktopLinkSecondsOfFormat3FromTheVersion) {
  GatewayRecord record = make_closed_record(10);
  record.version += std::uint64_t{7} << 40;
  const LedgerTotals totals = derive_totals(make_entry(record, RecordOrigin::final));
  EXPECT_EQ(totals.bottleneck_seconds[Bottleneck::desktop_link], 7);
  EXPECT_EQ(totals.get_main_bottleneck(), Bottleneck::desktop_link);
}

TEST(LedgerTotalsTest, CountsAudioByDirection) {
  ClientRecord record = make_client_record(1, 1);
  record.downstream_audio = {{.received_count = 50, .repaired_count = 2, .lost_count = 1}};
  record.upstream_audio = {{.received_count = 40}};
  const LedgerTotals totals = derive_totals({.client = record});
  EXPECT_EQ(totals.downstream_audio, (AudioTotals{50, 2, 1}));
  EXPECT_EQ(totals.upstream_audio, (AudioTotals{40, 0, 0}));
}

}  // namespace
}  // namespace vuora
