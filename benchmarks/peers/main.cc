// The two processes of a comparison with a peer. benchmarks/peer_runs.py starts them.

#include <CLI/CLI.hpp>
#include <csignal>

#include "load.h"
#include "peer_gateway.h"
#include "platform/io/address.h"
#include "platform/io/key_file.h"
#include "platform/io/process_settings.h"

int main(int argc, char** argv) try {
  using namespace vuora;
  CLI::App app("Runs a peer's gateway, or the desktops and clients of any gateway");
  PeerOptions options;
  const auto add_required = [&](const std::string& name, const std::function<void(const std::string&)>& set_value) {
    return app.add_option_function<std::string>(name, set_value)->required();
  };
  add_required("--protocol", [&](const auto& name) {
    options.protocol = parse_enum<PeerProtocol>(name);
  })->check(CLI::IsMember({"vuora", "tls", "srt"}));
  add_required("--scenario", [&](const auto& path) { options.scenario = load_scenario(path); });
  add_required("--key-file", [&](const auto& path) { options.key = read_key_file(path).front(); });
  add_required("--desktop-bind", [&](const auto& text) { options.addresses[Role::desktop] = resolve_address(text); });
  add_required("--client-bind", [&](const auto& text) { options.addresses[Role::client] = resolve_address(text); });
  app.add_option("--shard-count", options.shard_count, "Threads for each role")->check(CLI::Range(1, 100));

  CLI::App* gateway = app.add_subcommand("gateway", "Forward streams until killed");
  std::optional<WireRate> max_session_rate;
  gateway->add_option_function<double>(
      "--max-session-mbps", [&](double mbps) { max_session_rate = WireRate::from_mbps(mbps); },
      "The pacing limit toward each client");
  gateway->callback([&] { run_peer_gateway(options, max_session_rate); });

  CLI::App* load = app.add_subcommand("load", "Play the scenario and print its figures");
  int gateway_pid = 0;
  std::string interface;
  load->add_option("--gateway-pid", gateway_pid, "The process whose CPU time is measured")->required();
  load->add_option("--interface", interface, "Where to measure the shares");
  load->callback([&] { run_load(options, gateway_pid, interface); });

  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  minimize_timer_slack();
  app.require_subcommand(1);
  CLI11_PARSE(app, argc, argv);
} catch (const std::exception& error) {
  std::cerr << "peer_benchmark: " << error.what() << '\n';
  return 1;
}
