#include "cli/admin_options.h"

namespace vuora {
namespace {

CommandAction define_policy_options(CLI::App& command) {
  const auto options = std::make_shared<AdminOptions>();
  command.require_subcommand(1);
  options->add_options(*command.add_subcommand(
      "accept", "Retire the silent gateways by force; a revocation that only they have is missed until one returns"));
  return [options] {
    return options->run_operation([&](AdminClient& client) { accept_policy_log(client, options->format); });
  };
}

const CommandRegistration kPolicyCommand("policy", "End the fleet's wait for the policy logs of missing gateways",
                                         define_policy_options);

}  // namespace
}  // namespace vuora
