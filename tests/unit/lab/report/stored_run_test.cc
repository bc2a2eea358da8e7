// tests/fixtures/run-v1, run-0.2.0 and run-0.3.0 are what `vuora run` of the releases 350dc1b, d3f05dc and 779f3ce
// wrote, without nodes and logs. The ring files of a killed gateway are cut off after their rows.

#include <gmock/gmock.h>

#include <sstream>

#include "lab/check/check.h"
#include "lab/check/export.h"
#include "lab/report/report.h"
#include "platform/text/text_file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

/// The parameter is a fixture's name and its number of tables.
class StoredRunTest : public testing::TestWithParam<std::pair<std::string, int>> {
 protected:
  StoredRunTest() {
    std::filesystem::copy("tests/fixtures/" + GetParam().first, path_, std::filesystem::copy_options::recursive);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path();
};

TEST_P(StoredRunTest, ChecksAndReportsRunOfTablesVersion1) {
  std::ostringstream output;
  EXPECT_THAT(check_run(path_, output).failures, testing::IsEmpty());
  EXPECT_THAT(read_text_file(write_report({.run_directory = path_})), testing::HasSubstr("All five promises hold."));
}

/// Each line of last_rows.txt has a table's name and the last row that the release exported. Later columns may follow.
TEST_P(StoredRunTest, ExportsTheValuesThatTheReleaseExported) {
  std::istringstream expected(read_text_file(path_ / "last_rows.txt"));
  int table_count = 0;
  for (std::string table_name, row; expected >> table_name >> row; ++table_count) {
    std::ostringstream output;
    export_table(path_, table_name, output);
    EXPECT_THAT(output.str(), testing::HasSubstr(row)) << table_name;
  }
  EXPECT_EQ(table_count, GetParam().second);
}

INSTANTIATE_TEST_SUITE_P(Releases, StoredRunTest,
                         testing::Values(std::pair{"run-v1", 16}, std::pair{"run-0.2.0", 17},
                                         std::pair{"run-0.3.0", 16}));

}  // namespace
}  // namespace vuora
