#include "gateway/data_plane/cpu_quota_monitor.h"

#include <algorithm>
#include <condition_variable>
#include <ctime>
#include <fstream>
#include <mutex>
#include <string>
#include <utility>

#include "platform/io/clock.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

/// The usual period of a quota.
constexpr Duration kQuotaSampleInterval = 100ms;
constexpr Duration kQuotaReadInterval = 1s;
/// The use varies from period to period, and each one that exceeds the quota stops every session.
constexpr double kUsableQuotaFraction = 0.9;

std::optional<double> read_cgroup_quota(const std::filesystem::path& directory) {
  double quota_us = 0;  // Without a quota, v2 has "max" and v1 has -1.
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::optional(quota_us / period_us) : std::nullopt;
}

Duration read_process_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
}

void monitor_quota(const std::stop_token& stop_token, CpuMeter& meter) {
  set_thread_name("vuora-quota");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  std::optional<double> quota = read_cpu_quota();
  meter.set_quota(quota.value_or(0));
  Timestamp sample_time = get_monotonic_time();
  Timestamp read_time = sample_time;
  Duration cpu_time = read_process_cpu_time();
  while (!stop_condition.wait_for(lock, stop_token, quota ? kQuotaSampleInterval : kQuotaReadInterval,
                                  [&] { return stop_token.stop_requested(); })) {
    const Timestamp now = get_monotonic_time();
    const Duration previous_cpu_time = std::exchange(cpu_time, read_process_cpu_time());
    const double core_count =
        to_seconds(cpu_time - previous_cpu_time) / to_seconds(now - std::exchange(sample_time, now));
    if (now >= read_time + kQuotaReadInterval) {
      quota = read_cpu_quota();
      read_time = now;
    }
    meter.set_quota(quota.value_or(0));
    meter.set_quota_utilization(quota ? core_count / (*quota * kUsableQuotaFraction) : 0);
  }
}

}  // namespace

std::optional<double> read_cpu_quota(const std::filesystem::path& root_directory) {
  std::optional<double> min_quota;
  std::ifstream cgroups(root_directory / "proc/self/cgroup");
  // A line is ID:CONTROLLERS:PATH, and that of v2 has no controllers.
  for (std::string id, controllers, path;
       std::getline(cgroups, id, ':') && std::getline(cgroups, controllers, ':') && std::getline(cgroups, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    const std::filesystem::path mount = root_directory / "sys/fs/cgroup" / (controllers.empty() ? "" : "cpu");
    // A container without a cgroup namespace has its own cgroup at the mount's root, under the host's path.
    for (std::filesystem::path cgroup = path;; cgroup = cgroup.parent_path()) {
      if (const std::optional<double> quota = read_cgroup_quota(mount / cgroup.relative_path())) {
        min_quota = std::min(min_quota.value_or(*quota), *quota);
      }
      if (!cgroup.has_relative_path()) break;
    }
  }
  return min_quota;
}

CpuQuotaMonitor::CpuQuotaMonitor(CpuMeter& meter) : thread_(monitor_quota, std::ref(meter)) {}

}  // namespace vuora
