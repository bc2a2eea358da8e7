#pragma once

#include "core/protocol/token.h"
#include "lab/relay/relay_config.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Carries the traffic between one host's gateways and their peers through the network model, on threads of its own.
class Relay {
 public:
  /// Binds every address. `scenario` must outlive the relay.
  Relay(const Scenario& scenario, RelayConfig config, const std::filesystem::path& run_directory);
  /// Records everything that the gateways have sent, and stops.
  ~Relay();

  /// `start_time` is the scenario's time 0. An error on a thread ends the process.
  void start_threads(Timestamp start_time);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace vuora
