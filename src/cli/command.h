#pragma once

#include <CLI/CLI.hpp>
#include <functional>

namespace vuora {

/// Runs a subcommand after its options are parsed, and returns the process exit code.
using CommandAction = std::function<int()>;

/// Adds a subcommand to the program. Each subcommand's file defines one instance at namespace scope.
struct CommandRegistration {
  /// `define_options` declares the subcommand's options and returns its action.
  CommandRegistration(const char* name, const char* description, CommandAction (*define_options)(CLI::App&)) noexcept;
};

}  // namespace vuora
