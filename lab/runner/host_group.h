#pragma once

#include <deque>

#include "core/protocol/codec.h"
#include "platform/io/record_stream.h"
#include "platform/io/tls_handshake.h"

namespace vuora {

/// Blocking messages between two `vuora run` processes. Throws std::runtime_error if the other one is gone.
class HostChannel {
 public:
  static constexpr std::size_t kMaxMessageSize = 1'000'000'000;

  HostChannel(TlsConnection connection, std::size_t peer_host_index);

  template <typename Message>
  void send_message(const Message& message) {
    send_bytes(encoder_.encode_message(message));
  }

  /// A ByteView in the result is valid until the next call.
  template <typename Message>
  Message receive_message() {
    return Decoder(receive_bytes()).decode_value<Message>().value();
  }

  [[nodiscard]] std::size_t get_peer_index() const { return peer_host_index_; }
  /// Throws if the connection has ended. Never blocks.
  void check_connection();

 private:
  void send_bytes(ByteView bytes);
  ByteView receive_bytes();
  void wait_for_peer(short events) const;

  std::size_t peer_host_index_;
  BufferPool pool_;
  RecordStream stream_;
  Encoder encoder_;
  ByteVector scratch_;
  std::deque<PooledBuffer> received_messages_;
  PooledBuffer current_message_;
};

/// This host's monotonic clock minus host 0's.
struct HostClockOffset {
  Duration offset{};
  Duration max_error{};  // Half the round trip of the measurement.
};

/// The `vuora run` processes of one run, each connected to host 0. They exchange only data. Every host must make the
/// same calls in the same order. With one host, each call returns at once.
class HostGroup {
 public:
  /// `address` is where host 0 listens.
  HostGroup(std::size_t host_index, std::size_t host_count, const SocketAddress& address, const ClusterKey& key);

  /// Returns every host's `value`, by host, on the first host, and nothing on the others. A lost host has the default.
  template <typename Value>
  std::vector<Value> gather_values(const Value& value) {
    if (!is_first_host()) {
      channels_.front().send_message(value);
      return {};
    }
    std::vector<Value> values(channels_.size() + 1);
    values.front() = value;
    for (HostChannel& channel : channels_)
      use_channel(channel, [&] { values[channel.get_peer_index()] = channel.receive_message<Value>(); });
    return values;
  }

  /// Returns the first host's `value`.
  template <typename Value>
  Value broadcast_value(const Value& value) {
    if (!is_first_host()) return channels_.front().receive_message<Value>();
    for (HostChannel& channel : channels_) use_channel(channel, [&] { channel.send_message(value); });
    return value;
  }

  /// Returns every host's `value`, by host.
  template <typename Value>
  std::vector<Value> exchange_values(const Value& value) {
    return broadcast_value(gather_values(value));
  }

  /// From now on, the first host continues without one whose connection fails, and tells `handle_loss`.
  void tolerate_losses(std::function<void(std::size_t host_index, const std::string& cause)> handle_loss) {
    handle_loss_ = std::move(handle_loss);
  }
  /// Calls `use`, unless the host of `channel` is lost. Different channels may be used on different threads.
  void use_channel(const HostChannel& channel, const std::function<void()>& use);
  /// Returns the hosts that are not lost, in ascending order.
  [[nodiscard]] std::vector<std::size_t> list_live_hosts();

  void wait_for_hosts() { exchange_values(0); }
  [[nodiscard]] HostClockOffset measure_clock_offset();

  [[nodiscard]] bool is_first_host() const { return host_index_ == 0; }
  /// Host 0 has one for each other host, and those have one to host 0.
  [[nodiscard]] std::deque<HostChannel>& get_channels() { return channels_; }

 private:
  std::size_t host_index_;
  std::deque<HostChannel> channels_;
  std::deque<bool> is_lost_;  // By host.
  std::function<void(std::size_t, const std::string&)> handle_loss_;
};

}  // namespace vuora
