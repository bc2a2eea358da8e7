#include "cli/gateway_options.h"
#include "core/base/invariant.h"
#include "gateway/gateway_process.h"

namespace vuora {
namespace {

struct GatewayOptions {
  GatewayConfigSources sources;
  bool should_only_validate = false;
};

int run_gateway_command(const GatewayOptions& options) {
  if (options.should_only_validate) {
    const GatewayConfig config = load_gateway_config(options.sources);
    validate_gateway_config(config);
    validate_gateway_files(config);
    std::cout << "the configuration is valid\n";
    return 0;
  }
  are_invariant_checks_enabled = false;
  run_gateway_process(options.sources, nullptr);
  return 0;
}

CommandAction define_gateway_options(CLI::App& command) {
  const auto options = std::make_shared<GatewayOptions>();
  add_gateway_options(command, options->sources);
  command.add_flag("--validate", options->should_only_validate, "Check the configuration and exit");
  return [options] { return run_gateway_command(*options); };
}

const CommandRegistration kGatewayCommand("gateway", "Run a gateway", define_gateway_options);

}  // namespace
}  // namespace vuora
