#include "gateway/archive/sql_connection.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>
#include <future>

#include "core/ledger/archive.h"
#include "gateway/archive/test_postgres.h"
#include "platform/io/address.h"
#include "platform/io/file.h"
#include "platform/io/tcp_socket.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

std::int64_t query_integer(SqlConnection& connection, const std::string& sql) {
  std::int64_t value = -1;
  connection.execute_statement(sql, {}, [&](const SqlRow& row) { value = row.get_integer(0); });
  return value;
}

TEST(PostgresConnectionTest, TimedOutStatementReleasesItsServerProcess) {
  const TestPostgres postgres;
  const auto blocker = open_sql_connection(postgres.get_uri(), {});
  blocker->execute_statement("SELECT pg_advisory_lock(1)", {}, {});
  EXPECT_THROW(
      open_sql_connection(postgres.get_uri(), {.timeout = 1s})->execute_statement("SELECT pg_advisory_lock(1)", {}, {}),
      ArchiveError);
  EXPECT_TRUE(wait_until([&] {
    return query_integer(*blocker, "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'vuora'") == 1;
  }));
}

TEST(PostgresConnectionTest, TriesASilentFirstHostOnlyOnce) {
  const TestPostgres postgres;
  const FileDescriptor listener = open_tcp_listener(resolve_address("127.0.0.1:0"));
  const std::string uri =
      boost::replace_first_copy(postgres.get_uri(), "@", "@" + format_address(get_local_address(listener.get())) + ",");
  for (const bool is_writer : {true, true, false}) {
    EXPECT_EQ(query_integer(*open_sql_connection(uri, {.is_writer = is_writer}), "SELECT 1::BIGINT"), 1);
  }
  int attempt_count = 0;
  while (FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC)).get() >= 0) ++attempt_count;
  EXPECT_EQ(attempt_count, 1);
}

TEST(PostgresConnectionTest, ReaderAcceptsAStandbyOnlyAsItsOnlyHost) {
  const TestPostgres postgres;
  postgres.server->stop_service();
  write_file_atomically(postgres.directory.get_path() / "postgres/data/standby.signal", "");
  postgres.server->start_service();
  std::string uri = postgres.get_uri();
  EXPECT_EQ(query_integer(*open_sql_connection(uri, {}), "SELECT 1::BIGINT WHERE pg_is_in_recovery()"), 1);
  const std::size_t host_offset = uri.find('@') + 1;
  uri.insert(host_offset, uri.substr(host_offset, uri.find('/', host_offset) - host_offset) + ",");
  EXPECT_THAT([&] { return open_sql_connection(uri, {}); },
              testing::ThrowsMessage<ArchiveError>(testing::HasSubstr("session is read-only")));
}

TEST(SqliteConnectionTest, WriterThatWaitsForAReaderLetsOtherReadersPass) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "archive.sqlite";
  std::atomic<bool> is_writer_waiting = false;
  const auto record_wait = [&] {
    is_writer_waiting = true;
    return false;
  };
  const auto writer = open_sql_connection(path, {.is_writer = true, .timeout = 1h, .is_cancelled = record_wait});
  writer->execute_statement("CREATE TABLE numbers (number BIGINT)", {}, {});
  auto long_reader = open_sql_connection(path, {});
  long_reader->execute_statement("BEGIN", {}, {});
  const std::string count_sql = "SELECT count(*) FROM numbers";
  ASSERT_EQ(query_integer(*long_reader, count_sql), 0);
  std::future<void> write = std::async(std::launch::async, [&] {
    writer->begin_write_transaction();
    for (const char* sql : {"INSERT INTO numbers VALUES (1)", "COMMIT"}) writer->execute_statement(sql, {}, {});
  });
  EXPECT_TRUE(wait_until([&] { return is_writer_waiting.load(); }));
  EXPECT_NO_THROW(query_integer(*open_sql_connection(path, {}), count_sql));
  long_reader.reset();
  write.get();
  EXPECT_EQ(query_integer(*writer, count_sql), 1);
}

}  // namespace
}  // namespace vuora
