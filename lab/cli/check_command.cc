#include "lab/check/check.h"

#include <iostream>

#include "cli/command.h"

namespace vuora {
namespace {

CommandAction define_check_options(CLI::App& command) {
  auto run_directory = std::make_shared<std::string>();
  command.add_option("DIR", *run_directory, "Output directory of `vuora run` or `vuora simulate`")->required();
  command.footer("Exit code 0: all promises hold. 1: one is broken. 2: bad input. 3: the run was invalid.");
  return [run_directory] { return check_run(*run_directory, std::cout).exit_code; };
}

const CommandRegistration kCheckCommand("check", "Check the five promises from a run's records", define_check_options);

}  // namespace
}  // namespace vuora
