#pragma once

// Where a real run placed its sessions and gateways. Without a row, the host and the process have the index 0.

#include <string_view>

#include "core/protocol/types.h"

namespace vuora {

struct SessionHostRow {
  static constexpr std::string_view kTableName = "session_hosts";
  std::uint32_t session_id = 0;
  std::uint32_t host_index = 0;
  std::uint32_t process_index = 0;  // Of both its desktop and its client process.
};

struct GatewayHostRow {
  static constexpr std::string_view kTableName = "gateway_hosts";
  GatewayId gateway = 0;
  std::uint32_t host_index = 0;
};

/// The settings of one host's rig that affect what a run measures.
struct HostSettingsRow {
  static constexpr std::string_view kTableName = "host_settings";
  std::uint32_t host_index = 0;
  bool delivers_whole_bursts = false;
  std::uint64_t prefaulted_bytes = 0;
};

}  // namespace vuora
