#pragma once

#include <boost/container/flat_map.hpp>

#include "endpoint/address_prefetch.h"
#include "endpoint/socket_connection.h"

namespace vuora {

class EndpointDriver;

/// Has exactly one entry for each endpoint that is not closed.
using EndpointTimerQueue = std::multimap<Timestamp, EndpointDriver*>;

/// Connects one endpoint to its connections and to its entry in the timer queue.
class EndpointDriver final : public EndpointIo, public ConnectionOwner {
 public:
  EndpointDriver(ConnectionEnvironment& environment, EndpointTimerQueue& timers,
                 const EndpointLoop::EndpointFactory& create_endpoint, ConnectionOptions options);
  EndpointDriver(const EndpointDriver&) = delete;
  EndpointDriver& operator=(const EndpointDriver&) = delete;
  ~EndpointDriver() override;

  /// Returns the endpoint's timeout, or the time at which it set one that had already passed.
  [[nodiscard]] Timestamp get_due_time() const { return std::max(timer_->first, timer_update_time_); }

  void fire_timer();

  void open_connection(ConnectionHandle connection_handle, const std::string& address, const Token& token,
                       DialRequest request) override;
  void prefetch_addresses(std::span<const std::string> addresses) override;
  [[nodiscard]] bool is_dial_queued(ConnectionHandle connection_handle) const override;
  void close_connection(ConnectionHandle connection_handle) override;
  void send_stream_message(ConnectionHandle connection_handle, ByteView message, ByteView payload) override;
  [[nodiscard]] std::optional<ConnectionError> get_dial_error(ConnectionHandle connection_handle) const override;
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle connection_handle) const override;
  [[nodiscard]] Duration get_stream_silence(ConnectionHandle connection_handle) const override;
  [[nodiscard]] std::optional<std::uint32_t> read_final_drop_count(ConnectionHandle connection_handle) const override;
  void send_datagram(ConnectionHandle connection_handle, ByteView datagram, bool is_tunnelled) override;

  [[nodiscard]] Endpoint& get_endpoint() override { return *endpoint_; }
  [[nodiscard]] const ConnectionOptions& get_options() const override { return options_; }
  [[nodiscard]] bool needs_min_segment_size(const std::string& address) const override;
  void update_timer() override;
  void handle_connection_failure(ConnectionHandle connection_handle, ConnectionError error) override;

 private:
  [[nodiscard]] SocketConnection* find_connection(ConnectionHandle connection_handle) const;
  /// A paused gateway's kernel also sends only acknowledgments, but that gateway completes no new handshake.
  [[nodiscard]] bool is_mtu_black_hole_confirmed(const SocketConnection& stalled) const;
  void release_connections_and_timer();

  ConnectionEnvironment& environment_;
  EndpointTimerQueue& timers_;
  ConnectionOptions options_;
  std::shared_ptr<AddressPrefetch> prefetch_;
  boost::container::flat_map<ConnectionHandle, std::shared_ptr<SocketConnection>> connections_;
  bool has_met_mtu_black_hole_ = false;
  std::unique_ptr<Endpoint> endpoint_;
  EndpointTimerQueue::iterator timer_;  // The queue's end once the endpoint is closed.
  Timestamp timer_update_time_;
};

}  // namespace vuora
