#include "cli/admin_options.h"

namespace vuora {
namespace {

struct KeyOptions : AdminOptions {
  std::filesystem::path key_file;
  std::optional<std::uint32_t> overlap_s;
};

CommandAction define_key_options(CLI::App& command) {
  const auto options = std::make_shared<KeyOptions>();
  command.require_subcommand(1);
  CLI::App* generate = command.add_subcommand("generate", "Create a key file, or append a key to it");
  add_path_option(*generate, "FILE", options->key_file, "Cluster key file")->required();
  CLI::App* rotate = command.add_subcommand("rotate", "Make the fleet sign tokens with a new key");
  add_integer_option<std::uint32_t>(*rotate, "--overlap-s", options->overlap_s,
                                    "Time until earlier keys retire; default: the longest token lifetime");
  options->add_options(*rotate);
  options->add_options(*command.add_subcommand("list", "List the fleet's key ids and their states"));
  return [=] {
    if (generate->parsed()) {
      append_cluster_key(options->key_file);
      return 0;
    }
    return options->run_operation([&](AdminClient& client) {
      if (rotate->parsed()) return request_key_rotation(client, options->overlap_s, options->format);
      print_keys(client, options->format);
    });
  };
}

const CommandRegistration kKeyCommand("key", "Generate, rotate or list cluster keys", define_key_options);

}  // namespace
}  // namespace vuora
