#include "gateway/archive/shared_archive.h"

#include <gtest/gtest.h>

#include <future>

#include "gateway/archive/test_postgres.h"

namespace vuora {
namespace {

class SharedArchiveTest : public testing::Test {
 protected:
  void upload_segment(Duration id) { archive_.create_handle()->write_batch(1, {}, {{SegmentId{id}, {.size = 1}}}); }
  [[nodiscard]] std::size_t count_segments() { return archive_.create_handle()->read_watermarks(1).size(); }

  TestPostgres postgres_;
  std::string location_ = postgres_.get_uri();
  int connection_count_ = 0;
  int budget_wait_count_ = 0;
  SharedArchive archive_{[this] {
                           ++connection_count_;
                           return std::make_shared<SqlArchive>(location_, SqlOptions{.is_writer = true});
                         },
                         [this] { return ++budget_wait_count_ > 0; }};
};

TEST_F(SharedArchiveTest, ConcurrentUploadsUseOneConnection) {
  std::vector<std::future<void>> uploads;
  for (int index = 1; index <= 20; ++index)
    uploads.push_back(std::async(std::launch::async, [this, index] { upload_segment(index * 1s); }));
  for (std::future<void>& upload : uploads) upload.get();
  EXPECT_EQ(count_segments(), 20);
  EXPECT_EQ(connection_count_, 1);
}

TEST_F(SharedArchiveTest, UploadSucceedsAfterARestartOrAWipeOfTheDatabase) {
  upload_segment(1s);
  postgres_.server->stop_service();
  postgres_.server->start_service();
  upload_segment(2s);
  EXPECT_EQ(count_segments(), 2);
  for (const char* sql : {"DROP SCHEMA public CASCADE", "CREATE SCHEMA public"})
    open_sql_connection(location_, {})->execute_statement(sql, {}, {});
  upload_segment(3s);
  EXPECT_EQ(count_segments(), 1);
}

TEST_F(SharedArchiveTest, CrowdedServerGetsOneConnectionForEachHandleWithinABudget) {
  std::vector<std::unique_ptr<SqlConnection>> others;
  do {
    others.push_back(open_sql_connection(location_, {}));
  } while (others.back()->read_reuse_limit() == ConnectionReuse::indefinitely);
  {
    const std::shared_ptr<Archive> handle = archive_.create_handle();
    for (int count = 0; count < 3; ++count) EXPECT_TRUE(handle->read_watermarks(1).empty());
  }
  EXPECT_EQ(connection_count_, 1);
  for (int index = 1; index <= 20; ++index) upload_segment(index * 1s);
  EXPECT_EQ(connection_count_, 21);
  EXPECT_GT(budget_wait_count_, 0);
}

TEST_F(SharedArchiveTest, ReplacedSqliteFileIsNoticedByAnOpenHandle) {
  location_ = postgres_.directory.get_path() / "archive.sqlite";
  const std::shared_ptr<Archive> handle = archive_.create_handle();
  upload_segment(1s);
  std::filesystem::remove(location_);
  EXPECT_TRUE(handle->read_watermarks(1).empty());
}

}  // namespace
}  // namespace vuora
