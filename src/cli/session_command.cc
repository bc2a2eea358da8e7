#include "cli/admin_options.h"

namespace vuora {
namespace {

struct SessionControlOptions : AdminOptions {
  SessionId session_id = 0;
  std::optional<std::uint32_t> weight;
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
  return [options, &command] {
    const std::string action = command.get_subcommands().front()->get_name();
    return options->run_operation([&](AdminClient& client) {
      request_session_change(client, options->session_id, action, options->weight, options->format);
    });
  };
}

const CommandRegistration kSessionCommand("session", "Change a session's weight, or end or revoke it",
                                          define_session_options);

}  // namespace
}  // namespace vuora
