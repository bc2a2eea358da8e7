#include "core/ledger/connection_history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <span>

#include "core/ledger/random_entries.h"

namespace vuora {
namespace {

ConnectionHistory make_history(const std::vector<LedgerEntry>& entries) {
  ConnectionHistory history;
  for (const LedgerEntry& entry : entries) history.add_entry(entry);
  return history;
}

void expect_invariants(const LedgerTotals& totals) {
  using Counters = std::array<std::int64_t, sizeof(LedgerTotals) / sizeof(std::int64_t)>;
  EXPECT_GE(std::ranges::min(std::bit_cast<Counters>(totals)), 0);
  EXPECT_EQ(totals.sent,
            totals.delivered + sum_causes(totals.recovered) + sum_causes(totals.dropped) + totals.in_flight);
}

TEST(ConnectionHistoryTest, ArbitraryRecordsKeepTheInvariantsInAnyMergeOrder) {
  for (std::uint64_t seed = 0; seed < 5'000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<LedgerEntry> entries(1 + (seed % 12));
    std::ranges::generate(entries, [&] { return draw_entry(random); });
    const ConnectionHistory history = make_history(entries);
    std::ranges::shuffle(entries, random);
    EXPECT_EQ(make_history(entries).get_entries(), history.get_entries());

    LedgerTotals sum;
    for (const auto& [minute, totals] : history.compute_minute_totals()) {
      expect_invariants(totals);
      sum += totals;
    }
    EXPECT_EQ(sum, derive_totals(history.get_latest_entry()));
    EXPECT_EQ(sum.in_flight, Traffic{});
  }
}

TEST(ConnectionHistoryTest, OnlyAFinalRecordRemovesTheAccountInAnyMergeOrder) {
  for (std::uint64_t seed = 0; seed < 500 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    std::vector<LedgerEntry> entries(2 + (seed % 4));
    std::ranges::generate(entries, [&] { return draw_entry(random); });
    const LedgerEntry named_entry = entries.front();
    for (LedgerEntry& entry : std::span(entries).subspan(1)) entry.account.clear();
    std::ranges::shuffle(entries, random);
    const LedgerEntry latest = make_history(entries).get_latest_entry(WallTime::min());
    const bool is_final = latest.gateway && latest.gateway->origin == RecordOrigin::final;
    EXPECT_EQ(latest.account, is_final && latest.gateway != named_entry.gateway ? "" : "acme") << seed;
  }
}

TEST(ConnectionHistoryTest, HandoverCannotOutrankTheGatewaysFinalRecord) {
  const LedgerEntry final_entry = make_entry(make_closed_record(100), RecordOrigin::final);
  const LedgerEntry handover = make_entry(make_closed_record(999), RecordOrigin::handover);
  EXPECT_EQ(make_history({final_entry, handover}).get_latest_entry(), final_entry);
}

TEST(ConnectionHistoryTest, HandoverWithAHigherVersionCannotEraseTraffic) {
  GatewayRecord forged_record = make_closed_record(1);
  forged_record.version = 1'000'000;
  const ConnectionHistory history = make_history(
      {make_entry(make_gateway_record(100), RecordOrigin::live), make_entry(forged_record, RecordOrigin::handover)});
  EXPECT_EQ(derive_totals(history.get_latest_entry()).sent, make_traffic(100));
}

TEST(ConnectionHistoryTest, LiveRecordEndsWhenItIsNoLongerRefreshed) {
  const ConnectionHistory history = make_history({make_entry(make_gateway_record(100), RecordOrigin::live)});
  EXPECT_EQ(derive_totals(history.get_latest_entry(kFirstMinute + 2min)).in_flight, make_traffic(100));
  const LedgerTotals totals = derive_totals(history.get_latest_entry(kFirstMinute + 4min));
  EXPECT_EQ(totals.dropped[DropCause::unknown], make_traffic(100));
  EXPECT_EQ(totals.incomplete_record_count, 1);
}

TEST(ConnectionHistoryTest, LateAcknowledgmentCorrectsThePreviousMinute) {
  const std::vector<MinuteTotals> minutes =
      make_history(
          {make_entry(make_gateway_record(100, make_counters(95, 90)), RecordOrigin::live),
           make_entry(make_gateway_record(200, make_counters(200, 198)), RecordOrigin::final, kFirstMinute + 1min)})
          .compute_minute_totals();
  ASSERT_EQ(minutes.size(), 2);
  EXPECT_EQ(minutes[0].totals.delivered, make_traffic(90));
  EXPECT_EQ(minutes[0].totals.dropped[DropCause::network_loss], make_traffic(2));
  EXPECT_EQ(minutes[0].totals.move_counts[MoveCause::session_start], 1);
  LedgerTotals expected{.sent = make_traffic(108),
                        .delivered = make_traffic(108),
                        .incomplete_frame_record_count = 1,
                        .incomplete_audio_record_count = 1};
  expected.sent_by_kind[TrafficKind::unclassified] = make_traffic(100);
  EXPECT_EQ(minutes[1].totals, expected);
}

// Known issue: 100 datagrams were sent in each minute, and the first minute's last entry was lost with its host.
TEST(ConnectionHistoryTest, TrafficOfALostEntryKeepsItsMinute) {
  const std::vector<MinuteTotals> minutes =
      make_history({make_entry(make_gateway_record(1, make_counters(1, 1)), RecordOrigin::live),
                    make_entry(make_closed_record(200), RecordOrigin::handover, kFirstMinute + 1min)})
          .compute_minute_totals();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(minutes.front().totals.sent, make_traffic(100)), "sent");
}

// The entry does not say when in its minute it was made, so its 21 s may all belong to that minute.
TEST(ConnectionHistoryTest, KnownBugLostStartOfAConnectionOfUnderAMinuteGoesUnnoticed) {
  GatewayRecord record = make_closed_record(200);
  record.bottleneck_seconds[Bottleneck::encoder] = 21;
  ConnectionHistory history = make_history({make_entry(record, RecordOrigin::handover, kFirstMinute + 1min)});
  history.add_start_entry();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(history.find_lost_minutes(kFirstMinute + 1min)), "find_lost_minutes");
}

// Known issue: the network lost the last two datagrams, or the client's last record reached no gateway.
TEST(ConnectionHistoryTest, LossAtTheEndOfAConnectionHasACause) {
  const LedgerTotals totals =
      derive_totals(make_entry(make_gateway_record(100, make_counters(98, 98)), RecordOrigin::final));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(totals.dropped[DropCause::unknown], Traffic{}), "unknown");
}

/// Returns the lost minutes around the end of minute 0 or 1, counted from kFirstMinute.
std::string describe_lost_minutes(RecordOrigin first_origin, CopyTiming timing, RecordOrigin origin, int minute,
                                  std::uint32_t active_seconds) {
  ConnectionHistory history;
  LedgerEntry first = make_entry(make_gateway_record(10), first_origin);
  first.gateway.value().timing = {timing};
  history.add_entry(first);
  GatewayRecord record = make_gateway_record(20);
  record.bottleneck_seconds[Bottleneck::none] = active_seconds;
  history.add_entry(make_entry(record, origin, kFirstMinute + (minute * 1min)));
  std::string text;
  for (const int boundary : {1, 2})
    text += history.find_lost_minutes(kFirstMinute + (boundary * 1min)) ? "lost;" : "whole;";
  return text;
}

TEST(ConnectionHistoryTest, MinutesAreLostIfTrafficMayHaveCrossedTheBoundary) {
  using enum RecordOrigin;
  using enum CopyTiming;
  EXPECT_EQ(describe_lost_minutes(live, minute_end, handover, 3, 100), "whole;lost;");
  EXPECT_EQ(describe_lost_minutes(live, unknown, interrupted, 3, 100), "whole;lost;");
  EXPECT_EQ(describe_lost_minutes(live, within_minute, handover, 1, 30), "lost;whole;");
  EXPECT_EQ(describe_lost_minutes(live, minute_end, final, 3, 170), "whole;lost;");
  EXPECT_EQ(describe_lost_minutes(live, minute_end, live, 3, 180), "whole;lost;");
}

TEST(ConnectionHistoryTest, NeitherAPauseNorALateTailLosesMinutes) {
  using enum RecordOrigin;
  EXPECT_EQ(describe_lost_minutes(live, CopyTiming::minute_end, final, 3, 20), "whole;whole;");
  EXPECT_EQ(describe_lost_minutes(interrupted, CopyTiming::within_minute, handover, 3, 0), "whole;whole;");
}

}  // namespace
}  // namespace vuora
