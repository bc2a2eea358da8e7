#include "lab/report/report.h"

#include <iostream>

#include "cli/command.h"
#include "cli/common_options.h"

namespace vuora {
namespace {

CommandAction define_report_options(CLI::App& command) {
  auto request = std::make_shared<ReportRequest>();
  command.add_option("DIR", request->run_directory, "Output directory of `vuora run` or `vuora simulate`")->required();
  CLI::Option* output =
      command.add_option("-o,--output", request->output_path, "File to write; default: DIR/report.html");
  add_enum_option<PlotKind>(command, "--plot", request->plot, "Write only this plot, as an SVG file")->needs(output);
  return [request] {
    std::cout << write_report(*request).string() << '\n';
    return 0;
  };
}

const CommandRegistration kReportCommand("report", "Write a run's results as one self-contained HTML page",
                                         define_report_options);

}  // namespace
}  // namespace vuora
