#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "platform/io/epoll.h"
#include "platform/io/event_counter.h"
#include "platform/io/thread_group.h"

namespace vuora {

/// Runs blocking handlers for sockets that have input. An idle socket occupies no thread, a blocked handler delays no
/// other, and idle threads end, except one. Thread-safe.
class ConnectionServer {
 public:
  /// Returns whether to keep the connection. It owns the socket, and must not throw.
  using InputHandler = std::function<bool()>;

  /// A connection is closed after one to two `idle_timeout`s without input. At `max_thread_count`, input waits.
  ConnectionServer(std::size_t max_thread_count, Duration idle_timeout);
  /// Waits for the running handlers.
  ~ConnectionServer();

  void add_connection(int socket, InputHandler handle_input);

 private:
  struct Connection {
    InputHandler handle_input;
    Timestamp expiry_time;  // kNever while its handler runs.
  };

  // The caller of these two holds `mutex_`.
  void ensure_waiting_thread();
  void close_idle_connections(Timestamp now);
  void run_thread();

  Duration idle_timeout_;
  Epoll epoll_;
  EventCounter stop_event_;
  std::mutex mutex_;
  std::map<int, Connection> connections_;  // By socket.
  std::size_t waiting_thread_count_ = 0;
  Timestamp next_cleanup_time_;
  bool is_stopping_ = false;
  ThreadGroup threads_;
};

}  // namespace vuora
