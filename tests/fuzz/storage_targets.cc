#include "core/ledger/archive.h"
#include "core/ledger/connection_history.h"
#include "core/ledger/log_storage.h"
#include "core/ledger/slot_table.h"
#include "core/session/endpoint/record_store.h"
#include "gateway/admin/policy_archive.h"
#include "gateway/archive/archive_schema.h"
#include "gateway/archive/ledger_clock.h"
#include "platform/io/key_file.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {
namespace {

PolicyStore open_policy_store(const std::filesystem::path& directory) {
  create_directories(directory);
  write_key_file(directory / "cluster.key", {ClusterKey{.key_id = 1, .secret = {1}}});
  return {directory / "cluster.key", directory};
}

void apply_xor_mask(std::span<std::uint8_t> bytes, ByteView mask) {
  for (std::size_t index = 0; index < std::min(bytes.size(), mask.size()); ++index) bytes[index] ^= mask[index];
}

/// Describes a row that is derived from the archive's one authentic row.
struct ChangedPolicyRow {
  std::int64_t bucket_index = 0;
  /// With 64 bits, comparison tracing could find the tag of an empty bucket, which equals an older, authentic archive.
  std::uint8_t digest_tag_mask = 0;
  std::optional<std::uint8_t> size;
};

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
  write_text_file(directory.get_path() / (input.front() == 'm' ? "synchronized" : "bucket-00.v1"),
                  view_as_text(input.subspan(1)));
  check_property(!open_policy_store(directory.get_path()).is_synchronized(), "a file made the table synchronized");
}

/// The input is a ChangedPolicyRow, and then a mask for its sealed entries.
void fuzz_policy_archive(ByteView input) {
  Decoder decoder(input);
  const auto change = decoder.decode_value<ChangedPolicyRow>();
  if (!change) return;
  const TemporaryDirectory directory;
  const std::string archive = directory.get_path() / "archive.sqlite";
  PolicyStore running = open_policy_store(directory.get_path() / "running");
  running.merge_entries(
      std::array{PolicyEntry{.kind = PolicyKind::key_rotation, .subject_id = 2, .secret = Secret{2}}});
  running.mark_synchronized();
  reconcile_policy_archive(archive, running, 0);

  const auto connection = open_sql_connection(archive, {.is_writer = true});
  SqlValues values;
  connection->execute_statement(
      "SELECT key_tag, entries, digest_tag FROM policy_buckets WHERE bucket_index = 0", {}, [&](const SqlRow& row) {
        const ByteView authentic_bytes = row.get_bytes(1);
        ByteVector bytes(authentic_bytes.begin(), authentic_bytes.end());
        if (change->size) bytes.resize(*change->size);
        apply_xor_mask(bytes, decoder.get_remaining_bytes());
        values = {row.get_integer(0), change->bucket_index, row.get_integer(2) ^ change->digest_tag_mask, bytes};
      });
  connection->execute_statement("REPLACE INTO policy_buckets VALUES (?, ?, ?, ?)", values, {});

  const PolicyTable::Digests digests = running.get_digests();
  PolicyStore wiped = open_policy_store(directory.get_path() / "wiped");
  const bool is_trusted = reconcile_policy_archive(archive, wiped, 1) != ArchivedPolicy::incomplete;
  check_property(!is_trusted || wiped.get_digests() == digests, "an archive with a changed table is complete");
  reconcile_policy_archive(archive, running, 0);
  check_property(
      reconcile_policy_archive(archive, wiped, 1) == ArchivedPolicy::complete && wiped.get_digests() == digests,
      "a synchronized gateway did not repair the archive");
}

}  // namespace vuora
