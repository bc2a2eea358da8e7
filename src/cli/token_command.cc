#include "admin/operator_commands.h"
#include "cli/common_options.h"

namespace vuora {
namespace {

struct TokenOptions {
  TokenRequest request;
  TokenOutput output;
  std::filesystem::path key_file;
};

CommandAction define_token_options(CLI::App& command) {
  const auto options = std::make_shared<TokenOptions>();
  TokenRequest& request = options->request;
  add_integer_option<SessionId>(command, "--session", request.session_id, "Session id")->required();
  command.add_option("--account", request.account, "Account that the ledger books the session to");
  add_enum_option<Role>(command, "--role", request.role, "Issue only this end's token");
  add_integer_option<std::uint32_t>(command, "--weight", request.weight, "Weight of the session's fair share");
  add_integer_option<std::int64_t>(command, "--lifetime-s", request.lifetime_s, "Time until the token expires")
      ->default_str(std::to_string(request.lifetime_s));
  command.add_option("--key-file", options->key_file, "Cluster key file")->required();
  command.add_option("--output-directory", options->output.directory,
                     "Write desktop.token and client.token here, and do not print them");
  add_format_option(command, options->output.format);
  return [options] {
    issue_tokens_offline(options->key_file, options->request, options->output);
    return 0;
  };
}

const CommandRegistration kTokenCommand("token", "Issue session tokens", define_token_options);

}  // namespace
}  // namespace vuora
