#include "cli/gateway_options.h"
#include "gateway/gateway_process.h"
#include "lab/records/table_tracer.h"
#include "lab/runner/lab_nodes.h"

namespace vuora {
namespace {

void add_run_directory_option(CLI::App& command, std::filesystem::path& run_directory) {
  command.add_option("--run-directory", run_directory, "Output directory that `vuora run` has prepared")->required();
}

CommandAction define_gateway_options(CLI::App& command) {
  const auto sources = std::make_shared<GatewayConfigSources>();
  const auto run_directory = std::make_shared<std::filesystem::path>();
  add_gateway_options(command, *sources);
  add_run_directory_option(command, *run_directory);
  return [sources, run_directory] {
    const GatewayId gateway_id = load_gateway_config(*sources).core.gateway_id;
    run_gateway_process(*sources, [&](std::size_t shard_index) {
      return std::make_unique<TableTracer>(*run_directory, gateway_id, shard_index);
    });
    return 0;
  };
}

CommandAction define_relay_options(CLI::App& command) {
  const auto run_directory = std::make_shared<std::filesystem::path>();
  add_run_directory_option(command, *run_directory);
  return [run_directory] {
    run_relay_node(*run_directory);
    return 0;
  };
}

template <Role kRole>
CommandAction define_endpoint_options(CLI::App& command) {
  const auto options = std::make_shared<EndpointNodeOptions>(EndpointNodeOptions{.role = kRole});
  add_run_directory_option(command, options->run_directory);
  command.add_option("--index", options->process_index, "Index of this process in the run's plan")->required();
  command.add_option("--restart-count", options->restart_count, "Number of earlier starts of this process");
  return [options] {
    run_endpoint_node(*options);
    return 0;
  };
}

const CommandRegistration kGatewayCommand("gateway", "Run a gateway that records its sends", define_gateway_options);
const CommandRegistration kRelayCommand("relay", "Run the modelled network of a scenario", define_relay_options);
const CommandRegistration kDesktopCommand("desktop", "Run scripted desktops of a scenario",
                                          define_endpoint_options<Role::desktop>);
const CommandRegistration kClientCommand("client", "Run scripted clients of a scenario",
                                         define_endpoint_options<Role::client>);

}  // namespace
}  // namespace vuora
