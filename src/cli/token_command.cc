#include "cli/admin_options.h"

namespace vuora {
namespace {

struct TokenOptions : AdminOptions {
  TokenRequest request;
  std::filesystem::path renewal_file;
  std::filesystem::path key_file;
  std::filesystem::path output_directory;
};

int run_token_command(const TokenOptions& options) {
  const TokenOutput output{options.format, options.output_directory};
  if (!options.key_file.empty()) {
    issue_tokens_offline(options.key_file, options.request, output);
    return 0;
  }
  return options.run_operation([&](AdminClient& client) {
    if (options.renewal_file.empty()) return request_tokens(client, options.request, output);
    request_token_renewal(client, options.renewal_file, options.request.lifetime_s, output);
  });
}

CommandAction define_token_options(CLI::App& command) {
  const auto options = std::make_shared<TokenOptions>();
  TokenRequest& request = options->request;
  CLI::App& subject = *command.add_option_group("Subject")->require_option(1);
  CLI::Option* session = add_integer_option<SessionId>(subject, "--session", request.session_id, "Issue new tokens");
  add_path_option(subject, "--renew", options->renewal_file, "Renew the token in this file");
  command.add_option("--account", request.account, "Account that the ledger records the session to")->needs(session);
  add_enum_option<TokenRole>(command, "--role", request.role, "Issue only this end's token")->needs(session);
  command.add_option("--name", request.name, "Observer's name, which the desktop and the audit log get")
      ->needs(session);
  command
      .add_option("--permissions", request.permissions, "Observer's permissions: watch,listen,input; default: watch")
      ->needs(session);
  add_integer_option<std::uint32_t>(command, "--weight", request.weight, "Weight of the fair share")->needs(session);
  command.add_option("--max-mbps", request.max_mbps, "Limit on the wire rate to the client")
      ->check(CLI::Range(kMinRateLimit.to_mbps(), kMaxRateLimit.to_mbps()))
      ->needs(session);
  command.add_option("--zone", request.zone, "Zone in which the session starts if it can")->needs(session);
  add_integer_option<std::int64_t>(command, "--lifetime-s", request.lifetime_s, "Time until the token expires")
      ->default_str(std::to_string(request.lifetime_s));
  add_path_option(command, "--key-file", options->key_file, "Sign with this cluster key file, without a gateway")
      ->needs(session);
  add_path_option(command, "--output-directory", options->output_directory,
                  "Write each token as ROLE.token here, and do not print them");
  options->add_options(command);
  return [options] { return run_token_command(*options); };
}

const CommandRegistration kTokenCommand("token", "Issue or renew session tokens", define_token_options);

}  // namespace
}  // namespace vuora
