#pragma once

#include <filesystem>

#include "core/protocol/messages.h"
#include "lab/records/rows.h"
#include "lab/relay/relay_config.h"

namespace vuora {

BOOST_DESCRIBE_ENUM(IpVersion, v4, v6)

/// The sessions of one desktop process, and of the client process with the same index.
struct EndpointProcessPlan {
  std::uint32_t host_index = 0;
  std::optional<std::size_t> group_index;  // Unset if several groups share the process.
  std::vector<SessionId> session_ids;
  Duration wake_interval{};  // While it is busy, each of the two wakes at most once in this time.
};

/// What `vuora run` tells the relay, desktop and client processes of its host, through the run directory.
struct RunPlan {
  RelayConfig relay;
  std::vector<GatewayAddresses> gateways;               // As advertised.
  std::vector<EndpointProcessPlan> endpoint_processes;  // Of all hosts.
  bool is_loopback = true;                              // Whether all hosts are this machine.
  bool is_tapped = false;  // Whether a WireTap on each gateway's host counts its datagrams.

  [[nodiscard]] bool has_relay() const { return relay.thread_count > 0; }
};

struct NodeId {
  ProcessRole role = ProcessRole::gateway;
  std::uint32_t index = 0;

  auto operator<=>(const NodeId&) const = default;
};

/// Returns a name such as "gateway-3".
[[nodiscard]] std::string format_node_name(NodeId node);
/// Returns nodes/NAME plus `extension`. Without an extension, it is a gateway's data directory.
[[nodiscard]] std::filesystem::path get_node_path(const std::filesystem::path& run_directory, NodeId node,
                                                  std::string_view extension = "");
[[nodiscard]] std::filesystem::path get_key_path(const std::filesystem::path& run_directory);

/// Writes the tables from which `vuora check` learns which hosts and processes carried a session.
void write_placement_tables(const std::filesystem::path& run_directory, const RunPlan& plan);
void write_run_plan(const std::filesystem::path& run_directory, const RunPlan& plan);
/// Throws InputError if `vuora run` has not prepared `run_directory`.
[[nodiscard]] RunPlan read_run_plan(const std::filesystem::path& run_directory);

}  // namespace vuora
