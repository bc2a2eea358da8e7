#pragma once

#include <map>

#include "lab/simulator/simulator.h"

namespace vuora {

/// Seeds from here on also draw outages of the whole fleet, weights up to 100, ramps and encoder caps.
inline constexpr std::uint64_t kFirstWideSeed = 1'000'000'000;
/// Seeds from here on draw every kind of access link, gray failures, and slow uplinks and CPUs.
inline constexpr std::uint64_t kFirstBottleneckSeed = 2'000'000'000'000;
/// Seeds from here on draw fleets of 5 to 24 gateways, and faults of a zone or of the whole fleet.
inline constexpr std::uint64_t kFirstFleetSeed = 900'000'000'000'000;
/// These seeds, within the previous range, draw accounts with weights and caps.
inline constexpr std::uint64_t kFirstAccountSeed = 950'000'000'000'000;
inline constexpr std::uint64_t kAccountSeedCount = 1'000'000'000'000;
/// Of this many seeds from here on, the even ones draw as wide seeds and the odd ones as bottleneck seeds do, and all
/// add monitors, cameras and cursor shapes.
inline constexpr std::uint64_t kFirstMonitorSeed = 960'000'000'000'000;
inline constexpr std::uint64_t kMonitorSeedCount = 1'000'000'000'000;

[[nodiscard]] constexpr bool is_monitor_seed(std::uint64_t seed) {
  return seed - kFirstMonitorSeed < kMonitorSeedCount;
}

/// This many seeds from here on draw as wide seeds do, and add observers with their own links and faults.
inline constexpr std::uint64_t kFirstObserverSeed = 970'000'000'000'000;
inline constexpr std::uint64_t kObserverSeedCount = 1'000'000'000'000;

[[nodiscard]] constexpr bool is_observer_seed(std::uint64_t seed) {
  return seed - kFirstObserverSeed < kObserverSeedCount;
}

inline constexpr std::string_view kFaultCaseScenarioName = "scenario.toml";

/// A small random fleet, load, set of links and sequence of faults, within the conditions of the five promises.
struct FaultCase {
  std::map<std::string, std::string> files;  // By name: the scenario and its frame traces.
  SimulationOptions options;
  std::size_t max_dial_count = SIZE_MAX;
};

[[nodiscard]] FaultCase draw_fault_case(std::uint64_t seed);

}  // namespace vuora
