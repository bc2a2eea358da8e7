#include "lab/records/table_writer.h"

#include <csignal>

#include "platform/io/file.h"
#include "platform/text/text_file.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

void append_rows(TableWriter<CapturedRow>& writer, std::int64_t begin, std::int64_t end) {
  for (std::int64_t index = begin; index < end; ++index) writer.append_row({.frame_index = index});
}

void write_part(const TemporaryDirectory& directory, std::string_view name, std::int64_t begin, std::int64_t end) {
  TableWriter<CapturedRow> writer(directory.get_path(), name);
  append_rows(writer, begin, end);
}

void expect_consecutive_rows(const TemporaryDirectory& directory, std::int64_t expected_count) {
  const std::vector<CapturedRow> rows = read_table<CapturedRow>(directory.get_path());
  ASSERT_EQ(std::ssize(rows), expected_count);
  for (std::int64_t index = 0; index < expected_count; ++index) ASSERT_EQ(rows[index].frame_index, index);
}

TEST(TableWriterTest, ConcatenatesClosedAndOpenParts) {
  const TemporaryDirectory directory;
  expect_consecutive_rows(directory, 0);
  write_part(directory, "a", 0, 200'000);
  TableWriter<CapturedRow> open_writer(directory.get_path(), "b");
  append_rows(open_writer, 200'000, 200'010);
  expect_consecutive_rows(directory, 200'010);
}

TEST(TableWriterTest, VisitsOnlyTheNamedPart) {
  const TemporaryDirectory directory;
  write_part(directory, "client-1", 0, 2);
  write_part(directory, "client-10", 2, 5);
  std::vector<std::int64_t> indexes;
  visit_table<CapturedRow>(
      directory.get_path(), [&](const CapturedRow& row) { indexes.push_back(row.frame_index); }, "client-1");
  EXPECT_THAT(indexes, testing::ElementsAre(0, 1));
}

TEST(TableWriterDeathTest, KeepsRowsThroughSigkillAndContinuesAfterThem) {
  const TemporaryDirectory directory;
  write_part(directory, "a", 0, 60'000);
  const auto append_and_die = [&] {
    TableWriter<CapturedRow> writer(directory.get_path(), "a");
    append_rows(writer, 60'000, 70'000);  // These wrap around the ring.
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(append_and_die(), testing::KilledBySignal(SIGKILL), "");
  expect_consecutive_rows(directory, 70'000);
  write_part(directory, "a", 70'000, 70'005);
  expect_consecutive_rows(directory, 70'005);
}

TEST(TableWriterTest, WritesNoPaddingBytes) {
  const TemporaryDirectory directory;
  TableWriter<OutcomeRow>(directory.get_path(), "a").append_row({});
  OutcomeRow row;
  std::as_writable_bytes(std::span(&row, 1)).back() = std::byte{0xff};
  TableWriter<OutcomeRow>(directory.get_path(), "b").append_row(row);
  EXPECT_EQ(read_file(directory.get_path() / "tables/outcomes/a.rows"),
            read_file(directory.get_path() / "tables/outcomes/b.rows"));
}

TEST(TableWriterTest, RejectsDamagedPart) {
  const TemporaryDirectory directory;
  write_part(directory, "a", 0, 2);
  const std::filesystem::path path = directory.get_path() / "tables/captured/a.rows";
  const auto read_rows = [&] { return read_table<CapturedRow>(directory.get_path()); };
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(read_rows, throws_input_error("a.rows ends with a partial row"));
  write_text_file(path, "session_id,frame_index\n");
  EXPECT_THAT(read_rows, throws_input_error("is not a table of this version"));
}

}  // namespace
}  // namespace vuora
