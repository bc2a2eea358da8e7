#include "lab/check/export.h"

#include <iostream>

#include "cli/command.h"

namespace vuora {
namespace {

struct ExportOptions {
  std::string run_directory;
  std::string table_name;
};

CommandAction define_export_options(CLI::App& command) {
  auto options = std::make_shared<ExportOptions>();
  command.add_option("DIR", options->run_directory, "Output directory of `vuora run` or `vuora simulate`")->required();
  command.add_option("TABLE", options->table_name, "Table to print")
      ->required()
      ->check(CLI::IsMember(get_export_table_names()));
  return [options] {
    export_table(options->run_directory, options->table_name, std::cout);
    return 0;
  };
}

const CommandRegistration kExportCommand("export", "Print one table of a run as CSV", define_export_options);

}  // namespace
}  // namespace vuora
