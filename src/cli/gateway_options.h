#pragma once

#include "cli/common_options.h"
#include "gateway/gateway_config.h"

namespace vuora {

/// Adds --config, and a flag for each setting of the gateway.
inline void add_gateway_options(CLI::App& command, GatewayConfigSources& sources) {
  add_config_option(command, sources.config_file);
  for (const SettingHelp& setting : list_gateway_settings()) {
    const auto store_value = [&sources, flag = setting.flag](const std::string& text) {
      sources.flag_values[flag] = text;
    };
    command.add_option_function<std::string>(setting.flag, store_value, setting.description)
        ->type_name("VALUE")
        ->default_str(setting.default_text)
        ->group("Settings (--uplink-mbps overrides $VUORA_UPLINK_MBPS, which overrides uplink_mbps in the file)");
  }
}

}  // namespace vuora
