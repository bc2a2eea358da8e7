#pragma once

#include <map>
#include <optional>

#include "core/base/socket_address.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// One send-only UDP socket for each destination, for use while the send buffer of a shared socket is full.
///
/// The kernel charges a datagram to its socket until a device has transmitted it. So a few destinations that wait for
/// ARP, or in a slow interface's queue, can fill the buffer that all others need (journal/send-isolation.md).
class OverflowSockets {
 public:
  /// The new sockets join the SO_REUSEPORT group of `shared_socket`, whose steering program must never select them.
  explicit OverflowSockets(int shared_socket) : shared_socket_(shared_socket) {}

  /// Returns nothing if the socket cannot be opened.
  [[nodiscard]] std::optional<int> find_or_open_socket(const SocketAddress& destination, Timestamp now);
  void close_idle_sockets(Timestamp now);
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    FileDescriptor socket;
    Timestamp last_use_time;
  };

  [[nodiscard]] FileDescriptor open_sibling_socket() const;

  int shared_socket_;
  std::map<SocketAddress, Entry> entries_;
  Timestamp next_cleanup_time_;
};

}  // namespace vuora
