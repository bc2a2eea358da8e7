#include "platform/io/file.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "support/temporary_directory.h"

namespace vuora {
namespace {

TEST(MapFileTest, AllocatesTheHolesOfAnExistingFileAndKeepsItsContent) {
  constexpr int kSize = 1 << 20;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "sparse";
  write_file_atomically(path, "a");
  resize_file(path, kSize);
  EXPECT_EQ(*map_file(path, kSize), 'a');
  struct stat status{};
  ASSERT_EQ(::stat(path.c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, kSize);
}

}  // namespace
}  // namespace vuora
