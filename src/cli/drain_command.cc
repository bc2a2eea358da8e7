#include "cli/admin_options.h"

namespace vuora {
namespace {

struct DrainOptions : AdminOptions {
  std::optional<GatewayId> gateway_id;
  std::uint32_t timeout_s = 60;
};

CommandAction define_drain_options(CLI::App& command) {
  const auto options = std::make_shared<DrainOptions>();
  add_integer_option<GatewayId>(command, "--gateway", options->gateway_id,
                                "Gateway to drain; default: the one whose admin API is called");
  add_integer_option<std::uint32_t>(command, "--timeout-s", options->timeout_s, "Time to wait for the last session")
      ->default_str(std::to_string(options->timeout_s));
  options->add_options(command);
  return [options] {
    return options->run_operation([&](AdminClient& client) {
      drain_gateway(client, options->gateway_id, std::chrono::seconds{options->timeout_s}, options->format);
    });
  };
}

const CommandRegistration kDrainCommand("drain", "Move a gateway's sessions away; it takes none until it restarts",
                                        define_drain_options);

}  // namespace
}  // namespace vuora
