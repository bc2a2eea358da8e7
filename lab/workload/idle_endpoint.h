#pragma once

#include "core/session/endpoint/common/endpoint.h"

namespace vuora {

/// An endpoint that opens no connection, and closes at `close_time`.
class IdleEndpoint final : public Endpoint {
 public:
  explicit IdleEndpoint(Timestamp close_time) : close_time_(close_time) {}

  void handle_connection_opened(ConnectionHandle /*handle*/, const ChannelSecrets& /*secrets*/,
                                Timestamp /*now*/) override {}
  void handle_connection_failed(ConnectionHandle /*handle*/, ConnectionError /*error*/, Timestamp /*now*/) override {}
  void handle_stream_message(ConnectionHandle /*handle*/, ByteView /*message*/, Timestamp /*now*/) override {}
  void handle_datagram(ConnectionHandle /*handle*/, const DatagramArrival& /*arrival*/, Timestamp /*now*/) override {}
  [[nodiscard]] Timestamp get_next_timeout() const override { return close_time_; }
  void handle_timeout(Timestamp now) override {
    if (now >= close_time_) close_session(now);
  }
  void close_session(Timestamp /*now*/) override { close_time_ = kNever; }
  [[nodiscard]] bool is_closed() const override { return close_time_ == kNever; }

 private:
  Timestamp close_time_;
};

}  // namespace vuora
