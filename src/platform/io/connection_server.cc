#include "platform/io/connection_server.h"

#include "platform/io/clock.h"
#include "platform/io/process_settings.h"

namespace vuora {
namespace {

/// Only one thread is woken for the input.
constexpr std::uint32_t kConnectionEvents = EPOLLIN | EPOLLONESHOT;

}  // namespace

ConnectionServer::ConnectionServer(std::size_t max_thread_count, Duration idle_timeout)
    : idle_timeout_(idle_timeout), threads_(max_thread_count) {
  epoll_.change_interest(EPOLL_CTL_ADD, stop_event_.get_descriptor(), EPOLLIN);
  const std::scoped_lock lock(mutex_);
  ensure_waiting_thread();
}

ConnectionServer::~ConnectionServer() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  stop_event_.signal_event();
  threads_.wait_for_tasks();
}

void ConnectionServer::add_connection(int socket, InputHandler handle_input) {
  const std::scoped_lock lock(mutex_);
  epoll_.change_interest(EPOLL_CTL_ADD, socket, kConnectionEvents);
  connections_[socket] = {std::move(handle_input), get_monotonic_time() + idle_timeout_};
}

void ConnectionServer::ensure_waiting_thread() {
  if (waiting_thread_count_ == 0 && threads_.try_start_task([this] { run_thread(); })) ++waiting_thread_count_;
}

void ConnectionServer::close_idle_connections(Timestamp now) {
  if (now < next_cleanup_time_) return;
  next_cleanup_time_ = now + idle_timeout_;
  std::erase_if(connections_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
}

void ConnectionServer::run_thread() {
  set_thread_name("vuora-peer");
  for (std::array<epoll_event, 1> buffer{};;) {
    const std::span<const epoll_event> events = epoll_.read_events(buffer, idle_timeout_);
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    const auto entry = events.empty() ? connections_.end() : connections_.find(events[0].data.fd);
    // The event may be that of a connection that was closed as idle, and whose descriptor a running one has reused.
    if (entry != connections_.end() && std::exchange(entry->second.expiry_time, kNever) != kNever) {
      --waiting_thread_count_;
      ensure_waiting_thread();
      lock.unlock();
      const bool is_open = entry->second.handle_input();
      lock.lock();
      ++waiting_thread_count_;
      if (is_open) {
        entry->second.expiry_time = get_monotonic_time() + idle_timeout_;
        epoll_.change_interest(EPOLL_CTL_MOD, entry->first, kConnectionEvents);
      } else {
        connections_.erase(entry);
      }
    }
    close_idle_connections(get_monotonic_time());
    // Linux wakes the thread that waited last, so the others time out.
    if (events.empty() && waiting_thread_count_ > 1) {
      --waiting_thread_count_;
      return;
    }
  }
}

}  // namespace vuora
