#include "endpoint/state_file.h"

#include <gmock/gmock.h>

#include "core/session/endpoint/record_store.h"
#include "platform/io/file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

class StateFileTest : public testing::Test {
 protected:
  static constexpr SessionId kOwnSessionId = 7;

  struct Instance {
    explicit Instance(const std::filesystem::path& path) : store(open_state_file(path, kOwnSessionId)) {}

    RecordStore store;
    std::vector<EndpointRecord> inherited_records = store.load_records(kOwnSessionId);
  };

  static EndpointRecord create_record(std::uint64_t version) {
    return ClientRecord{.identity = {.connection_id = 1, .session_id = kOwnSessionId}, .version = version};
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "client.state";
};

TEST_F(StateFileTest, IsRemovedOnlyWithoutRecords) {
  Instance(path_).store.save_record(create_record(1));
  EXPECT_THAT(Instance(path_).inherited_records, testing::ElementsAre(create_record(1)));
  Instance(path_).store.erase_record(create_record(1));
  EXPECT_TRUE(is_empty(directory_.get_path()));
}

TEST_F(StateFileTest, ReplacedInstanceNeitherChangesNorRemovesIt) {
  std::optional<Instance> predecessor(path_);
  predecessor->store.save_record(create_record(1));
  const Instance successor(path_);
  predecessor->store.erase_record(create_record(1));
  predecessor.reset();
  EXPECT_THAT(Instance(path_).inherited_records, testing::ElementsAre(create_record(1)));
}

TEST_F(StateFileTest, CleanupRemovesOnlyOldStateFiles) {
  for (const char* name : {"old.state", "old.txt"}) {
    write_file_atomically(directory_.get_path() / name, "");
    last_write_time(directory_.get_path() / name,
                    std::filesystem::file_time_type::clock::now() - std::chrono::days{31});
  }
  write_file_atomically(path_, "");
  remove_abandoned_state_files(directory_.get_path());
  EXPECT_FALSE(exists(directory_.get_path() / "old.state"));
  EXPECT_TRUE(exists(directory_.get_path() / "old.txt"));
  EXPECT_TRUE(exists(path_));
}

TEST_F(StateFileTest, NameIdentifiesEndpointAndFleetButNotToken) {
  const auto format_name = [](const TokenClaims& claims, const std::vector<std::string>& addresses) {
    return format_state_file_name({.token = {.claims = claims}, .seed_addresses = addresses});
  };
  const std::string name = format_name({}, {"a:1", "b:1"});
  EXPECT_EQ(name, format_name({.key_id = 2, .issue_time = WallTime{1h}}, {"b:1", "a:1"}));
  EXPECT_NE(name, format_name({}, {"c:1"}));
  EXPECT_NE(name, format_name({.session_id = 1}, {"a:1", "b:1"}));
  EXPECT_NE(name, format_name({.role = Role::desktop}, {"a:1", "b:1"}));
}

}  // namespace
}  // namespace vuora
