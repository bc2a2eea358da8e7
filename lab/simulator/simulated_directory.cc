#include "lab/simulator/simulated_directory.h"

namespace vuora {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kLeaseDuration = 3s;
/// A load reaches the other gateways after one to two of these.
constexpr Duration kLoadSpreadInterval = 333ms;
/// After this silence, the gateways that poll a peer declare its load unknown.
constexpr Duration kLoadTimeout = 2s;

bool is_responsive(const SimulatedGateway& gateway) { return gateway.is_running() && !gateway.is_paused(); }

}  // namespace

SimulatedDirectory::SimulatedDirectory(VirtualClock& clock, std::deque<SimulatedGateway>& gateways)
    : clock_(clock),
      gateways_(gateways),
      lease_timer_(clock, [this] { poll_leases(); }),
      load_timer_(clock, [this] { spread_loads(); }) {}

void SimulatedDirectory::start_updates() {
  members_.resize(gateways_.size());
  spread_loads();
}

void SimulatedDirectory::set_available(bool is_available) {
  lease_timer_.set_expiry(is_available ? clock_.get_time() : kNever);
}

void SimulatedDirectory::wipe_leases() {
  for (Member& member : members_) member.lease_expiry = Timestamp::min();
}

void SimulatedDirectory::poll_leases() {
  const Timestamp now = clock_.get_time();
  for (GatewayId gateway_id = 0; gateway_id < members_.size(); ++gateway_id) {
    Member& member = members_[gateway_id];
    if (is_responsive(gateways_[gateway_id])) member.lease_expiry = now + kLeaseDuration;
    member.is_listed = member.lease_expiry > now;
  }
  publish_fleet();
  lease_timer_.set_expiry(now + kPollInterval);
}

void SimulatedDirectory::spread_loads() {
  publish_fleet();
  for (GatewayId gateway_id = 0; gateway_id < members_.size(); ++gateway_id) {
    Member& member = members_[gateway_id];
    if (is_responsive(gateways_[gateway_id])) {
      member.load = gateways_[gateway_id].get_coarse_load();
      member.load_time = clock_.get_time();
    } else if (clock_.get_time() >= member.load_time + kLoadTimeout) {
      member.load.reset();
    }
  }
  load_timer_.set_expiry(clock_.get_time() + kLoadSpreadInterval);
}

void SimulatedDirectory::publish_fleet() {
  const SimulationContext& context = gateways_.front().get_context();
  std::vector<FleetEntry> fleet;
  for (const GatewayAddresses& addresses : context.gateways) {
    const Member& member = members_[addresses.gateway_id];
    if (member.is_listed)
      fleet.push_back({addresses, context.scenario.cluster.get_zone_name(addresses.gateway_id), member.load});
  }
  if (!fleet_ || *fleet_ != fleet) fleet_ = std::make_shared<std::vector<FleetEntry>>(std::move(fleet));
  for (SimulatedGateway& gateway : gateways_) {
    if (is_responsive(gateway)) gateway.set_fleet(fleet_);
  }
}

}  // namespace vuora
