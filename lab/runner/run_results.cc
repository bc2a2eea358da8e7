#include "lab/runner/run_results.h"

#include <fmt/core.h>

#include "gateway/archive/ledger_sources.h"
#include "lab/records/ledger_rows.h"
#include "lab/records/run_directory.h"
#include "lab/records/table_writer.h"
#include "platform/text/text_file.h"

namespace vuora {

std::vector<std::filesystem::path> list_data_directories(const std::filesystem::path& run_directory,
                                                         std::uint32_t gateway_count) {
  std::vector<std::filesystem::path> directories;
  directories.reserve(gateway_count);
  for (GatewayId gateway = 0; gateway < gateway_count; ++gateway) {
    directories.push_back(get_node_path(run_directory, {ProcessRole::gateway, gateway}));
  }
  return directories;
}

std::vector<LedgerEntry> read_ledger_entries(const std::filesystem::path& run_directory, std::uint32_t gateway_count,
                                             const std::string& archive) {
  std::vector<std::filesystem::path> directories = list_data_directories(run_directory, gateway_count);
  std::erase_if(directories, [](const std::filesystem::path& directory) { return !exists(directory); });
  LedgerContents contents = read_stopped_ledgers({.data_directories = directories});
  if (!archive.empty()) {
    for (const auto& [key, history] : read_stopped_ledgers({.archive = archive})) contents[key].add_history(history);
  }
  std::vector<LedgerEntry> entries;
  for (const auto& [key, history] : contents) {
    for (const auto& [minute, entry] : history.get_entries()) entries.push_back(entry);
  }
  return entries;
}

void write_ledger_table(HostGroup& hosts, const std::filesystem::path& run_directory,
                        const std::vector<LedgerEntry>& entries) {
  LedgerContents contents;
  for (const std::vector<LedgerEntry>& host_entries : hosts.gather_values(entries)) {
    for (const LedgerEntry& entry : host_entries) contents[entry.get_key()].add_entry(entry);
  }
  if (!hosts.is_first_host()) return;
  TableWriter<LedgerRow> table(run_directory, "runner");
  for (const LedgerRow& row : build_ledger_rows(contents)) table.append_row(row);
}

void report_clock_error(const std::filesystem::path& run_directory, const std::vector<HostClockOffset>& start_offsets,
                        const std::vector<HostClockOffset>& end_offsets) {
  std::string text = "host,drift_ns,max_error_ns\n";
  Duration max_error{};
  for (std::size_t host_index = 0; host_index < start_offsets.size(); ++host_index) {
    const HostClockOffset& start = start_offsets[host_index];
    const HostClockOffset& end = end_offsets[host_index];
    const Duration drift = end.offset - start.offset;
    const Duration error = std::max(start.max_error, std::chrono::abs(drift) + end.max_error);
    text += fmt::format("{},{},{}\n", host_index, drift.count(), error.count());
    max_error = std::max(max_error, error);
  }
  write_text_file(run_directory / kLogsDirectoryName / "clocks.csv", text);
  fmt::print("Clock error: at most {:.3f} ms between host 0 and another host. Each frame delay is on one clock.\n",
             to_milliseconds(max_error));
}

}  // namespace vuora
