#include "cli/common_options.h"
#include "gateway/gateway_process.h"
#include "lab/records/table_tracer.h"

namespace vuora {
namespace {

struct GatewayOptions {
  GatewayConfigSources sources;
  std::filesystem::path run_directory;
  bool should_only_validate = false;
};

int run_gateway_command(const GatewayOptions& options) {
  const GatewayConfig config = load_gateway_config(options.sources);
  if (options.should_only_validate) {
    validate_gateway_config(config);
    validate_gateway_files(config);
    std::cout << "the configuration is valid\n";
    return 0;
  }
  const TracerFactory create_tracer = [&](std::size_t shard_index) {
    return std::make_unique<TableTracer>(options.run_directory, config.core.gateway_id, shard_index);
  };
  run_gateway_process(options.sources, options.run_directory.empty() ? nullptr : create_tracer);
  return 0;
}

CommandAction define_gateway_options(CLI::App& command) {
  const auto options = std::make_shared<GatewayOptions>();
  add_config_option(command, options->sources.config_file);
  command.add_flag("--validate", options->should_only_validate, "Check the configuration and exit");
  command.add_option("--run-directory", options->run_directory, "Record the sends table of this `vuora run` directory");
  for (const SettingHelp& setting : list_gateway_settings()) {
    const auto store_value = [=](const std::string& text) { options->sources.flag_values[setting.flag] = text; };
    command.add_option_function<std::string>(setting.flag, store_value, setting.description)
        ->type_name("VALUE")
        ->default_str(setting.default_text)
        ->group("Settings (--uplink-mbps overrides $VUORA_UPLINK_MBPS, which overrides uplink_mbps in the file)");
  }
  return [options] { return run_gateway_command(*options); };
}

const CommandRegistration kGatewayCommand("gateway", "Run a gateway", define_gateway_options);

}  // namespace
}  // namespace vuora
