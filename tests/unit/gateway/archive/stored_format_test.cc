// Each tests/fixtures/ledger-vN is the output of a two-gateway run in which gateway 0 was killed before it had uploaded
// its log. Never regenerate one: later formats are in tests/fixtures/fleet-VERSION.

#include <gtest/gtest.h>

#include "core/ledger/archive.h"
#include "core/ledger/test_records.h"
#include "core/protocol/codec.h"
#include "gateway/archive/archive_list.h"
#include "gateway/archive/archive_schema.h"
#include "gateway/archive/gateway_run_list.h"
#include "gateway/archive/ledger_query.h"
#include "gateway/archive/ledger_service.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using LedgerFixtureTest = testing::TestWithParam<int>;

TEST_P(LedgerFixtureTest, GatewayCompletesTheArchiveFromTheLog) {
  const TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  std::filesystem::copy("tests/fixtures/ledger-v" + std::to_string(GetParam()), root,
                        std::filesystem::copy_options::recursive);
  const auto read_minutes = [](const LedgerSources& sources) {
    return run_ledger_query({.sources = sources, .group_by = {GroupColumn::minute, GroupColumn::gateway}});
  };
  const LedgerGroups log_minutes = read_minutes({.data_directories = {root / "gateway-0", root / "gateway-1"}});
  ASSERT_EQ(log_minutes.size(), 4);
  ASSERT_NE(read_minutes({root / "archive.sqlite"}), log_minutes);

  std::ignore =
      LedgerService({.slot_count = 1, .data_directory = root / "gateway-0", .archive = root / "archive.sqlite"});

  EXPECT_EQ(read_minutes({root / "archive.sqlite"}), log_minutes);
}

INSTANTIATE_TEST_SUITE_P(FormatVersions, LedgerFixtureTest, testing::Values(1, 2));
static_assert(kRecordFormatVersion == 4, "record the new format in tests/fixtures with record_fixture.py");

TEST(StoredFormatTest, ListsOfArchivesAndRunsOpenWhole) {
  const std::filesystem::path directory = "tests/fixtures/fleet-0.3.0/gateway-0";
  const UsedArchives list = read_used_archives(directory, 0);
  ASSERT_EQ(list.archives.size(), 1);
  EXPECT_TRUE(list.archives.front().location.ends_with("/archive.sqlite"));
  EXPECT_TRUE(SqlArchive(directory.parent_path() / "archive.sqlite", {})
                  .read_markers()
                  .contains(list.archives.front().marker_id));
  EXPECT_EQ(read_gateway_runs(directory).size(), 2);
}

VUORA_ENUM(OldCause, first, second);
VUORA_ENUM(NewCause, first, second, third);

template <typename Cause>
struct StoredCounters {
  EnumArray<Cause, int> counts;
  int following_member = 0;
};

TEST(StoredFormatTest, CountersStayReadableAfterTheirEnumerationGrows) {
  ByteVector bytes;
  encode_value(StoredCounters<OldCause>{{{1, 2}}, 9}, bytes);
  const auto counters = Decoder(bytes).decode_value<StoredCounters<NewCause>>().value();
  EXPECT_EQ(counters.counts.values, (std::array{1, 2, 0}));
  EXPECT_EQ(counters.following_member, 9);
}

TEST(StoredFormatTest, AnyChangedBitOfAnArchivedRecordIsDetected) {
  struct RecordRow : SqlRow {
    [[nodiscard]] std::int64_t get_integer(int /*column*/) const override { return 0; }
    [[nodiscard]] ByteView get_bytes(int column) const override { return column == 1 ? bytes : ByteView{}; }

    ByteVector bytes;
  } row;
  const LedgerEntry entry = make_entry(make_closed_record(1'000), RecordOrigin::final);
  row.bytes = std::get<ByteVector>(encode_column(entry.gateway));
  ASSERT_EQ(decode_entry(row, "").gateway, entry.gateway);
  for (std::size_t bit_index = 0; bit_index < row.bytes.size() * 8; ++bit_index) {
    row.bytes[bit_index / 8] ^= 1U << (bit_index % 8);
    ASSERT_THROW(std::ignore = decode_entry(row, ""), ArchiveError) << bit_index;
    row.bytes[bit_index / 8] ^= 1U << (bit_index % 8);
  }
}

}  // namespace
}  // namespace vuora
