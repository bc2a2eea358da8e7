#pragma once

#include "core/session/endpoint/common/endpoint.h"

namespace vuora {

/// Lets several endpoints share one EndpointIo, by adding a tag to each one's connection handles. Tag 0 changes none.
class TaggedEndpointIo final : public EndpointIo {
 public:
  static constexpr unsigned kTagShift = 32;

  TaggedEndpointIo(EndpointIo& io, std::uint32_t tag) : io_(io), tag_bits_(ConnectionHandle{tag} << kTagShift) {}

  [[nodiscard]] static std::uint32_t get_tag(ConnectionHandle handle) {
    return static_cast<std::uint32_t>(handle >> kTagShift);
  }
  [[nodiscard]] static ConnectionHandle remove_tag(ConnectionHandle handle) {
    return static_cast<std::uint32_t>(handle);
  }

  void open_connection(ConnectionHandle handle, const std::string& address, const Token& token,
                       DialRequest request) override {
    io_.open_connection(tag_bits_ | handle, address, token, request);
  }
  [[nodiscard]] std::optional<ConnectionError> get_dial_error(ConnectionHandle handle) const override {
    return io_.get_dial_error(tag_bits_ | handle);
  }
  [[nodiscard]] bool is_dial_queued(ConnectionHandle handle) const override {
    return io_.is_dial_queued(tag_bits_ | handle);
  }
  void close_connection(ConnectionHandle handle) override { io_.close_connection(tag_bits_ | handle); }
  void send_stream_message(ConnectionHandle handle, ByteView message, ByteView payload) override {
    io_.send_stream_message(tag_bits_ | handle, message, payload);
  }
  [[nodiscard]] std::size_t get_unsent_size(ConnectionHandle handle) const override {
    return io_.get_unsent_size(tag_bits_ | handle);
  }
  [[nodiscard]] Duration get_stream_silence(ConnectionHandle handle) const override {
    return io_.get_stream_silence(tag_bits_ | handle);
  }
  [[nodiscard]] std::optional<std::uint32_t> read_final_drop_count(ConnectionHandle handle) const override {
    return io_.read_final_drop_count(tag_bits_ | handle);
  }
  void send_datagram(ConnectionHandle handle, ByteView datagram, bool is_tunnelled) override {
    io_.send_datagram(tag_bits_ | handle, datagram, is_tunnelled);
  }

 private:
  EndpointIo& io_;
  ConnectionHandle tag_bits_;
};

}  // namespace vuora
