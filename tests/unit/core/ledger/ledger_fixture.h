#pragma once

#include <gtest/gtest.h>

#include "core/ledger/ledger.h"
#include "core/ledger/ledger_reader.h"
#include "core/ledger/memory_archive.h"
#include "core/ledger/memory_storage.h"
#include "core/ledger/test_records.h"

namespace vuora {

/// One gateway's ledger on a virtual clock, with a simulated disk and archive.
class LedgerFixture : public testing::Test {
 protected:
  static constexpr std::size_t kSlotCount = 8;

  /// Each failure also loses what the ones before it lose.
  enum class Failure : std::uint8_t { process, power, disk };

  LedgerFixture() { restart_ledger(Failure::disk); }

  void restart_ledger(Failure failure) {
    slots_.clear();
    const bool keeps_sizes = ledger_ && failure < Failure::disk;
    const WatermarkSizes pending_sizes = keeps_sizes ? ledger_->get_pending_sizes() : WatermarkSizes{};
    ledger_.reset();
    if (failure >= Failure::power) region_.assign(region_.size(), 0);
    if (failure >= Failure::disk) storage_.get_files().clear();
    const LedgerConfig config{
        .gateway_id = 1, .seed = ++start_count_, .copy_urgent_entries = copy_entries_, .pending_sizes = pending_sizes};
    ledger_ = std::make_unique<Ledger>(config, region_, storage_, archive_.get_connector(), now_);
  }

  void advance_time(Duration duration, Duration step = 100ms) {
    for (; duration > 0s; duration -= step) {
      now_ = {now_.monotonic + step, now_.wall + step, now_.retention_limit, now_.running_duration};
      ledger_->run_tasks(now_);
    }
  }

  /// Returns false if the ledger refuses the connection.
  bool open_connection(std::int64_t sent_count, bool is_closed = false) {
    const ConnectionIdentity identity{
        .connection_id = ++connection_count_, .session_id = 7, .gateway_id = 1, .epoch = 1};
    std::unique_ptr<LedgerSlot> slot = ledger_->get_sink().open_slot(identity, "acme");
    if (!slot) return false;
    slot->write_gateway_record(is_closed ? make_closed_record(sent_count, identity)
                                         : make_gateway_record(sent_count, {}, identity));
    if (!is_closed) slots_.push_back(std::move(slot));
    return true;
  }

  bool add_closed_connection(std::int64_t sent_count) { return open_connection(sent_count, true); }

  std::optional<std::uint64_t> store_handover(const GatewayRecord& record) {
    return ledger_->get_sink().store_handover({&record, 1}, {}, "acme");
  }

  [[nodiscard]] LedgerTotals read_log_totals(ByteView region = {}) const {
    LedgerContents contents;
    read_gateway_ledger({storage_, region}, contents);
    return sum_contents(contents);
  }

  [[nodiscard]] LedgerTotals read_archive_totals() const { return sum_contents(archive_.get_contents()); }
  [[nodiscard]] LedgerHealth get_health() const { return ledger_->get_health(now_.monotonic); }

  LedgerTime now_{Timestamp{}, kFirstMinute};
  ByteVector region_ = ByteVector(compute_slot_region_size(kSlotCount));
  MemoryStorage storage_;
  MemoryArchive archive_;
  decltype(LedgerConfig::copy_urgent_entries) copy_entries_ = LedgerConfig{}.copy_urgent_entries;
  std::uint64_t start_count_ = 0;
  std::uint64_t connection_count_ = 0;
  std::unique_ptr<Ledger> ledger_;
  std::vector<std::unique_ptr<LedgerSlot>> slots_;
};

}  // namespace vuora
