#include "lab/simulator/simulated_directory.h"

#include <algorithm>

namespace vuora {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLeaseDuration = 3s;

bool is_responsive(const SimulatedGateway& gateway) { return gateway.is_running() && !gateway.is_paused(); }

}  // namespace

SimulatedDirectory::SimulatedDirectory(SimulationContext& context, std::deque<SimulatedGateway>& gateways)
    : context_(context),
      gateways_(gateways),
      lease_expiries_(context.gateways.size()),
      timer_(context.clock, [this] { poll_members(); }) {}

void SimulatedDirectory::set_available(bool is_available) {
  timer_.set_expiry(is_available ? context_.clock.get_time() : kNever);
}

void SimulatedDirectory::wipe_leases() { std::ranges::fill(lease_expiries_, kVirtualStartTime); }

void SimulatedDirectory::poll_members() {
  const Timestamp now = context_.clock.get_time();
  std::vector<GatewayAddresses> members;
  for (const GatewayAddresses& addresses : context_.gateways) {
    Timestamp& lease_expiry = lease_expiries_[addresses.gateway_id];
    if (is_responsive(gateways_[addresses.gateway_id])) lease_expiry = now + kLeaseDuration;
    if (lease_expiry > now) members.push_back(addresses);
  }
  for (SimulatedGateway& gateway : gateways_) {
    if (is_responsive(gateway)) gateway.set_membership(members);
  }
  timer_.set_expiry(now + kPollInterval);
}

}  // namespace vuora
