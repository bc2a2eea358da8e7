#include "core/ledger/ledger_fixture.h"
#include "core/ledger/slot_collector.h"

namespace vuora {
namespace {

using LedgerTest = LedgerFixture;

TEST_F(LedgerTest, ClosedRecordReachesTheLogAndTheArchiveAndFreesItsSlot) {
  advance_time(5s);
  add_closed_connection(100);
  advance_time(1200ms);
  EXPECT_EQ(ledger_->get_totals().delivered, make_traffic(100));
  EXPECT_EQ(read_log_totals(), ledger_->get_totals());
  EXPECT_EQ(read_archive_totals(), ledger_->get_totals());
  EXPECT_EQ(get_health().used_slot_count, 0);
  EXPECT_EQ(get_health().archive_backlog_bytes, 0);
}

TEST_F(LedgerTest, TotalsIncludeAClientRecordThatWasHandedOverToEitherGateway) {
  for (const GatewayId receiver_id : {0U, 1U}) {
    std::array<EntryBacklog, 2> backlogs;
    std::array<std::optional<SlotCollector>, 2> collectors;
    std::array regions{region_, region_};
    const auto return_records = [&](const std::vector<LedgerEntry>& entries) {
      if (!entries.front().gateway) collectors[kIdentity.gateway_id]->add_returned_record(*entries.front().client);
    };
    for (const GatewayId id : {0U, 1U}) {
      collectors[id].emplace(regions[id], backlogs[id],
                             LedgerConfig{.gateway_id = id, .copy_urgent_entries = return_records}, LedgerTime{});
    }
    SlotCollector& sender = *collectors[kIdentity.gateway_id];
    sender.open_slot(kIdentity, "acme")->write_gateway_record(make_gateway_record(100, make_counters(40, 40)));
    sender.collect_records({}, false);
    const ClientRecord record = make_client_record(100, 100);
    for (int repetition = 0; repetition < 2; ++repetition) {
      ASSERT_TRUE(collectors[receiver_id]->store_handover({}, {&record, 1}, "acme"));
      collectors[receiver_id]->collect_records({}, false);
    }
    EXPECT_EQ(sender.get_totals().delivered, make_traffic(100));
    EXPECT_EQ(collectors[0]->get_totals(), LedgerTotals{});
  }
}

TEST_F(LedgerTest, ArchivesEachMinuteOfAnOpenConnection) {
  open_connection(100);
  advance_time(3min + 30s);
  const auto& entries = archive_.get_contents().begin()->second.get_entries();
  EXPECT_EQ(entries.size(), 3);
  EXPECT_EQ(entries.begin()->first, kFirstMinute);
}

TEST_F(LedgerTest, ProcessCrashLeavesOnlyTheIntentInDoubt) {
  open_connection(100);
  open_connection(20);
  slots_.back()->write_intent(make_traffic(5));
  add_closed_connection(3);
  const LedgerTotals before_restart = read_log_totals(region_);
  restart_ledger(Failure::process);
  restart_ledger(Failure::process);
  advance_time(2s);
  EXPECT_EQ(before_restart.sent, make_traffic(123));
  EXPECT_EQ(before_restart.incomplete_record_count, 1);
  EXPECT_EQ(read_archive_totals(), before_restart);
  EXPECT_EQ(ledger_->get_totals(), LedgerTotals{});
  EXPECT_EQ(get_health().used_slot_count, 0);
}

TEST_F(LedgerTest, PowerLossKeepsTheLastSnapshotAndMarksItIncomplete) {
  open_connection(100);
  advance_time(3s);
  auto& [name, snapshots] = *storage_.get_files().rbegin();
  ASSERT_TRUE(name.starts_with("open-"));
  snapshots.pop_back();
  restart_ledger(Failure::power);
  advance_time(2s);
  const LedgerTotals totals = derive_totals(archive_.get_contents().begin()->second.get_latest_entry(now_.wall));
  EXPECT_EQ(totals.dropped[DropCause::unknown], make_traffic(100));
  EXPECT_EQ(totals.incomplete_record_count, 1);
  EXPECT_EQ(get_health().torn_segment_count, 1);
}

TEST_F(LedgerTest, ArchiveKnowsOfAnOpenConnectionBeforeTheMinuteEnds) {
  add_closed_connection(10);
  advance_time(5s);
  open_connection(100);
  advance_time(3s);
  EXPECT_EQ(read_archive_totals().sent, make_traffic(110));
}

TEST_F(LedgerTest, HandoverIsDurableOnlyOnceADiskHasIt) {
  storage_.set_fault(DiskFault::full);
  archive_.set_available(false);
  const std::uint64_t ticket = store_handover(make_closed_record(9)).value();
  advance_time(10s);
  EXPECT_FALSE(ledger_->get_sink().is_durable(ticket));
  storage_.set_fault(DiskFault::none);
  advance_time(100ms);
  EXPECT_TRUE(ledger_->get_sink().is_durable(ticket));
  EXPECT_EQ(read_log_totals().sent, make_traffic(9));
}

TEST_F(LedgerTest, LimitsTheHandoversOfEachSession) {
  for (std::size_t index = 0; index < SlotCollector::kMaxHandoverRecordsPerMinute; ++index) {
    ASSERT_TRUE(store_handover(make_closed_record(1)));
  }
  EXPECT_FALSE(store_handover(make_closed_record(1)));
  EXPECT_TRUE(store_handover(make_closed_record(1, {.session_id = kIdentity.session_id + 1})));
  advance_time(1min);
  EXPECT_TRUE(store_handover(make_closed_record(1)));
}

TEST_F(LedgerTest, FullDiskDelaysNeitherTheArchiveNorNewConnections) {
  storage_.set_fault(DiskFault::full);
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(add_closed_connection(10));
    advance_time(3s);
  }
  EXPECT_EQ(read_archive_totals().sent, make_traffic(200));
  EXPECT_EQ(get_health().disk.current_error, "the simulated disk is full");

  restart_ledger(Failure::process);
  storage_.set_fault(DiskFault::none);
  advance_time(5min);
  EXPECT_EQ(read_log_totals().sent, make_traffic(200));
  EXPECT_EQ(get_health().disk.current_error, "");
}

TEST_F(LedgerTest, ArchivesLoggedRecordWhenDiskFailsBeforeItsUpload) {
  archive_.set_available(false);
  ASSERT_TRUE(add_closed_connection(10));
  advance_time(1s);
  ASSERT_EQ(read_log_totals().sent, make_traffic(10));

  storage_.set_fault(DiskFault::unavailable);
  archive_.set_available(true);
  advance_time(5s);
  EXPECT_EQ(read_archive_totals().sent, make_traffic(10));

  storage_.set_fault(DiskFault::none);
  advance_time(5min);
  EXPECT_EQ(read_archive_totals().sent, make_traffic(10));
  EXPECT_EQ(get_health().archive_backlog_bytes, 0);
}

TEST_F(LedgerTest, RefusesWorkAndLosesNothingWhileDiskAndArchiveBothFail) {
  storage_.set_fault(DiskFault::unavailable);
  archive_.set_available(false);
  open_connection(1);
  for (std::size_t index = 1; index < kSlotCount; ++index) ASSERT_TRUE(add_closed_connection(1));
  for (std::size_t index = 0; index < EntryBacklog::kMaxEntryCount; ++index) {
    ASSERT_TRUE(store_handover(make_closed_record(1, {.session_id = index})));
  }
  advance_time(1min, 10s);
  EXPECT_FALSE(add_closed_connection(1));
  EXPECT_FALSE(store_handover(make_closed_record(60)));
  EXPECT_EQ(get_health().refused_handover_count, 1);
  EXPECT_EQ(get_health().skipped_snapshot_count, 1);
  EXPECT_EQ(get_health().disk_backlog_age, 1min);

  storage_.set_fault(DiskFault::none);
  advance_time(1s);
  EXPECT_EQ(read_log_totals().sent, make_traffic(kSlotCount + EntryBacklog::kMaxEntryCount));
  EXPECT_TRUE(add_closed_connection(1));
}

TEST_F(LedgerTest, CompactsTheSnapshotsOfOpenConnections) {
  for (std::size_t index = 0; index < kSlotCount; ++index) open_connection(100);
  const auto count_open_bytes = [&] {
    std::size_t size = 0;
    for (const SegmentFile& segment : list_segments(storage_)) {
      size += segment.kind == SegmentKind::open ? segment.size : 0;
    }
    return size;
  };
  advance_time(1s, 1s);
  const std::size_t snapshot_size = count_open_bytes();
  advance_time(std::chrono::seconds{(kMaxSegmentSize / snapshot_size) + 10}, 1s);
  EXPECT_LT(count_open_bytes(), 20 * snapshot_size);
  EXPECT_GE(count_open_bytes(), snapshot_size);
  slots_.clear();
  advance_time(2s);
  EXPECT_EQ(count_open_bytes(), 0);
}

TEST_F(LedgerTest, WallClockStepsChangeNoTotal) {
  const auto slot = ledger_->get_sink().open_slot(kIdentity, "acme");
  std::int64_t sent_count = 0;
  for (const Duration step : {-2h, 2'400h, -2'400h, 1h}) {
    now_.wall += step;
    sent_count += 100;
    slot->write_gateway_record(make_gateway_record(sent_count, make_counters(sent_count, sent_count)));
    advance_time(150s);
    EXPECT_EQ(read_archive_totals().delivered, make_traffic(sent_count));
  }
}

using UrgentUploadTest = LedgerFixture;

TEST_F(UrgentUploadTest, UploadsAnOpenRecordAtOnceAndLimitsItsRate) {
  advance_time(5s);
  for (std::int64_t count = 1; count <= 6; ++count) {
    open_connection(1);
    slots_.back()->request_upload();
    ledger_->run_task(LedgerTask::urgent, now_);
    EXPECT_EQ(read_archive_totals().sent.datagram_count, std::min<std::int64_t>(count, 4));
  }
  now_.monotonic = ledger_->run_task(LedgerTask::urgent, now_);
  ledger_->run_task(LedgerTask::urgent, now_);
  EXPECT_EQ(read_archive_totals().sent.datagram_count, 6);
}

TEST_F(LedgerTest, ReaderFindsARecordThatLeftItsSlotAfterTheWatermarksWereRead) {
  ASSERT_TRUE(open_connection(1));
  advance_time(5s);
  WatermarkSizes archived_sizes;
  for (const auto& [id, watermark] : archive_.read_watermarks(1)) archived_sizes[id] = watermark.size;
  ASSERT_EQ(archived_sizes.size(), 1);
  slots_.back()->write_gateway_record(make_closed_record(100));
  slots_.clear();
  advance_time(1s);

  std::vector<LedgerEntry> entries;
  visit_gateway_entries({storage_, region_, true}, archived_sizes,
                        [&](const LedgerEntry& entry) { entries.push_back(entry); });
  EXPECT_EQ(entries, std::vector{make_entry(make_closed_record(100), RecordOrigin::final)});
}

TEST_F(LedgerTest, ActivationOfAStandbyReachesTheArchiveWithinSeconds) {
  const auto slot = ledger_->get_sink().open_slot({.connection_id = 1}, "acme");
  advance_time(25s);
  slot->write_gateway_record(make_gateway_record(1, {}, {.connection_id = 1, .epoch = 2}));
  advance_time(3s);
  EXPECT_EQ(archive_.get_contents().begin()->second.get_latest_entry().get_identity().epoch, 2);
}

}  // namespace
}  // namespace vuora
