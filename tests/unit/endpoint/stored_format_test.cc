#include <gtest/gtest.h>

#include <set>

#include "core/session/endpoint/common/record_store.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

/// The parameter is a release that has a directory from tests/process/record_fixture.py.
class FleetFixtureTest : public testing::TestWithParam<std::string> {
 protected:
  FleetFixtureTest() { write_file_atomically(directory_.get_path() / "key", read_fixture("cluster.key")); }

  [[nodiscard]] static std::string read_fixture(const std::string& name) {
    return read_file("tests/fixtures/fleet-" + GetParam() + "/" + name);
  }
  [[nodiscard]] ClusterKey read_key() const { return read_key_file(directory_.get_path() / "key").front(); }

  TemporaryDirectory directory_;
};

TEST_P(FleetFixtureTest, TokenStillAuthenticates) {
  const std::string text = read_fixture("client.token");
  const Token token = parse_token(text).value();
  EXPECT_EQ(token.claims.account, "acme");
  EXPECT_TRUE(verify_token(read_key(), token));
  EXPECT_EQ(format_token(open_identity(read_key(), encode_identity(token)).value()) + "\n", text);
}

TEST_P(FleetFixtureTest, StateFilesHoldEachKindOfRecord) {
  std::set<std::size_t> kinds;
  for (const char* name : {"desktop.state", "client.state"}) {
    const std::string content = read_fixture(name);
    ASSERT_EQ(content.size(), RecordStore::kRegionSize);
    const auto memory = std::make_shared<ByteVector>(content.begin(), content.end());
    for (EndpointRecord& record : RecordStore({memory, memory->data()}).load_records(2)) {
      kinds.insert(record.index());
      if (auto* checkpoint = std::get_if<SignedCheckpoint>(&record)) {
        EXPECT_TRUE(verify_checkpoint(read_key(), *checkpoint));
        ++checkpoint->record.transport.video.value.datagram_count;
        EXPECT_FALSE(verify_checkpoint(read_key(), *checkpoint));
      }
    }
  }
  EXPECT_EQ(kinds.size(), std::variant_size_v<EndpointRecord>);
}

INSTANTIATE_TEST_SUITE_P(Releases, FleetFixtureTest, testing::Values("0.1.0", "0.2.0", "0.3.0", "0.4.0"));

}  // namespace
}  // namespace vuora
