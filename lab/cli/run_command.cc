#include "cli/common_options.h"
#include "lab/runner/runner.h"

namespace vuora {
namespace {

CommandAction define_run_options(CLI::App& command) {
  const auto options = std::make_shared<RunOptions>();
  command.add_option("scenario", options->scenario_path, "Scenario file")->required();
  command.add_option("-o,--output", options->output_directory, "Directory for the records and logs")->required();
  add_enum_option<NetworkMode>(command, "--network", options->network_mode,
                               "Where the network model runs; by default, chosen from the scenario");
  command.add_flag_callback(
      "--no-relay-gro", [options] { options->enable_relay_gro = false; },
      "Make the kernel segment the gateways' bursts, as for a network card with no UDP segmentation");
  command.add_flag_callback(
      "--no-prefault", [options] { options->enable_prefault = false; }, "Do not prefault free memory for the nodes");
  CLI::Option* key_file =
      command.add_option("--key-file", options->key_file, "File from `vuora key generate`, the same on every host");
  CLI::Option* hosts = command.add_option("--hosts", options->hosts, "Comma-separated hosts that each run a part")
                           ->delimiter(',')
                           ->allow_extra_args(false)
                           ->needs(key_file);
  add_integer_option<std::uint32_t>(command, "--host-index", options->host_index, "This host's index in --hosts")
      ->needs(hosts);
  add_enum_option<CheckMode>(command, "--check", options->check_mode,
                             "Where the records are checked; by default, chosen by their size")
      ->needs(hosts);
  add_integer_option<std::uint16_t>(command, "--port", options->coordination_port, "TCP port of the first host")
      ->default_str(std::to_string(options->coordination_port))
      ->needs(hosts);
  return [options] { return run_scenario(*options); };
}

const CommandRegistration kRunCommand("run", "Run a scenario with real processes, then check it", define_run_options);

}  // namespace
}  // namespace vuora
