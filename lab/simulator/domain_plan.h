#pragma once

#include <span>

#include "lab/link/packet.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Consecutive sessions of one group, with all sessions of their access links. They share a desktop process and a
/// client process.
struct SessionSlice {
  std::span<const SessionPlan> sessions;
  std::size_t domain_index = 0;
};

/// Divides a simulation into domains, each of which has its own virtual clock and runs on one thread at a time.
/// It depends only on the scenario, so the thread count changes no result. A small scenario is one domain. In a large
/// one, the first domains hold the gateways and the others the desktops, clients and access links.
class DomainPlan {
 public:
  /// `scenario` must outlive the plan.
  explicit DomainPlan(const Scenario& scenario);

  [[nodiscard]] bool is_divided() const { return domain_count_ > 1; }
  [[nodiscard]] std::size_t get_domain_count() const { return domain_count_; }
  [[nodiscard]] std::size_t get_gateway_domain_count() const { return gateway_domain_count_; }
  [[nodiscard]] std::size_t get_gateway_domain(GatewayId gateway) const { return gateway % gateway_domain_count_; }
  [[nodiscard]] const std::vector<SessionSlice>& get_slices() const { return slices_; }
  /// These two find the desktop or client that a packet is from or for.
  [[nodiscard]] std::size_t get_slice_index(const PacketHeader& header) const {
    return slice_indexes_[header.peer_role][header.session_id];
  }
  [[nodiscard]] std::size_t get_session_domain(const PacketHeader& header) const {
    return slices_[get_slice_index(header)].domain_index;
  }

 private:
  std::size_t domain_count_ = 1;
  std::size_t gateway_domain_count_ = 1;
  std::vector<SessionSlice> slices_;
  EnumArray<Role, std::vector<std::uint32_t>> slice_indexes_;  // By session.
};

}  // namespace vuora
