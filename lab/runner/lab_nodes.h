#pragma once

// The relay, desktop and client processes of a run. Each creates its ready file, then waits for the start time.

#include "lab/runner/run_plan.h"

namespace vuora {

inline constexpr std::string_view kReadyFileExtension = ".ready";
/// Without a relay, a desktop or client process creates this file once its sessions have closed.
inline constexpr std::string_view kDoneFileExtension = ".done";

/// Returns after SIGTERM.
void run_relay_node(const std::filesystem::path& run_directory);

struct EndpointNodeOptions {
  Role role = Role::desktop;
  std::filesystem::path run_directory;
  std::uint32_t process_index = 0;
  std::uint32_t restart_count = 0;
};

/// Returns once the process's sessions have closed, or without a relay after SIGTERM.
void run_endpoint_node(const EndpointNodeOptions& options);

}  // namespace vuora
