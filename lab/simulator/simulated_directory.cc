#include "lab/simulator/simulated_directory.h"

namespace vuora {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLeaseDuration = 3s;

bool is_responsive(const SimulatedGateway& gateway) { return gateway.is_running() && !gateway.is_paused(); }

}  // namespace

SimulatedDirectory::SimulatedDirectory(VirtualClock& clock, std::deque<SimulatedGateway>& gateways)
    : clock_(clock), gateways_(gateways), timer_(clock, [this] { poll_members(); }) {}

void SimulatedDirectory::set_available(bool is_available) {
  timer_.set_expiry(is_available ? clock_.get_time() : kNever);
}

void SimulatedDirectory::wipe_leases() { lease_expiries_.clear(); }

void SimulatedDirectory::poll_members() {
  const Timestamp now = clock_.get_time();
  std::vector<GatewayAddresses> members;
  for (const GatewayAddresses& addresses : gateways_.front().get_context().gateways) {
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
