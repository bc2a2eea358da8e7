#include "lab/records/run_directory.h"

#include "lab/records/table_writer.h"
#include "platform/text/text_file.h"
#include "support/input_error.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

namespace fs = std::filesystem;

class RunDirectoryTest : public testing::Test {
 protected:
  RunDirectoryTest() {
    fs::create_directories(input_ / "other");
    write_text_file(input_ / "t.csv", "timestamp_us,size_bytes,keyframe\n0,1,1\n");
    write_text_file(input_ / "other/t.csv", "timestamp_us,size_bytes,keyframe\n0,2,1\n");
    write_text_file(input_ / "link.csv", "time_ms,capacity_kbps\n0,4000\n");
    write_text_file(
        input_ / "s.toml",
        "duration_s = 1.1\n"
        "groups = [{ name = 'é\"', session_count = 1, trace = 't.csv', link.capacity_trace = 'link.csv' }]\n"
        "events = [{ at_s = 1, action = 'set_trace', group = 'é\"', trace = 'other/t.csv' }]\n");
  }

  Scenario create_run() { return create_run_directory(input_ / "s.toml", output_, RunKind::simulated); }

  TemporaryDirectory directory_;
  fs::path input_ = directory_.get_path() / "input";
  fs::path output_ = directory_.get_path() / "output";
};

TEST_F(RunDirectoryTest, StandsAloneAndRunsAgainFromItsOwnCopy) {
  create_run();
  fs::remove_all(input_);
  const Scenario scenario = create_run_directory(get_run_scenario_path(output_), output_, RunKind::real);
  EXPECT_EQ(scenario.duration, 1100ms);
  EXPECT_EQ(scenario.groups[0].name, "é\"");
  EXPECT_EQ(scenario.groups[0].link.capacity.to_mbps(), 4);
  EXPECT_EQ(scenario.groups[0].trace->frames[0].size.count, 1);
  EXPECT_EQ(scenario.events[0].trace->frames[0].size.count, 2);
}

TEST_F(RunDirectoryTest, ReplacesOnlyTheEarlierRun) {
  create_run();
  TableWriter<WireRow>(output_, "a").append_row({});
  finish_run_directory(output_);
  EXPECT_TRUE(read_run_status(output_).is_finished);
  write_text_file(output_ / "notes.txt", "notes");
  create_run();
  EXPECT_FALSE(read_run_status(output_).is_finished);
  EXPECT_TRUE(read_table<WireRow>(output_).empty());
  EXPECT_EQ(read_text_file(output_ / "notes.txt"), "notes");
}

TEST_F(RunDirectoryTest, KeepsForeignFilesInsideItsDirectories) {
  for (const bool is_finished : {false, true}) {
    create_run();
    if (is_finished) finish_run_directory(output_);
    const std::array names{"video/recording.mp4", "logs/notes.txt", "inputs/mine.csv", "tables/wire/wire.csv",
                           "nodes/a"};
    for (const char* name : names) {
      fs::create_directories((output_ / name).parent_path());
      write_text_file(output_ / name, "data");
    }
    create_run();
    finish_run_directory(output_);
    remove_run(output_);
    for (const char* name : names) EXPECT_TRUE(fs::exists(output_ / name)) << name;
    fs::remove_all(output_);
  }
}

TEST_F(RunDirectoryTest, RefusesForeignFileWithTheNameOfItsOwn) {
  create_run();
  finish_run_directory(output_);
  for (const std::string name :
       {"video/0.h264", "logs/relay-0.log", "nodes/cluster.key", "report.html", "summary.json"}) {
    fs::create_directories((output_ / name).parent_path());
    write_text_file(output_ / name, "data");
    EXPECT_THAT([&] { create_run(); }, throws_input_error(name + " exists and is not from an earlier run"));
    EXPECT_TRUE(fs::remove(output_ / name));
  }
}

TEST_F(RunDirectoryTest, RefusesDirectoryThatAnotherRunUses) {
  const FileDescriptor lock = lock_run_directory(output_);
  EXPECT_THAT([&] { std::ignore = lock_run_directory(output_); }, throws_input_error("is in use by another run"));
}

TEST_F(RunDirectoryTest, AcceptsTablesBehindSymbolicLink) {
  create_run();
  TableWriter<WireRow>(output_, "a").append_row({});
  finish_run_directory(output_);
  fs::rename(output_ / "tables", input_ / "tables");
  fs::create_directory_symlink(input_ / "tables", output_ / "tables");
  EXPECT_TRUE(read_run_status(output_).is_finished);
}

TEST_F(RunDirectoryTest, DetectsChangedMissingAndAddedTables) {
  create_run();
  TableWriter<WireRow>(output_, "a").append_row({});
  finish_run_directory(output_);
  const auto read_status = [&] { return read_run_status(output_); };
  TableWriter<WireRow>(output_, "b").append_row({});
  EXPECT_THAT(read_status, throws_input_error("tables/wire/b.rows is not from this run"));
  write_text_file(output_ / "tables/wire/a.rows", "");
  EXPECT_THAT(read_status, throws_input_error("tables/wire/a.rows has changed"));
  fs::remove_all(output_ / "tables");
  EXPECT_THAT(read_status, throws_input_error("tables/wire/a.rows is missing"));
}

TEST_F(RunDirectoryTest, KeepsEarlierRunIfScenarioIsInvalid) {
  create_run();
  finish_run_directory(output_);
  fs::remove(input_ / "t.csv");
  EXPECT_THAT([&] { create_run(); }, throws_input_error("s.toml:2: groups.trace is invalid"));
  EXPECT_TRUE(read_run_status(output_).is_finished);
}

TEST_F(RunDirectoryTest, KeepsEarlierRunIfVideoIsInvalid) {
  create_run();
  finish_run_directory(output_);
  write_text_file(input_ / "s.toml", "duration_s = 1\ngroups = [{ name = 'a', session_count = 1, video = 't.csv' }]");
  EXPECT_THAT([&] { create_run(); }, throws_input_error("the key `video`"));
  EXPECT_TRUE(read_run_status(output_).is_finished);
}

TEST_F(RunDirectoryTest, NamesUtf16AsTheCauseOfAnUnreadableFile) {
  using namespace std::string_view_literals;
  for (const std::string name : {"t.csv", "s.toml"}) {
    write_text_file(input_ / name, "\xff\xfet\0\r\0\n\0"sv);
    EXPECT_THAT([&] { create_run(); }, throws_input_error(name + ": it has NUL bytes, as UTF-16 text does"));
  }
}

TEST_F(RunDirectoryTest, RefusesToOverwriteForeignFiles) {
  fs::create_directories(output_ / "logs");
  EXPECT_THAT([&] { create_run(); }, throws_input_error("logs exists and is not from an earlier run"));
  EXPECT_THAT([&] { return read_run_status(output_); }, throws_input_error("is not an output directory"));
}

}  // namespace
}  // namespace vuora
