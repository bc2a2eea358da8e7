// The subcommands that `vuora` passes to the program vuora-lab.

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

#include "cli/command.h"

namespace vuora {
namespace {

[[noreturn]] void execute_lab_program(const CLI::App& command) {
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("vuora-lab");
  std::vector<std::string> arguments = command.remaining();
  arguments.insert(arguments.begin(), {program.string(), command.get_name()});
  std::vector<char*> argument_pointers;
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  execv(program.c_str(), argument_pointers.data());
  throw std::system_error(
      errno, std::generic_category(),
      fmt::format("`{}` needs the package vuora-lab; cannot start {}", command.get_name(), program.string()));
}

CommandAction define_lab_options(CLI::App& command) {
  command.group("Subcommands of vuora-lab")->prefix_command()->set_help_flag();
  return [&command]() -> int { execute_lab_program(command); };
}

const CommandRegistration kLabCommands[] = {
    {"check", "Check the promises from a run's records", define_lab_options},
    {"client", "Run scripted clients of a scenario", define_lab_options},
    {"cluster", "Run a local fleet that keeps its data", define_lab_options},
    {"desktop", "Run scripted desktops of a scenario", define_lab_options},
    {"export", "Print one table of a run as CSV", define_lab_options},
    {"relay", "Run the modelled network of a scenario", define_lab_options},
    {"report", "Write a run's results as one HTML page", define_lab_options},
    {"run", "Run a scenario with real processes", define_lab_options},
    {"search", "Simulate random fleets and faults", define_lab_options},
    {"service", "Run a test etcd cluster or PostgreSQL server", define_lab_options},
    {"simulate", "Run a scenario on a virtual clock", define_lab_options},
};

}  // namespace
}  // namespace vuora
