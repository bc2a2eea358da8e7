#include "cli/admin_options.h"

namespace vuora {
namespace {

struct SessionControlOptions : AdminOptions {
  SessionId session_id = 0;
  std::optional<std::uint32_t> weight;
  std::optional<std::string> account;
};

CommandAction define_session_options(CLI::App& command) {
  const auto options = std::make_shared<SessionControlOptions>();
  command.require_subcommand(1);
  const auto add_action = [&](const char* name, const char* description) {
    CLI::App* action = command.add_subcommand(name, description);
    add_integer_option<SessionId>(*action, "SESSION", options->session_id, "Session id")->required();
    options->add_options(*action);
    return action;
  };
  CLI::App* weight_action = add_action("weight", "Change the weight of the session's fair share");
  add_integer_option<std::uint32_t>(*weight_action, "WEIGHT", options->weight, "From 1 to 100")->required();
  add_action("end", "Close the session and refuse its tokens; new tokens may reuse the id");
  add_action("revoke", "Close the session and refuse every token with its id");
  CLI::App* list_action = command.add_subcommand("list", "List the active sessions of the fleet");
  list_action->add_option("--account", options->account, "Only this account");
  options->add_options(*list_action);
  return [options, list_action, &command] {
    const std::string action = command.get_subcommands().front()->get_name();
    return options->run_operation([&](AdminClient& client) {
      if (list_action->parsed()) return print_sessions(client, options->account, options->format);
      request_session_change(client, options->session_id, action, options->weight, options->format);
    });
  };
}

const CommandRegistration kSessionCommand("session", "List sessions, or change the weight of one, end it or revoke it",
                                          define_session_options);

}  // namespace
}  // namespace vuora
