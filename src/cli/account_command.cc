#include "cli/admin_options.h"

namespace vuora {
namespace {

struct AccountOptions : AdminOptions {
  AccountChange change;
};

CommandAction define_account_options(CLI::App& command) {
  const auto options = std::make_shared<AccountOptions>();
  command.require_subcommand(1);
  CLI::App* set_action =
      command.add_subcommand("set", "Make an account share as one flow, and replace all of its settings");
  AccountChange& change = options->change;
  set_action->add_option("NAME", change.name, "The account that the sessions' tokens name")->required();
  add_integer_option<std::uint32_t>(*set_action, "--weight", change.weight, "From 1 to 100; the default is 1");
  set_action->add_option("--max-mbps", change.max_mbps, "Limit of the account's wire rate on each gateway");
  add_integer_option<std::uint32_t>(*set_action, "--max-sessions", change.max_sessions,
                                    "Limit of the account's active sessions on each gateway");
  options->add_options(*set_action);
  CLI::App* remove_action =
      command.add_subcommand("remove", "Make each of an account's sessions share on its own again");
  remove_action->add_option("NAME", change.name, "The account")->required();
  options->add_options(*remove_action);
  options->add_options(*command.add_subcommand("list", "List the configured accounts"));
  return [options, set_action, remove_action] {
    return options->run_operation([&](AdminClient& client) {
      if (set_action->parsed()) return request_account_change(client, options->change, options->format);
      if (remove_action->parsed()) return request_account_removal(client, options->change.name, options->format);
      print_accounts(client, options->format);
    });
  };
}

const CommandRegistration kAccountCommand("account", "Set, remove or list the weights and limits of accounts",
                                          define_account_options);

}  // namespace
}  // namespace vuora
