#include "core/ledger/record_mirror.h"

#include <gtest/gtest-spi.h>

#include "core/ledger/entry_backlog.h"
#include "core/ledger/ledger_fixture.h"

namespace vuora {
namespace {

/// Adds a second gateway with its own disk and archive.
class PeerLedgerTest : public LedgerFixture {
 protected:
  void run_both_gateways(Duration duration) {
    for (; duration > 0s; duration -= kMirrorUpdateInterval) {
      advance_time(kMirrorUpdateInterval, kMirrorUpdateInterval);
      last_update_ = source_.create_update([this](SlotStamps& stamps) { return ledger_->read_slot_entries(stamps); },
                                           now_.monotonic);
      if (last_update_ && !is_host_lost_) peer_.store_mirror_update(*last_update_, now_.monotonic);
      // MirrorSender reports the first update that fails after one has succeeded.
      if (!std::exchange(was_host_lost_, is_host_lost_) && is_host_lost_) ledger_->handle_mirror_interruption();
      peer_.run_tasks(now_);
    }
  }

  void set_sent_count(std::int64_t count) {
    slots_.back()->write_gateway_record(
        make_gateway_record(count, make_counters(count, count), {connection_count_, 7, 1, 1}));
  }

  [[nodiscard]] LedgerContents read_peer_log() const {
    LedgerContents contents;
    read_gateway_ledger({peer_storage_, {}}, contents);
    return contents;
  }

  /// Merges the first connection of both archives.
  [[nodiscard]] LedgerTotals read_archived_totals() const {
    ConnectionHistory history = peer_archive_.get_contents().at({7, 1});
    history.add_history(archive_.get_contents().at({7, 1}));
    return derive_totals(history.get_latest_entry(now_.wall));
  }

  /// Returns the datagrams of the first connection in each minute of the peer's log.
  [[nodiscard]] std::vector<std::int64_t> read_peer_minutes() const {
    std::vector<std::int64_t> counts;
    for (const MinuteTotals& minute : read_peer_log().at({7, 1}).compute_minute_totals()) {
      counts.push_back(minute.totals.sent.datagram_count);
    }
    return counts;
  }

  ByteVector peer_region_ = ByteVector(region_.size());
  MemoryStorage peer_storage_;
  MemoryArchive peer_archive_;
  Ledger peer_{{.gateway_id = 2}, peer_region_, peer_storage_, peer_archive_.get_connector(), now_};
  MirrorSource source_{1};
  std::optional<MirrorUpdate> last_update_;
  bool is_host_lost_ = false;
  bool was_host_lost_ = false;
};

TEST_F(PeerLedgerTest, HostLossTogetherWithBothEndpointsKeepsCountsOver100MillisecondsOld) {
  open_connection(100);
  run_both_gateways(12s);
  open_connection(100);
  run_both_gateways(1s);
  set_sent_count(200);
  run_both_gateways(75ms);
  is_host_lost_ = true;
  run_both_gateways(3s);
  const LedgerTotals totals = derive_totals(read_peer_log().at({7, 2}).get_latest_entry(now_.wall));
  EXPECT_EQ(totals.incomplete_record_count, 1);
  EXPECT_EQ(sum_contents(read_peer_log()).sent, make_traffic(300));
}

TEST_F(PeerLedgerTest, HostLossKeepsTheMinuteThatWasNotUploaded) {
  open_connection(1);
  set_sent_count(100);
  run_both_gateways(61s);
  set_sent_count(130);
  run_both_gateways(1s);
  is_host_lost_ = true;
  run_both_gateways(3s);
  EXPECT_EQ(read_peer_minutes(), (std::vector<std::int64_t>{100, 30}));
}

TEST_F(PeerLedgerTest, KnownBugLossOfAHostWithItsOwnArchiveMergesEarlierMinutes) {
  open_connection(1);
  for (const std::int64_t sent_count : {100, 130, 135}) {
    set_sent_count(sent_count);
    run_both_gateways(sent_count < 135 ? 61s : 1s);
  }
  is_host_lost_ = true;
  run_both_gateways(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_peer_minutes(), (std::vector<std::int64_t>{100, 30, 5})), "{ 130, 5 }");
}

TEST_F(PeerLedgerTest, MirrorThatStopsAfterAHostLossSavesAConnectionThatHadJustClosed) {
  open_connection(100);
  run_both_gateways(1s);
  slots_.clear();
  run_both_gateways(1s);
  is_host_lost_ = true;
  run_both_gateways(300ms);
  peer_.flush_tasks(now_);
  EXPECT_EQ(sum_contents(read_peer_log()).sent, make_traffic(100));
}

TEST_F(PeerLedgerTest, ConnectionStaysOpenAfterItsMirrorWasCutOff) {
  open_connection(100);
  run_both_gateways(1s);
  is_host_lost_ = true;
  run_both_gateways(3s);
  is_host_lost_ = false;
  run_both_gateways(12s);
  LedgerContents contents = read_peer_log();
  SlotStamps stamps;
  for (const LedgerEntry& entry : ledger_->read_slot_entries(stamps)) contents[entry.get_key()].add_entry(entry);
  const LedgerTotals totals = derive_totals(contents.at({7, 1}).get_latest_entry(now_.wall));
  EXPECT_EQ(totals.incomplete_record_count, 0);
  EXPECT_EQ(read_archived_totals().open_record_count, 1);
}

TEST_F(PeerLedgerTest, HostLossAfterAMirrorInterruptionEndsTheConnectionWithItsLastCount) {
  open_connection(100);
  for (const bool sends_datagram : {true, false}) {
    ledger_->handle_mirror_interruption();
    run_both_gateways(7s);
    if (sends_datagram) set_sent_count(101);
    run_both_gateways(75ms);
    for (int step_index = 0; step_index < 50; ++step_index) {
      now_ = {now_.monotonic + 100ms, now_.wall + 100ms};
      peer_.run_tasks(now_);
    }
    EXPECT_EQ(read_archived_totals().incomplete_record_count, 1);
    EXPECT_EQ(read_archived_totals().sent, make_traffic(101));
  }
}

TEST_F(PeerLedgerTest, ArchivedConnectionStaysOpenAfterItsMirrorWasCutOff) {
  open_connection(100);
  run_both_gateways(3s);
  is_host_lost_ = true;
  run_both_gateways(4s);
  set_sent_count(101);
  run_both_gateways(2s);
  const LedgerTotals totals = read_archived_totals();
  EXPECT_EQ(totals.incomplete_record_count, 0);
  EXPECT_EQ(totals.open_record_count, 1);
}

TEST_F(PeerLedgerTest, RepeatedMirrorInterruptionsAddOneEntryEveryFiveSeconds) {
  open_connection(1);
  for (std::int64_t sent_count = 2; sent_count < 200; ++sent_count) {
    if (sent_count < 80) ledger_->handle_mirror_interruption();
    set_sent_count(sent_count);
    advance_time(100ms);
  }
  int entry_count = 0;
  visit_gateway_entries({.storage = storage_, .is_running = true}, {}, [&](const LedgerEntry&) { ++entry_count; });
  EXPECT_EQ(entry_count, 1 + 3);  // The first entry, and one each at 0, 5 and 10 s.
}

TEST_F(PeerLedgerTest, HealthyGatewaySendsOnlyChangesAndItsMirrorLogsNothing) {
  open_connection(100);
  run_both_gateways(1s);
  EXPECT_TRUE(last_update_.value().entries.empty());
  slots_.clear();
  run_both_gateways(10s);
  EXPECT_FALSE(last_update_.has_value());
  open_connection(100);
  run_both_gateways(1s);
  peer_.flush_tasks(now_);
  EXPECT_TRUE(read_peer_log().empty());
}

TEST_F(PeerLedgerTest, PeerLogsTheMinutesThatAFullBacklogRefuses) {
  copy_entries_ = [this](const auto& entries) { EXPECT_TRUE(peer_.store_peer_entries(entries, now_.monotonic)); };
  restart_ledger(Failure::disk);
  const LedgerEntry entry = make_entry(make_closed_record(1), RecordOrigin::final);
  ledger_->import_entries(std::vector(EntryBacklog::kMaxEntryCount / 2, entry), now_.monotonic);
  open_connection(1);
  for (const std::int64_t sent_count : {100, 130, 135}) {
    set_sent_count(sent_count);
    now_ = {now_.monotonic + 1min, now_.wall + 1min};
    ledger_->run_task(LedgerTask::collect, now_);  // The tasks of the disk and the archive are blocked.
    peer_.run_tasks(now_);
  }
  EXPECT_EQ(read_peer_minutes(), (std::vector<std::int64_t>{100, 30, 5}));
}

TEST_F(PeerLedgerTest, MinutesOfOtherGatewaysLeaveRoomForHandovers) {
  const LedgerEntry entry = make_entry(make_gateway_record(1), RecordOrigin::live);
  ASSERT_TRUE(peer_.store_peer_entries(std::vector(EntryBacklog::kMaxEntryCount / 2, entry), now_.monotonic));
  EXPECT_FALSE(peer_.store_peer_entries({entry}, now_.monotonic));
  EXPECT_TRUE(peer_.store_peer_entries({make_entry(make_closed_record(1), RecordOrigin::final)}, now_.monotonic));
}

}  // namespace
}  // namespace vuora
