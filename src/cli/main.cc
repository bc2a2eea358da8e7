#include <fmt/core.h>

#include <map>
#include <string_view>

#include "cli/command.h"
#include "core/base/error.h"

namespace vuora {
namespace {

constexpr int kExitBadInput = 2;
constexpr int kExitRuntimeError = 3;

struct CommandDefinition {
  const char* description;
  CommandAction (*define_options)(CLI::App&);
};

std::map<std::string, CommandDefinition>& get_commands() {
  static std::map<std::string, CommandDefinition> commands;
  return commands;
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App application(VUORA_PROGRAM_DESCRIPTION, VUORA_PROGRAM_NAME);
  application.set_version_flag("--version", VUORA_VERSION);
  application.require_subcommand(1);
  std::map<const CLI::App*, CommandAction> actions;
  for (const auto& [name, definition] : get_commands()) {
    CLI::App* command = application.add_subcommand(name, definition.description);
    actions[command] = definition.define_options(*command);
  }
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    if (application.get_subcommands().empty() && application.remaining_size() > 0) {
      throw InputError(application.remaining().front() + " is not a subcommand; --help lists them");
    }
    return application.exit(error) == 0 ? 0 : kExitBadInput;
  }
  const int exit_code = actions.at(application.get_subcommands().front())();
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) throw std::runtime_error("cannot write to standard output");
  return exit_code;
}

}  // namespace

CommandRegistration::CommandRegistration(const char* name, const char* description,
                                         CommandAction (*define_options)(CLI::App&)) noexcept {
  get_commands()[name] = {description, define_options};
}

}  // namespace vuora

int main(int argc, char** argv) {
  try {
    return vuora::run_command_line(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", VUORA_PROGRAM_NAME, error.what());
    return dynamic_cast<const vuora::InputError*>(&error) != nullptr ? vuora::kExitBadInput : vuora::kExitRuntimeError;
  }
}
