#include "platform/io/key_file.h"

#include <gmock/gmock.h>

#include <thread>

#include "core/base/error.h"
#include "platform/io/file.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class KeyFileTest : public testing::Test {
 protected:
  std::vector<ClusterKey> read_keys(const std::string& content) {
    write_file_atomically(path_, content);
    return read_key_file(path_);
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "keys";
  std::string secret_text_ = std::string(64, 'A');
};

TEST_F(KeyFileTest, WritesKeysThatOnlyOwnerCanRead) {
  const std::vector keys{generate_cluster_key(9), generate_cluster_key(2)};
  EXPECT_NE(keys[0].secret, keys[1].secret);
  write_key_file(path_, keys);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
  EXPECT_THAT(read_key_file(path_),
              testing::ElementsAre(testing::FieldsAre(9, keys[0].secret), testing::FieldsAre(2, keys[1].secret)));
}

TEST_F(KeyFileTest, AppendingKeepsCommentsAndMode) {
  write_file_atomically(path_, "7 " + secret_text_ + " # no final newline");
  std::filesystem::permissions(path_, std::filesystem::perms{0640});
  EXPECT_EQ(append_generated_key(path_), 8U);
  EXPECT_EQ(read_key_file(path_).size(), 2U);
  EXPECT_THAT(read_file(path_), HasSubstr("# no final newline"));
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0640});
}

TEST_F(KeyFileTest, ConcurrentAppendsKeepEveryKey) {
  constexpr std::size_t kThreadCount = 8;
  std::vector<std::jthread> threads;
  while (threads.size() < kThreadCount) threads.emplace_back([&] { std::ignore = append_generated_key(path_); });
  threads.clear();
  EXPECT_EQ(read_key_file(path_).size(), kThreadCount);
}

TEST_F(KeyFileTest, ReadsByteOrderMarkCrlfTabsAndComments) {
  EXPECT_EQ(read_keys("\xEF\xBB\xBF 1\t" + secret_text_ + " # old\r\n\r\n2 " + secret_text_).size(), 2);
}

TEST_F(KeyFileTest, NamesInvalidLineWithoutItsSecret) {
  for (const std::string& line : {secret_text_, "-2 " + secret_text_, "4294967296 " + secret_text_, "1 " + secret_text_,
                                  "2 " + secret_text_ + "AA", "2 " + secret_text_ + " extra"}) {
    EXPECT_THAT([&] { read_keys("1 " + secret_text_ + "\n" + line); },
                ThrowsMessage<InputError>(testing::AllOf(HasSubstr("keys:2:"), testing::Not(HasSubstr(secret_text_)))));
  }
}

TEST_F(KeyFileTest, RefusesMissingOrEmptyFile) {
  EXPECT_THAT([&] { return read_key_file(path_); }, ThrowsMessage<InputError>(HasSubstr("No such file")));
  EXPECT_THAT([&] { read_keys("# comment\n"); }, ThrowsMessage<InputError>(HasSubstr("no key")));
}

}  // namespace
}  // namespace vuora
