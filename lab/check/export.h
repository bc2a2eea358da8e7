#pragma once

#include <filesystem>
#include <iosfwd>
#include <string>
#include <vector>

namespace vuora {

[[nodiscard]] std::vector<std::string> get_export_table_names();

/// Prints one of a run's tables. docs/scenarios.md defines them. Throws InputError for an unknown `table_name`.
void export_table(const std::filesystem::path& run_directory, std::string_view table_name, std::ostream& output);

}  // namespace vuora
