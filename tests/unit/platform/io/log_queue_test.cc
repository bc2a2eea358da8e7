#include "platform/io/log_queue.h"

#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "platform/io/file.h"
#include "platform/io/file_descriptor.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

/// Starts with a full pipe.
class LogQueueTest : public testing::Test {
 protected:
  LogQueueTest() {
    std::array<int, 2> ends{};
    check_system_call(::pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), "create a pipe");
    read_end = FileDescriptor(ends[0]);
    write_end = FileDescriptor(ends[1]);
    while (::write(write_end.get(), "filler.\n", 8) > 0) expected_text += "filler.\n";
  }

  /// Returns whether the queue accepted the line.
  bool queue_next_line(LogQueue& queue) {
    const std::string line = std::to_string(expected_text.size()) + "\n";
    const bool is_accepted = queue.queue_line(line);
    if (is_accepted) expected_text += line;
    return is_accepted;
  }

  void expect_all_lines() {
    std::string text;
    EXPECT_TRUE(wait_until([&] {
      std::array<char, 4'096> buffer{};
      text.append(buffer.data(), std::max<ssize_t>(::read(read_end.get(), buffer.data(), buffer.size()), 0));
      return text.size() >= expected_text.size();
    }));
    EXPECT_EQ(text, expected_text);
  }

  TemporaryDirectory directory;
  std::filesystem::path backlog_directory = directory.get_path() / "backlog";
  FileDescriptor read_end;
  FileDescriptor write_end;
  std::string expected_text;
};

TEST_F(LogQueueTest, KeepsMoreLinesThanItsMemoryHoldsThroughARestart) {
  const LogQueueLimits limits{.file_line_count = 10, .max_memory_line_count = 20, .min_free_bytes = 0};
  std::optional<LogQueue> queue(std::in_place, write_end.get(), backlog_directory, limits);
  int accepted_count = 0;
  ASSERT_TRUE(wait_until([&] { return (accepted_count += queue_next_line(*queue) ? 1 : 0) >= 100; }));
  queue->flush_lines();
  queue.emplace(write_end.get(), backlog_directory, limits);
  EXPECT_TRUE(queue_next_line(*queue));
  expect_all_lines();
  queue.reset();
  EXPECT_TRUE(is_empty(backlog_directory));
}

TEST_F(LogQueueTest, SavesShortQueueBeforeItsStopAndWritesEachLineOnce) {
  std::optional<LogQueue> queue(std::in_place, write_end.get(), backlog_directory, LogQueueLimits{.min_free_bytes = 0});
  for (const char* file_name : {"0", "1"}) {
    const std::size_t offset = expected_text.size();
    queue_next_line(*queue);
    ASSERT_TRUE(wait_until([&] {
      queue->save_waiting_lines();
      return exists(backlog_directory / file_name);
    }));
    EXPECT_EQ(read_file(backlog_directory / file_name), expected_text.substr(offset));
  }
  expect_all_lines();
  EXPECT_TRUE(wait_until([&] { return is_empty(backlog_directory); }));
}

TEST_F(LogQueueTest, RefusesLinesOnceTheBacklogIsFull) {
  LogQueue queue(write_end.get(), backlog_directory,
                 {.file_line_count = 10, .max_memory_line_count = 20, .max_backlog_bytes = 0});
  int accepted_count = 0;
  for (int index = 0; index < 100; ++index) accepted_count += queue_next_line(queue) ? 1 : 0;
  EXPECT_GE(accepted_count, 20);
  EXPECT_LE(accepted_count, 40);
  expect_all_lines();
}

TEST_F(LogQueueTest, KnownBugDropsLinesBeyondTheBacklogsLimit) {
  LogQueue queue(write_end.get(), backlog_directory,
                 {.file_line_count = 10, .max_memory_line_count = 20, .max_backlog_bytes = 0});
  int dropped_count = 0;
  for (int index = 0; index < 100; ++index) dropped_count += queue_next_line(queue) ? 0 : 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(dropped_count, 0), "dropped_count");
  expect_all_lines();
}

}  // namespace
}  // namespace vuora
