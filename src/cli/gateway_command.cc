#include "cli/admin_options.h"
#include "cli/gateway_options.h"
#include "core/base/invariant.h"
#include "gateway/gateway_process.h"

namespace vuora {
namespace {

struct GatewayOptions {
  GatewayConfigSources sources;
  bool should_only_validate = false;
};

struct RetirementOptions : AdminOptions {
  GatewayId gateway_id = 0;
  bool is_forced = false;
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

  const auto retirement = std::make_shared<RetirementOptions>();
  CLI::App* retire =
      command.add_subcommand("retire", "Let changes and ledger queries do without a gateway that is lost");
  add_integer_option<GatewayId>(*retire, "ID", retirement->gateway_id, "Gateway id")->required();
  retire->add_flag("--force", retirement->is_forced, "Do without a majority; the gateway must not be running");
  retirement->add_options(*retire);
  return [options, retirement, retire] {
    if (!retire->parsed()) return run_gateway_command(*options);
    if (retirement->config_file.empty()) retirement->config_file = options->sources.config_file;
    return retirement->run_operation([&](AdminClient& client) {
      request_retirement(client, retirement->gateway_id, retirement->is_forced, retirement->format);
    });
  };
}

const CommandRegistration kGatewayCommand("gateway", "Run a gateway, or retire one", define_gateway_options);

}  // namespace
}  // namespace vuora
