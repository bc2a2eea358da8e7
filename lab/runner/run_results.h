#pragma once

// What the first host adds to the run directory after every node has stopped.

#include "core/ledger/ledger_entry.h"
#include "lab/runner/host_group.h"
#include "lab/runner/run_plan.h"

namespace vuora {

[[nodiscard]] std::vector<std::filesystem::path> list_data_directories(const std::filesystem::path& run_directory,
                                                                       std::uint32_t gateway_count);

/// Reads the data directories of this host's stopped gateways, and `archive` if it is not empty.
[[nodiscard]] std::vector<LedgerEntry> read_ledger_entries(const std::filesystem::path& run_directory,
                                                           std::uint32_t gateway_count, const std::string& archive);

/// Every host calls it with its `entries`, and the first writes the table.
void write_ledger_table(HostGroup& hosts, const std::filesystem::path& run_directory,
                        const std::vector<LedgerEntry>& entries);

/// Writes logs/clocks.csv from each host's offset before and after the run, and prints the largest error.
void report_clock_error(const std::filesystem::path& run_directory, const std::vector<HostClockOffset>& start_offsets,
                        const std::vector<HostClockOffset>& end_offsets);

}  // namespace vuora
