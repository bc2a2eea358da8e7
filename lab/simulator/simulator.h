#pragma once

#include <functional>

#include "lab/link/packet.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Faults of a gateway's host that a scenario file cannot express, because `vuora run` cannot inject them.
///   disk_full, disk_unavailable  last until `disk_repaired`
///   log_torn                     appends an incomplete write to the newest log file, at the next kill
///   log_corrupted                inverts one byte of the log
///   wipe_keeps_log               the next wipe loses only the memory, as a power loss does
///   wall_clock_step              moves the calendar clock by `step`
VUORA_ENUM(HostFaultKind, disk_full, disk_unavailable, disk_repaired, log_torn, log_corrupted, wipe_keeps_log,
           wall_clock_step);

struct HostFault {
  Duration time{};
  GatewayId gateway = 0;
  HostFaultKind kind = HostFaultKind::disk_full;
  Duration step{};
};

struct SimulationOptions {
  std::vector<HostFault> host_faults;
  /// The clients' clocks run faster than the gateways' by this much, and the desktops' clocks slower.
  double clock_drift_ppm = 0;
  std::size_t thread_count = 1;  // It changes no result.
  /// Optional. Called as the simulation advances, with the scenario's time and duration.
  std::function<void(Duration time, Duration duration)> report_progress;
  /// Optional. Called for each packet that the network delivers, from any of the threads.
  std::function<void(const PacketHeader& header, std::size_t size)> report_delivery;
};

/// Runs a scenario on a virtual clock and leaves a finished run in `run_directory`. Equal inputs give equal tables.
/// Throws InputError for an invalid scenario, and std::runtime_error if a node spins or does not close.
void simulate_scenario(const std::filesystem::path& scenario_path, const std::filesystem::path& run_directory,
                       const SimulationOptions& options = {});

}  // namespace vuora
