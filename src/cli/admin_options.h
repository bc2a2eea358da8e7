#pragma once

#include "cli/common_options.h"
#include "gateway/admin/operator_commands.h"
#include "gateway/gateway_config.h"

namespace vuora {

/// The options of every command that calls a gateway's admin API.
struct AdminOptions {
  std::filesystem::path config_file;
  AdminClientConfig client;
  TableFormat format = TableFormat::table;

  void add_options(CLI::App& command) {
    add_config_option(command, config_file);
    command.add_option("--admin-url", client.url, "Admin API of any gateway; default: the one in --config")
        ->envname("VUORA_ADMIN_URL");
    add_path_option(command, "--admin-token-file", client.token_file, "File with the bearer token")
        ->envname("VUORA_ADMIN_TOKEN_FILE");
    add_path_option(command, "--admin-ca-file", client.tls.ca_file, "PEM certificate authority for HTTPS")
        ->envname("VUORA_ADMIN_CA_FILE");
    add_format_option(command, format);
  }

  /// Runs `operation`, and returns the process exit code.
  [[nodiscard]] int run_operation(const std::function<void(AdminClient&)>& operation) const {
    AdminClient admin_client(apply_admin_defaults(client, config_file));
    operation(admin_client);
    return 0;
  }
};

}  // namespace vuora
