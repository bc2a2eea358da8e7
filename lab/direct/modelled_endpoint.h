#pragma once

#include <boost/container/flat_map.hpp>

#include "endpoint/endpoint_driver.h"
#include "lab/direct/modelled_connection.h"

namespace vuora {

/// Puts the network model between an endpoint and its real sockets. To the loop it is the endpoint, and to the endpoint
/// it is the loop. The connections on a route that is not modelled pass through unchanged.
class ModelledEndpoint final : public Endpoint, private EndpointIo {
 public:
  ModelledEndpoint(DirectNetwork& network, EndpointDriver& driver, const EndpointLoop::EndpointFactory& create_endpoint,
                   Timestamp now);

  void handle_connection_opened(ConnectionHandle handle, const ChannelSecrets& datagram_secrets,
                                Timestamp now) override;
  void handle_connection_failed(ConnectionHandle handle, ConnectionError error, Timestamp now) override;
  void handle_connection_refused(ConnectionHandle handle, const DialRefusal& refusal, Timestamp now) override;
  void handle_stream_message(ConnectionHandle handle, ByteView message, Timestamp now) override;
  void handle_datagram(ConnectionHandle handle, const DatagramArrival& arrival, Timestamp now) override;
  [[nodiscard]] Timestamp get_next_timeout() const override;
  void handle_timeout(Timestamp now) override;
  /// Closes the real sockets at once.
  void close_session(Timestamp now) override;
  [[nodiscard]] bool is_closed() const override { return is_stopped_ || (is_finished_ && connections_.empty()); }

  // For its connections.
  [[nodiscard]] Endpoint& get_endpoint() { return *endpoint_; }
  [[nodiscard]] EndpointIo& get_sockets() { return driver_; }
  void remove_connection(ConnectionHandle handle) { connections_.erase(handle); }
  void update_timer() { driver_.update_timer(); }

 private:
  void open_connection(ConnectionHandle handle, const std::string& address, const Token& token,
                       DialRequest request) override;
  [[nodiscard]] std::optional<ConnectionError> get_dial_error(ConnectionHandle handle) const override;
  void close_connection(ConnectionHandle handle) override;
  void send_stream_message(ConnectionHandle handle, ByteView message, ByteView payload) override;
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle handle) const override;
  [[nodiscard]] Duration get_stream_silence(ConnectionHandle handle) const override {
    return driver_.get_stream_silence(handle);
  }
  /// The model has no socket buffer that could overflow.
  [[nodiscard]] std::optional<std::uint32_t> read_final_drop_count(ConnectionHandle /*handle*/) const override {
    return 0;
  }
  void send_datagram(ConnectionHandle handle, ByteView datagram, bool is_tunnelled) override;

  /// Returns null for a connection that is not modelled.
  [[nodiscard]] ModelledConnection* find_connection(ConnectionHandle handle) const;

  DirectNetwork& network_;
  EndpointDriver& driver_;

  boost::container::flat_map<ConnectionHandle, std::unique_ptr<ModelledConnection>> connections_;
  Timestamp linger_end_time_ = kNever;  // Set once the endpoint has closed.
  bool is_finished_ = false;            // A connection behind a partition stays open beyond that.
  bool is_stopped_ = false;
  std::unique_ptr<Endpoint> endpoint_;
};

}  // namespace vuora
