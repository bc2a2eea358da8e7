#include "gateway/data_plane/cpu_quota_monitor.h"

#include <gtest/gtest.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace vuora {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::filesystem::path& path, std::string_view text) {
    std::filesystem::create_directories(root_.get_path() / path.parent_path());
    std::ofstream(root_.get_path() / path) << text;
  }

  [[nodiscard]] std::optional<double> read_quota() const { return read_cpu_quota(root_.get_path()); }

  TemporaryDirectory root_;
};

TEST_F(CpuQuotaTest, TakesLowestQuotaOfAncestorsInVersion2) {
  EXPECT_EQ(read_quota(), std::nullopt);
  write_file("proc/self/cgroup", "0::/pods/pod:1/gateway\n");
  write_file("sys/fs/cgroup/pods/pod:1/gateway/cpu.max", "max 100000\n");
  EXPECT_EQ(read_quota(), std::nullopt);
  write_file("sys/fs/cgroup/pods/pod:1/cpu.max", "150000 100000\n");
  write_file("sys/fs/cgroup/pods/cpu.max", "400000 50000\n");
  EXPECT_EQ(read_quota(), 1.5);
}

TEST_F(CpuQuotaTest, FindsContainerQuotaAtMountRootInVersion1) {
  write_file("proc/self/cgroup", "5:cpuset:/other\n3:cpu,cpuacct:/docker/1234\n0::/\n");
  write_file("sys/fs/cgroup/cpu/other/cpu.cfs_quota_us", "1000\n");
  write_file("sys/fs/cgroup/cpu/other/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(read_quota(), std::nullopt);
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "25000\n");
  EXPECT_EQ(read_quota(), 0.25);
}

}  // namespace
}  // namespace vuora
