#include "lab/runner/account_setup.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "gateway/admin/operator_commands.h"
#include "gateway/gateway_config.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

constexpr Duration kAccountTimeout = 30s;
constexpr Duration kAccountPollInterval = 50ms;

void send_accounts(AdminClient& client, const std::vector<AccountSettings>& accounts) {
  for (const AccountSettings& account : accounts) {
    AccountChange change{.name = account.name, .weight = account.weight};
    if (account.max_rate) change.max_mbps = account.max_rate->to_mbps();
    send_account_change(client, change);
  }
}

}  // namespace

void configure_accounts(const std::filesystem::path& run_directory, const Scenario& scenario, const RunPlan& plan,
                        HostGroup& hosts) {
  if (scenario.accounts.empty()) return;
  hosts.wait_for_hosts();  // A change needs a majority of the gateways.
  for (GatewayId gateway = 0; gateway < scenario.cluster.gateway_count; ++gateway) {
    if (plan.relay.gateways[gateway].host_index != plan.relay.host_index) continue;
    AdminClient client(
        apply_admin_defaults({}, get_node_path(run_directory, {ProcessRole::gateway, gateway}, ".toml")));
    if (gateway == 0) send_accounts(client, scenario.accounts);
    const Timestamp deadline = get_monotonic_time() + kAccountTimeout;
    while (client.send_get("/v1/accounts").size() < scenario.accounts.size()) {
      if (get_monotonic_time() >= deadline) {
        throw std::runtime_error(
            fmt::format("gateway {} lacks some of the accounts after {} s", gateway, to_seconds(kAccountTimeout)));
      }
      std::this_thread::sleep_for(kAccountPollInterval);
    }
  }
}

}  // namespace vuora
