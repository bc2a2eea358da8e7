#pragma once

#include "lab/runner/address_plan.h"

namespace vuora {

struct ServiceAddresses {
  std::string archive;
  std::vector<std::string> etcd_urls;  // Empty with embedded services.
};

/// Writes the configuration file of one of this host's gateways.
void write_gateway_config(const std::filesystem::path& run_directory, const ClusterSettings& cluster,
                          const AddressPlan& plan, const ServiceAddresses& services, GatewayId gateway);

}  // namespace vuora
