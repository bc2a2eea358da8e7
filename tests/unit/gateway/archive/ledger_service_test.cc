#include "gateway/archive/ledger_service.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "core/base/error.h"
#include "core/ledger/history_log.h"
#include "core/ledger/ledger.h"
#include "core/ledger/slot_table.h"
#include "core/ledger/test_records.h"
#include "gateway/archive/file_storage.h"
#include "gateway/archive/ledger_sources.h"
#include "gateway/archive/shared_memory.h"
#include "gateway/archive/sql_archive.h"
#include "gateway/archive/test_postgres.h"
#include "platform/io/clock.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

class LedgerServiceTest : public testing::Test {
 protected:
  void TearDown() override { release_shared_memory(config_.data_directory); }

  static void add_closed_connection(LedgerService& service, std::int64_t sent_count) {
    service.get_sink().open_slot(kIdentity, "acme")->write_gateway_record(make_closed_record(sent_count));
  }

  /// Kills a process that records one datagram at a time without pause, and returns the number that it really sent.
  std::int64_t run_sender_until_killed() {
    void* page = ::mmap(nullptr, sizeof(std::int64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    const std::atomic_ref sent_count(*static_cast<std::int64_t*>(page));
    const pid_t process_id = check_system_call(::fork(), "fork");
    if (process_id == 0) run_sender(sent_count);
    EXPECT_TRUE(wait_until([&] { return sent_count > 1'000; }));
    ::kill(process_id, SIGKILL);
    ::waitpid(process_id, nullptr, 0);
    const std::int64_t final_count = sent_count;
    ::munmap(page, sizeof(std::int64_t));
    return final_count;
  }

  [[noreturn]] void run_sender(std::atomic_ref<std::int64_t> sent_count) const noexcept {
    LedgerService service(config_);
    const auto slot = service.get_sink().open_slot(identity_, "acme");
    while (true) {
      slot->write_intent(make_traffic(1));
      const std::int64_t count = ++sent_count;
      GatewayRecord record = make_gateway_record(count, {}, identity_);
      record.transport.discarded[DiscardCause::connection_closed] = make_traffic(count);
      slot->write_gateway_record(record);
    }
  }

  [[nodiscard]] fs::path read_shared_memory_path() const {
    return fs::read_symlink(config_.data_directory / "ledger/slots");
  }
  [[nodiscard]] LedgerContents read_data_directory() const {
    return read_stopped_ledgers({.data_directories = {config_.data_directory}});
  }
  [[nodiscard]] LedgerTotals read_archive_totals() const {
    return sum_contents(read_stopped_ledgers({config_.archive}));
  }

  TemporaryDirectory directory_;
  ConnectionIdentity identity_ = kIdentity;
  LedgerServiceConfig config_{.gateway_id = 1,
                              .slot_count = 64,
                              .data_directory = directory_.get_path() / "gateway",
                              .archive = directory_.get_path() / "archive.db"};
};

TEST_F(LedgerServiceTest, OrderlyStopLeavesTwoCopiesAndNoSharedMemory) {
  auto service = std::make_unique<LedgerService>(config_);
  const fs::path shared_memory_path = read_shared_memory_path();
  add_closed_connection(*service, 10);
  service.reset();
  EXPECT_EQ(sum_contents(read_data_directory()).delivered, make_traffic(10));
  EXPECT_EQ(read_archive_totals().delivered, make_traffic(10));
  EXPECT_FALSE(fs::exists(shared_memory_path));
}

TEST_F(LedgerServiceTest, SigkillAtAnyInstructionLeavesAtMostOneSendInDoubt) {
  for (identity_.connection_id = 0; identity_.connection_id < 40; ++identity_.connection_id) {
    const std::int64_t sent_count = run_sender_until_killed();
    const LedgerTotals totals =
        derive_totals(read_data_directory().at({identity_.session_id, identity_.connection_id}).get_latest_entry());
    EXPECT_LE(totals.sent.datagram_count, sent_count);
    EXPECT_GE(totals.sent.datagram_count, sent_count - totals.incomplete_record_count);
    EXPECT_EQ(sum_causes(totals.discarded), totals.sent) << "the record is torn";
  }
  std::ignore = LedgerService(config_);
  EXPECT_EQ(read_archive_totals(), sum_contents(read_data_directory()));
}

TEST_F(LedgerServiceTest, ReleasingSharedMemoryMovesItsRecordsToTheLog) {
  run_sender_until_killed();
  const LedgerTotals expected_totals = sum_contents(read_data_directory());
  const fs::path shared_memory_path = read_shared_memory_path();
  release_shared_memory(config_.data_directory);
  EXPECT_FALSE(fs::exists(shared_memory_path));
  EXPECT_EQ(sum_contents(read_data_directory()), expected_totals);
}

TEST_F(LedgerServiceTest, WipedDirectoryNeitherSeesNorDeletesTheOldOpenRecords) {
  run_sender_until_killed();
  const fs::path shared_memory_path = read_shared_memory_path();
  fs::remove_all(config_.data_directory);
  const LedgerService service(config_);
  EXPECT_TRUE(read_data_directory().empty());
  EXPECT_TRUE(fs::remove(shared_memory_path));
}

TEST_F(LedgerServiceTest, StartDeletesSharedMemoryWithoutRecordsOrDirectory) {
  std::ignore =
      SharedMemory::open_for_writing(get_ledger_directory(config_.data_directory), compute_slot_region_size(1));
  const fs::path shared_memory_path = read_shared_memory_path();
  fs::remove_all(config_.data_directory);
  const LedgerService service(config_);
  EXPECT_FALSE(fs::exists(shared_memory_path));
}

TEST_F(LedgerServiceTest, StartWithoutTheDiskSavesClosedRecordsAndKeepsTheSlotsForItsReturn) {
  {
    const auto memory =
        SharedMemory::open_for_writing(get_ledger_directory(config_.data_directory), compute_slot_region_size(1), "1 ");
    SlotTable table(memory.get_region());
    table.get_slots().front().open_slot(kIdentity, "acme");
    table.get_slots().front().write_gateway_record(make_closed_record(10));
  }
  const fs::path absent_directory = directory_.get_path() / "absent";
  fs::rename(config_.data_directory, absent_directory);
  LedgerServiceConfig other_config = config_;
  ++other_config.gateway_id;
  std::ignore = LedgerService(other_config);
  EXPECT_EQ(read_archive_totals().sent, Traffic{});
  std::ignore = LedgerService(config_);
  EXPECT_EQ(read_archive_totals().sent, make_traffic(10));

  fs::remove_all(config_.data_directory);
  fs::rename(absent_directory, config_.data_directory);
  const fs::path shared_memory_path = read_shared_memory_path();
  std::ignore = LedgerService(config_);
  EXPECT_EQ(sum_contents(read_data_directory()).sent, make_traffic(10));
  EXPECT_FALSE(fs::exists(shared_memory_path));
}

TEST_F(LedgerServiceTest, CopyOfADirectoryNeitherReadsNorTakesTheOriginalsSlots) {
  LedgerServiceConfig copy_config = config_;
  copy_config.data_directory = directory_.get_path() / "copy";
  copy_config.archive += ".copy";
  const auto expect_empty_copy = [&] {
    fs::create_directories(get_ledger_directory(copy_config.data_directory));
    fs::copy_symlink(config_.data_directory / "ledger/slots", copy_config.data_directory / "ledger/slots");
    EXPECT_TRUE(read_stopped_ledgers({.data_directories = {copy_config.data_directory}}).empty());
    std::ignore = LedgerService(copy_config);
    EXPECT_TRUE(read_stopped_ledgers({copy_config.archive}).empty());
    EXPECT_TRUE(fs::exists(read_shared_memory_path()));
  };
  run_sender_until_killed();
  expect_empty_copy();
  LedgerService service(config_);
  const auto slot = service.get_sink().open_slot(kIdentity, "acme");
  expect_empty_copy();
}

TEST_F(LedgerServiceTest, MovedOrRestoredDirectoryRecoversTheSlotsOfItsCrash) {
  const fs::path other_path = directory_.get_path() / "other";
  run_sender_until_killed();
  const LedgerTotals expected_totals = sum_contents(read_data_directory());
  const fs::path shared_memory_path = read_shared_memory_path();
  fs::rename(config_.data_directory, other_path);
  EXPECT_EQ(sum_contents(read_stopped_ledgers({.data_directories = {other_path}})), expected_totals);
  fs::copy(other_path, config_.data_directory, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
  std::ignore = LedgerService(config_);
  EXPECT_EQ(read_archive_totals(), expected_totals);
  EXPECT_TRUE(fs::exists(shared_memory_path));
  release_shared_memory(other_path);
  EXPECT_FALSE(fs::exists(shared_memory_path));
}

TEST_F(LedgerServiceTest, RestartKeepsTheAgeOfTheArchiveBacklog) {
  fs::create_directories(config_.archive);  // SQLite cannot open a directory.
  std::optional<LedgerService> service(config_);
  add_closed_connection(*service, 10);
  // The backlog starts when the log has the record.
  ASSERT_TRUE(wait_until([&] { return service->get_health().archive_backlog_bytes > 0; }));
  const Timestamp backlog_time = get_monotonic_time();
  ASSERT_TRUE(wait_until(
      [&] { return service->get_health().archive.error_count > 0 && get_monotonic_time() > backlog_time + 100ms; }));
  service.emplace(config_);
  ASSERT_TRUE(wait_until([&] { return service->get_health().archive_backlog_bytes > 0; }));
  const Duration min_age = get_monotonic_time() - backlog_time;
  EXPECT_GE(service->get_health().archive_backlog_age, min_age * 9 / 10);
  fs::remove(config_.archive);
  service.reset();
  EXPECT_FALSE(fs::exists(config_.data_directory / "archive_backlog_time.v1"));
}

TEST_F(LedgerServiceTest, StartKeepsTheTemporaryFileOfAnotherGatewaysUpgrade) {
  run_sender_until_killed();
  const fs::path temporary_path = read_shared_memory_path().concat(".AbCdEf");
  fs::copy_file(read_shared_memory_path(), temporary_path);
  LedgerServiceConfig other_config = config_;
  other_config.data_directory /= "other";
  const LedgerService service(other_config);
  EXPECT_TRUE(fs::remove(temporary_path));
}

TEST_F(LedgerServiceTest, RunningGatewayKeepsItsDirectoryAndSharedMemory) {
  const LedgerService service(config_);
  EXPECT_THAT([&] { return LedgerService(config_).get_health(); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("in use")));
  release_shared_memory(config_.data_directory);
  EXPECT_TRUE(fs::exists(read_shared_memory_path()));
}

TEST_F(LedgerServiceTest, ParallelReadOfTheLogFindsEachMinuteOnce) {
  constexpr int kMinuteCount = 11;
  fs::create_directories(get_ledger_directory(config_.data_directory));
  FileStorage storage(get_ledger_directory(config_.data_directory));
  HistoryLog log(storage, 1);
  std::vector<LedgerEntry> expected_entries;
  for (int minute = 0; minute < kMinuteCount; ++minute) {
    LedgerEntry& entry = expected_entries.emplace_back(make_entry(make_closed_record(minute + 1), RecordOrigin::final));
    entry.time += minute * 1min;
    log.write_segment({entry}, entry.time);
  }

  std::vector<LedgerEntry> entries;  // The only connection goes to one of the visitors.
  const std::vector<HistoryVisitor> visitors(4, [&](const ConnectionHistory& history) {
    for (const auto& [minute, entry] : history.get_entries()) entries.push_back(entry);
  });
  visit_ledger_in_parallel({.data_directories = {config_.data_directory}}, {.needs_every_minute = true}, visitors);
  EXPECT_EQ(entries, expected_entries);
}

TEST_F(LedgerServiceTest, LockedArchiveFailsAnUploadOnRequestButDoesNotStallTheLog) {
  const auto blocker = open_sql_connection(config_.archive, {.is_writer = true});
  blocker->execute_statement("BEGIN EXCLUSIVE", {}, {});
  LedgerService service(config_);
  const auto slot = service.get_sink().open_slot(kIdentity, "acme");
  slot->write_gateway_record(make_gateway_record(10, make_counters(8, 7)));
  EXPECT_THROW(std::ignore = service.upload_entries(kIdentity.session_id, 100ms), std::runtime_error);

  const ClientRecord record = make_client_record(10, 9);
  const std::uint64_t ticket = service.get_sink().store_handover({}, {&record, 1}, "acme").value();
  EXPECT_TRUE(wait_until([&] { return service.get_sink().is_durable(ticket); }));
  blocker->execute_statement("COMMIT", {}, {});
}

TEST_F(LedgerServiceTest, UploadOnRequestHasTheCurrentCountsAndRefillsAWipedArchive) {
  LedgerService service(config_);
  add_closed_connection(service, 10);
  ++identity_.connection_id;
  const auto slot = service.get_sink().open_slot(identity_, "acme");
  for (const std::int64_t sent_count : {5, 7}) {
    slot->write_gateway_record(make_gateway_record(sent_count, {}, identity_));
    const std::uint64_t receipt = service.upload_entries({}, 1min);
    EXPECT_TRUE(ArchiveCoverage(config_.archive, {}, {}).has_receipt(1, receipt));
    EXPECT_EQ(read_archive_totals().sent, make_traffic(10 + sent_count));
    ASSERT_TRUE(wait_until([&] { return service.get_health().used_slot_count == 1; }));
    const auto writer = open_sql_connection(config_.archive, {.is_writer = true});
    writer->begin_write_transaction();
    for (const std::string table : {"connections", "blocks", "watermarks", "receipts"})
      writer->execute_statement("DELETE FROM ledger_" + table, {}, {});
    writer->execute_statement("COMMIT", {}, {});
  }
}

TEST_F(LedgerServiceTest, RecordsReachPostgresAfterItsRestartWhileTheLogDirectoryIsGone) {
  const TestPostgres postgres;
  config_.archive = postgres.get_uri();
  postgres.server->stop_service();
  LedgerService service(config_);
  fs::remove_all(config_.data_directory);
  add_closed_connection(service, 10);
  EXPECT_TRUE(wait_until(
      [&] { return service.get_health().disk.error_count > 0 && service.get_health().archive.error_count > 0; }));

  postgres.server->start_service();

  EXPECT_TRUE(wait_until([&] { return service.get_health().used_slot_count == 0; }));
  EXPECT_EQ(read_archive_totals().delivered, make_traffic(10));
}

TEST_F(LedgerServiceTest, RecreatesADeletedLedgerDirectoryButNotOnAnotherDisk) {
  const fs::path ledger_directory = get_ledger_directory(config_.data_directory);
  const auto memory = SharedMemory::open_for_writing(ledger_directory, compute_slot_region_size(1));
  fs::remove_all(ledger_directory);
  memory.repair_link();
  EXPECT_TRUE(SharedMemory::open_for_reading(ledger_directory));
  fs::rename(config_.data_directory, directory_.get_path() / "absent");
  fs::create_directory(config_.data_directory);
  memory.repair_link();
  EXPECT_FALSE(fs::exists(ledger_directory));
  memory.remove_file();
}

}  // namespace
}  // namespace vuora
