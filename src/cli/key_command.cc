#include "admin/operator_commands.h"
#include "cli/command.h"

namespace vuora {
namespace {

CommandAction define_key_options(CLI::App& command) {
  const auto key_file = std::make_shared<std::string>();
  command.require_subcommand(1);
  CLI::App* generate = command.add_subcommand("generate", "Create a key file, or append a key to it");
  generate->add_option("FILE", *key_file, "Cluster key file")->required();
  return [key_file] {
    append_cluster_key(*key_file);
    return 0;
  };
}

const CommandRegistration kKeyCommand("key", "Generate cluster keys", define_key_options);

}  // namespace
}  // namespace vuora
