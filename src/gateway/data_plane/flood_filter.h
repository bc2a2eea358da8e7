#pragma once

#include <map>

#include "core/protocol/types.h"
#include "platform/io/udp_socket.h"

namespace vuora {

/// Keeps a UDP flood out of the receive buffer that a worker's sessions share. Once rejected datagrams overflow that
/// buffer, a socket filter passes only the known sources, and a sample of the rest. A source is a session id together
/// with an IPv4 address or an IPv6 /64.
class FloodFilter {
 public:
  static constexpr Duration kUpdateInterval = 100ms;

  FloodFilter(int socket, Timestamp now);

  /// While this is true, call record_datagram for each datagram, and add_client for each client before an update.
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] bool is_update_due(Timestamp now) const { return now - update_time_ >= kUpdateInterval; }

  void add_client(const SocketAddress& address, SessionId session_id);
  void record_datagram(const ReceivedSegments& datagram, bool is_authentic);
  /// Attaches, replaces or detaches the socket filter. `rejected_count` is cumulative.
  void update_filter(std::uint64_t rejected_count, Timestamp now);

 private:
  struct Source {
    Timestamp validation_time;
    std::size_t datagram_count = 0;  // Since the last update.
    bool is_flooding = false;
  };

  [[nodiscard]] std::uint32_t compute_source_hash(const SocketAddress& address, SessionId session_id) const;
  /// Returns the hashes of the sources that the filter must pass.
  std::vector<std::uint32_t> update_sources(Duration elapsed_time);

  int socket_;
  std::uint32_t hash_multiplier_;
  Timestamp update_time_;
  std::uint64_t rejected_count_ = 0;
  std::uint32_t drop_count_ = 0;
  bool is_active_ = false;
  bool has_reported_failure_ = false;
  std::map<std::uint32_t, Source> sources_;                    // By hash.
  std::optional<std::vector<std::uint32_t>> attached_hashes_;  // Unset without a socket filter.
};

}  // namespace vuora
