#include "gateway/gateway_process.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>

#include "gateway/logging.h"
#include "platform/io/clock.h"
#include "platform/io/process_settings.h"
#include "platform/io/thread_group.h"

namespace vuora {
namespace {

/// Adds little to a drain, whose moves each take a round trip and a keyframe.
constexpr timespec kDrainPollInterval{.tv_nsec = Duration{50ms}.count()};
/// Changes of the directory within this time reach the sessions as one list.
constexpr timespec kDirectoryPollInterval{.tv_nsec = Duration{200ms}.count()};
constexpr Duration kPeerCheckInterval = 1s;
/// How long systemd is asked to wait after the drain, whatever the unit's TimeoutStopSec.
constexpr Duration kLedgerFlushTimeout = 30s;
/// A stop that is blocked ends the process after the sum of these, before systemd would.
constexpr Duration kNodeStopTimeout = 25s;
constexpr Duration kLogStopTimeout = 3s;
constexpr int kBlockedStopExitCode = 3;

/// Sends `state` as sd_notify(3) does, if systemd started the process.
void notify_service_manager(std::string_view state) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t path_size = std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';  // An abstract socket.
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ::sendto(socket.get(), state.data(), state.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address),
           offsetof(sockaddr_un, sun_path) + path_size);
}

sigset_t create_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) sigaddset(&signals, signal_number);
  return signals;
}

void reload_config(GatewayNode& node, const GatewayConfigSources& sources) {
  try {
    const GatewayConfig config = load_gateway_config(sources);
    validate_gateway_config(config);
    node.reload_config(config);
    set_log_level(config.log_level);
    spdlog::info("reloaded key_file, gateways and log_level; other settings take effect at the next start");
  } catch (const std::exception& error) {
    spdlog::error("keeping the previous configuration: {}", error.what());
  }
}

/// Waits for signals, and meanwhile applies the directory's changes and SIGHUP.
class SignalLoop {
 public:
  SignalLoop(GatewayNode& node, const GatewayConfigSources& sources, const sigset_t& signals)
      : node_(node), sources_(sources), signals_(signals) {}

  /// Returns whether SIGTERM or SIGINT arrived within `timeout`.
  bool wait_for_stop_signal(const timespec& timeout) {
    node_.poll_directory();
    node_.log_degradation_change();
    const int signal_number = sigtimedwait(&signals_, nullptr, &timeout);
    // A reload can block on a file or on DNS.
    if (signal_number == SIGHUP || is_reload_pending_) {
      is_reload_pending_ = !reload_thread_.try_start_task([this] { reload_config(node_, sources_); });
    }
    return signal_number == SIGTERM || signal_number == SIGINT;
  }

  void wait_for_reload() { reload_thread_.wait_for_tasks(); }

 private:
  GatewayNode& node_;
  const GatewayConfigSources& sources_;
  sigset_t signals_;
  bool is_reload_pending_ = false;
  ThreadGroup reload_thread_{1};
};

/// Ends the process if `stop_node` is blocked. The next start then recovers the ledger, as after a crash.
void run_with_stop_timeout(LogQueue& log, const std::function<void()>& stop_node) {
  std::promise<void> completion;
  ThreadGroup watchdogs(2);
  const std::shared_future<void> result = completion.get_future();
  std::ignore = watchdogs.try_start_task([result, &log] {
    if (result.wait_for(kNodeStopTimeout) == std::future_status::ready) return;
    spdlog::error("the stop is still blocked after {} s; the next start recovers the ledger", kNodeStopTimeout / 1s);
    log.close_queue();
  });
  std::ignore = watchdogs.try_start_task([result] {
    if (result.wait_for(kNodeStopTimeout + kLogStopTimeout) != std::future_status::ready)
      std::_Exit(kBlockedStopExitCode);
  });
  stop_node();
  log.close_queue();
  completion.set_value();
}

/// Returns why the drain ended.
const char* drain_sessions(GatewayNode& node, SignalLoop& signal_loop, Duration timeout) {
  const Timestamp deadline = get_monotonic_time() + timeout;
  node.start_drain();
  for (Timestamp peer_check_time; node.get_active_session_count() > 0;) {
    if (get_monotonic_time() >= peer_check_time) {
      if (!node.has_drain_destination()) return "no other gateway has room";
      peer_check_time = get_monotonic_time() + kPeerCheckInterval;
    }
    if (get_monotonic_time() >= deadline) return "drain_timeout_s expired";
    if (signal_loop.wait_for_stop_signal(kDrainPollInterval)) return "a second signal arrived";
  }
  return "the drain is complete";
}

}  // namespace

void run_gateway_process(const GatewayConfigSources& sources, const TracerFactory& create_tracer) {
  const GatewayConfig config = load_gateway_config(sources);
  validate_gateway_config(config);
  const sigset_t signals = create_signal_set({SIGTERM, SIGINT, SIGHUP});
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  const std::shared_ptr<LogQueue> log = configure_logging(config);
  const std::size_t socket_count = config.core.get_max_connections() * 2;
  if (const std::size_t limit = raise_descriptor_limit(); limit < socket_count) {
    spdlog::warn("the limit of {} open files is below the {} sockets that max_sessions allows", limit, socket_count);
  }

  auto node = std::make_unique<GatewayNode>(config, create_tracer, *log);
  spdlog::info("ready: desktops on {}, clients on {}, admin on {}", config.desktop.bind_address,
               config.client.bind_address, config.admin.bind_address);
  notify_service_manager("READY=1");
  SignalLoop signal_loop(*node, sources, signals);
  while (!signal_loop.wait_for_stop_signal(kDirectoryPollInterval)) {
  }
  notify_service_manager("STOPPING=1");
  const Duration drain_timeout = from_seconds(config.drain_timeout_s);
  notify_service_manager(fmt::format("EXTEND_TIMEOUT_USEC={}", (drain_timeout + kLedgerFlushTimeout) / 1us));
  const char* reason = drain_sessions(*node, signal_loop, drain_timeout);
  spdlog::info("stopping with {} active sessions: {}", node->get_active_session_count(), reason);
  run_with_stop_timeout(*log, [&] {
    signal_loop.wait_for_reload();
    node.reset();
  });
}

}  // namespace vuora
