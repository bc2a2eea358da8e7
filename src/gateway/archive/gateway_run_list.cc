#include "gateway/archive/gateway_run_list.h"

#include "core/ledger/error_tracker.h"
#include "gateway/archive/value_file.h"

namespace vuora {
namespace {

constexpr std::string_view kRunListName = "gateway_runs.v1";

}  // namespace

GatewayRunList::GatewayRunList(std::filesystem::path data_directory, GatewayId gateway_id, WallTime now)
    : data_directory_(std::move(data_directory)), saved_runs_(read_gateway_runs(data_directory_)) {
  for (const GatewayRun& run : saved_runs_) add_run(run);
  // The time orders the runs across a wiped or restored data directory.
  const auto time_ns = static_cast<std::uint64_t>(clamp_entry_time(now).time_since_epoch().count());
  local_run_ = {gateway_id, std::max(run_numbers_[gateway_id] + 1, time_ns)};
  add_run(local_run_);
  ErrorTracker<std::system_error>().run_attempt([this] { save_changes(); });  // The next call repeats it.
}

void GatewayRunList::add_run(GatewayRun run) {
  const std::scoped_lock lock(mutex_);
  run_numbers_[run.gateway_id] = run.run_number;
}

std::vector<GatewayRun> GatewayRunList::list_runs() {
  std::vector<GatewayRun> runs;
  const std::scoped_lock lock(mutex_);
  for (const auto& [gateway_id, run_number] : run_numbers_) runs.push_back({gateway_id, run_number});
  return runs;
}

void GatewayRunList::save_changes() {
  std::vector<GatewayRun> runs = list_runs();
  if (runs == saved_runs_) return;
  write_value_file(data_directory_ / kRunListName, runs, kQueryFileMode);
  saved_runs_ = std::move(runs);
}

std::vector<GatewayRun> read_gateway_runs(const std::filesystem::path& data_directory) {
  std::vector<GatewayRun> runs;
  ErrorTracker<std::runtime_error>().run_attempt(
      [&] { runs = read_value_file<std::vector<GatewayRun>>(data_directory / kRunListName).value_or(runs); });
  return runs;
}

}  // namespace vuora
