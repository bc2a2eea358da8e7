#include "core/ledger/archive.h"
#include "core/ledger/connection_history.h"
#include "core/ledger/log_storage.h"
#include "core/ledger/minute_block.h"
#include "core/ledger/slot_table.h"
#include "core/session/endpoint/common/record_store.h"
#include "gateway/archive/archive_schema.h"
#include "gateway/archive/ledger_clock.h"
#include "gateway/policy/legacy_policy.h"
#include "gateway/policy/policy_file.h"
#include "gateway/policy/sealed_row.h"
#include "platform/io/key_file.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {
namespace {

void apply_xor_mask(std::span<std::uint8_t> bytes, ByteView mask) {
  for (std::size_t index = 0; index < std::min(bytes.size(), mask.size()); ++index) bytes[index] ^= mask[index];
}

/// A row of `ledger_minutes` with one record.
class RecordRow final : public SqlRow {
 public:
  RecordRow(int record_column, ByteView record) : record_column_(record_column), record_(record) {}

  [[nodiscard]] std::int64_t get_integer(int /*column*/) const override { return 0; }
  [[nodiscard]] ByteView get_bytes(int column) const override {
    return column == record_column_ ? record_ : ByteView{};
  }

 private:
  int record_column_;
  ByteView record_;
};

}  // namespace

/// The first byte selects a gateway's or a client's record, which states its own format version.
void fuzz_archive_record(ByteView input) {
  if (input.size() < 2) return;
  ConnectionHistory history;
  try {
    history.add_entry(decode_entry(RecordRow(input.front() == 'g' ? 1 : 2, input.subspan(1)), "account"));
  } catch (const ArchiveError&) {
    return;
  }
  static_cast<void>(history.compute_minute_totals());
}

void fuzz_archive_block(ByteView input) {
  ByteVector content(input.begin(), input.end());
  seal_block({}, {}, content);
  static_cast<void>(decode_block({}, {}, content, MinuteRange{Minute{3min}, Minute{7min}}));
  ConnectionHistory history;
  for (const LedgerEntry& entry : decode_block({}, {}, content).value_or(std::vector<LedgerEntry>{}))
    history.add_entry(entry);
  if (history.get_entries().empty()) return;
  static_cast<void>(history.add_start_entry());
  for (const MinuteBlock& block : encode_blocks(history)) {
    static_cast<void>(history.find_lost_minutes(block.last_minute));
    if (!decode_block({}, block.get_start(), block.content)) std::abort();
  }
}

/// The input is a series of records to save, and then a mask for the file that results.
void fuzz_state_file(ByteView input) {
  const auto memory = std::make_shared<ByteVector>(RecordStore::kRegionSize);
  const std::shared_ptr<std::uint8_t> region(memory, memory->data());
  RecordStore writer(region);
  check_property(writer.load_records(0).empty(), "a new file has a record");
  Decoder decoder(input);
  while (const auto record = decoder.decode_value<EndpointRecord>()) {
    writer.save_record(*record);
    input = decoder.get_remaining_bytes();
  }
  apply_xor_mask(*memory, input);
  RecordStore successor(region);
  for (const EndpointRecord& record : successor.load_records(0)) successor.erase_record(record);
  check_property(RecordStore(region).load_records(0).empty(), "an erased record was loaded");
}

void fuzz_counter_slots(ByteView input) {
  const ByteVector region(input.begin(), input.end());  // The copy is aligned.
  try {
    const std::optional<ByteVector> upgraded = SlotTable::upgrade_region(region);
    if (!upgraded) return;
    const std::vector<LedgerEntry> entries = SlotTable::read_entries(region, RecordOrigin::final);
    check_property(entries == SlotTable::read_entries(*upgraded, RecordOrigin::final), "an upgrade changed a slot");
    for (const LedgerEntry& entry : entries) static_cast<void>(derive_totals(entry));
  } catch (const StorageError&) {
    // The layout is a later release's.
  }
}

/// An intact file has its content twice.
void fuzz_retention_clock(ByteView input) {
  const std::string copy(view_as_text(input));
  for (const std::string& content : {copy, copy + copy}) {
    const LedgerTime time = LedgerClock(write_input_file(view_as_bytes(content))).read_time();
    check_property(time.retention_limit >= WallTime{}, "retention_limit is negative");
  }
}

/// The first byte selects the file.
void fuzz_policy_files(ByteView input) {
  if (input.empty()) return;
  const TemporaryDirectory directory;
  const std::filesystem::path policy_directory = directory.get_path() / "policy";
  create_directory(policy_directory);
  const char* name = input.front() == 'm' ? "synchronized" : input.front() == 'l' ? "log.v1" : "bucket-00.v1";
  write_text_file(policy_directory / name, view_as_text(input.subspan(1)));
  const auto [state, tick_time] = PolicyFile(directory.get_path(), "").load_log([](const LogUpdate&) {});
  check_property(state.trust != DiskTrust::complete, "a file alone made the disk trusted");
  static_cast<void>(read_legacy_files(policy_directory));
}

/// The input is a row, and also a mask for an authentic one.
void fuzz_policy_archive(ByteView input) {
  const std::array keys{ClusterKey{.key_id = 1, .secret = {1}}, ClusterKey{.key_id = 2, .secret = {2}}};
  check_property(!open_row(keys, input), "a row opens without having been sealed");
  const ByteVector plaintext{1, 2, 3};
  ByteVector row = seal_row(keys, plaintext);
  apply_xor_mask(row, input);
  check_property(open_row(keys, row).value_or(plaintext) == plaintext, "a changed row opens with other content");
}

}  // namespace vuora
