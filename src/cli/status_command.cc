#include "cli/admin_options.h"

namespace vuora {
namespace {

struct StatusOptions : AdminOptions {
  StatusQuery query;
};

CommandAction define_status_options(CLI::App& command) {
  const auto options = std::make_shared<StatusOptions>();
  StatusQuery& query = options->query;
  CLI::Option* session =
      add_integer_option<SessionId>(command, "--session", query.session_id, "Show what limits this session's picture");
  add_integer_option<std::uint32_t>(command, "--minutes", query.minute_count, "Length of the session's history")
      ->needs(session);
  add_integer_option<GatewayId>(command, "--gateway", query.gateway_id, "Show this gateway")->excludes(session);
  command.add_option("--table", query.table_name,
                     "Print only this table: gateways, zones, sessions, ledger, accounts, history or observers");
  options->add_options(command);
  return [options] {
    return options->run_operation([&](AdminClient& client) { print_status(client, options->query, options->format); });
  };
}

const CommandRegistration kStatusCommand("status", "Show the fleet, a gateway or a session", define_status_options);

}  // namespace
}  // namespace vuora
