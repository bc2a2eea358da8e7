#include "lab/report/report.h"

#include <iostream>

#include "cli/command.h"

namespace vuora {
namespace {

struct ReportOptions {
  std::string run_directory;
  std::string plot_name;
  std::string output_path;
};

CommandAction define_options(CLI::App& command) {
  auto options = std::make_shared<ReportOptions>();
  command.add_option("DIR", options->run_directory, "Output directory of `vuora run` or `vuora simulate`")->required();
  CLI::Option* output =
      command.add_option("--output", options->output_path, "File to write (default: DIR/report.html)");
  command.add_option("--plot", options->plot_name, "Write only this plot, as an SVG file")
      ->check(CLI::IsMember(std::vector<std::string>(kEnumNames<PlotKind>.begin(), kEnumNames<PlotKind>.end())))
      ->needs(output);
  return [options] {
    const ReportRequest request{options->run_directory, parse_enum<PlotKind>(options->plot_name), options->output_path};
    std::cout << write_report(request).string() << '\n';
    return 0;
  };
}

const CommandRegistration kRegistration("report", "Write a run's results as one self-contained HTML page",
                                        define_options);

}  // namespace
}  // namespace vuora
