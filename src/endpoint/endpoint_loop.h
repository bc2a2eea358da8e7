#pragma once

#include <functional>
#include <map>

#include "core/base/buffer_pool.h"
#include "core/session/endpoint/common/endpoint.h"
#include "endpoint/http_proxy.h"
#include "platform/io/host_resolver.h"

namespace vuora {

/// Applies to every connection of one endpoint.
struct ConnectionOptions {
  int receive_buffer_bytes = 2'000'000;  // Of each UDP socket.
  /// On Linux: batched reads with GRO, kernel timestamps and the overflow counter. Off selects the portable code.
  bool use_fast_path = true;
  /// False if the caller carries a client's UDP datagrams itself, as the test rig does on shared sockets.
  bool opens_datagram_socket = true;
  /// An address that is a key is replaced by its value before it is dialled, such as to pass through a relay.
  std::map<std::string, std::string> address_overrides;
  ProxySettings proxy;
  std::shared_ptr<HostResolver> resolver = get_system_resolver();

  [[nodiscard]] std::string apply_override(const std::string& address) const {
    const auto entry = address_overrides.find(address);
    return entry == address_overrides.end() ? address : entry->second;
  }
};

/// Drives any number of endpoints, with their sockets and timers, on the thread that calls run_until_closed.
/// Only post_task, close_endpoints and stop_loop are thread-safe.
class EndpointLoop {
 public:
  using EndpointFactory = std::function<std::unique_ptr<Endpoint>(EndpointIo& io, Timestamp now)>;
  using LatenessHandler = std::function<void(Duration lateness, Timestamp now)>;

  EndpointLoop();
  /// Destroys the endpoints, so whatever they refer to must outlive the loop, unless run_until_closed has returned.
  ~EndpointLoop();

  [[nodiscard]] BufferPool& get_pool();
  void add_endpoint(const EndpointFactory& create_endpoint, ConnectionOptions options = {});

  /// Reports each timer that fires over `threshold` late, and once per `threshold` a datagram that is read so late.
  /// The reported intervals end at `now`.
  void set_lateness_handler(Duration threshold, LatenessHandler handle_lateness);
  /// `handle_iteration` runs after each time slice of input and timers, and so before each wait.
  void set_iteration_handler(std::function<void()> handle_iteration);
  /// `prepare_send` runs before an endpoint's datagram or stream message reaches its socket.
  void set_send_handler(std::function<void()> prepare_send);
  /// `handle_discard` gets each tunnelled datagram that arrives after its connection was closed, and the dialled
  /// address. A closed connection is then read until the gateway closes it too, so the caller needs stop_loop.
  void set_discard_handler(std::function<void(const std::string& address, ByteView datagram)> handle_discard);
  /// Makes a loop with several events in each `interval` wake only once in it.
  void set_wake_interval(Duration interval);
  /// Makes SIGINT and SIGTERM call close_endpoints.
  void close_on_signals();

  /// Returns once every endpoint is closed and its last messages are sent. It then destroys the endpoints.
  /// If an exception ends the loop, `handle_exception` may read the endpoints before that.
  void run_until_closed(const std::function<void()>& handle_exception = [] {});

  /// Runs `task` on the loop's thread, where it may call the endpoints, and then reads every endpoint's timeout again.
  void post_task(std::function<void(Timestamp now)> task);
  /// Starts an orderly close of every endpoint.
  void close_endpoints();
  /// Makes run_until_closed return without an orderly close.
  void stop_loop();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace vuora
