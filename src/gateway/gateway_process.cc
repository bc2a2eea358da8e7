#include "gateway/gateway_process.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "gateway/logging.h"
#include "io/clock.h"
#include "io/process_settings.h"

namespace vuora {
namespace {

/// Adds little to a drain, whose moves each take a round trip and a keyframe.
constexpr timespec kDrainPollInterval{.tv_nsec = Duration{50ms}.count()};

sigset_t create_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

/// Returns why the drain ended.
const char* drain_sessions(GatewayNode& node, Duration timeout) {
  const sigset_t stop_signals = create_signal_set({SIGTERM, SIGINT});
  const Timestamp deadline = get_monotonic_time() + timeout;
  node.start_drain();
  while (node.get_active_session_count() > 0) {
    if (!node.has_drain_destination()) return "no other gateway has room";
    if (get_monotonic_time() >= deadline) return "drain_timeout_s expired";
    if (sigtimedwait(&stop_signals, nullptr, &kDrainPollInterval) > 0) return "a second signal arrived";
  }
  return "the drain is complete";
}

}  // namespace

void run_gateway_process(const GatewayConfigSources& sources, const TracerFactory& create_tracer) {
  const GatewayConfig config = load_gateway_config(sources);
  validate_gateway_config(config);
  configure_logging(config);
  const sigset_t signals = create_signal_set({SIGTERM, SIGINT});
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  const std::size_t socket_count = config.core.get_max_connections() * 2;
  if (const std::size_t limit = raise_descriptor_limit(); limit < socket_count) {
    spdlog::warn("the limit of {} open files is below the {} sockets that max_sessions allows", limit, socket_count);
  }

  GatewayNode node(config, create_tracer);
  spdlog::info("ready: desktops on {}, clients on {}, admin on {}", config.desktop.bind_address,
               config.client.bind_address, config.admin.bind_address);
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  const char* reason = drain_sessions(node, from_seconds(config.drain_timeout_s));
  spdlog::info("stopping with {} active sessions: {}", node.get_active_session_count(), reason);
}

}  // namespace vuora
