#pragma once

#include "lab/process/port_allocator.h"
#include "lab/runner/host_group.h"
#include "lab/runner/placement.h"
#include "lab/runner/runner.h"

namespace vuora {

/// The addresses of a gateway that desktops and clients do not use. The bound ones are valid only on its own host.
struct ControlAddresses {
  SocketAddress admin_bind_address;
  SocketAddress peer_bind_address;
  std::string peer_address;
};

struct AddressPlan {
  RunPlan run;
  std::vector<ControlAddresses> control_addresses;  // By gateway.
};

/// Allocates this host's ports, and exchanges the advertised addresses with the other hosts.
[[nodiscard]] AddressPlan plan_addresses(const Scenario& scenario, const RunOptions& options, HostPlacement placement,
                                         PortAllocator& ports, HostGroup& hosts);

/// Returns the address to bind so that the other hosts can reach `port`. It is on loopback if they all are.
[[nodiscard]] SocketAddress get_shared_bind_address(const RunOptions& options, std::uint16_t port);

}  // namespace vuora
