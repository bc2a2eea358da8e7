#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/base/enum.h"

namespace vuora {

/// Where the network model runs: in a relay process, or in the desktops' and clients' own processes.
VUORA_ENUM(NetworkMode, relay, direct);

/// Whether the first host gathers and checks all records, or each host with a gateway checks a part.
VUORA_ENUM(CheckMode, gathered, divided);

struct RunOptions {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  std::optional<NetworkMode> network_mode;  // By default, that of choose_network_mode.
  /// Off, the kernel segments each of the gateway's bursts, as for a network card with no UDP segmentation. That
  /// multiplies the relay's cost too, so turn it off only to measure the gateway; see journal/test-rig.md.
  bool enable_relay_gro = true;
  /// Off, the nodes pay for the first access to each page of a virtual machine; see journal/cold-memory.md.
  bool enable_prefault = true;

  /// Host names or IPv4 addresses, if the run is spread over several. Each runs the same command with its own index.
  std::vector<std::string> hosts;
  std::uint32_t host_index = 0;
  std::optional<CheckMode> check_mode;       // The first host's applies. By default, that of choose_check_mode.
  std::uint16_t coordination_port = 10'000;  // On the first host.
  std::filesystem::path key_file;            // The same on every host.
};

/// Runs a scenario with real processes, checks it, and returns the checker's exit code. A host other than the first
/// returns 0 once it has sent its records. Call it before starting any thread.
int run_scenario(const RunOptions& options);

}  // namespace vuora
