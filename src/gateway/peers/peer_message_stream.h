#pragma once

#include <poll.h>

#include <deque>

#include "core/protocol/codec.h"
#include "gateway/peers/peer_errors.h"
#include "platform/io/record_stream.h"
#include "platform/io/running_timeout.h"
#include "platform/io/tcp_socket.h"

namespace vuora {

/// Leaves time for three more attempts within the 5 s that a revocation may take.
inline constexpr Duration kPeerTimeout = 1s;

/// Blocking messages over a record stream. It throws after kPeerTimeout without progress.
class PeerMessageStream {
 public:
  PeerMessageStream(FileDescriptor socket, const ConnectionSecrets& secrets)
      : stream_(std::move(socket), secrets.stream, kMaxMessageSize, pool_) {}

  [[nodiscard]] int get_socket() const { return stream_.get_socket(); }

  template <typename Message>
  void send_message(const Message& message) {
    stream_.queue_message(Encoder().encode_message(message));
    for (stream_.flush_output(); stream_.get_unsent_size() > 0; stream_.flush_output()) wait_for_event(POLLOUT);
  }

  /// Reads at most once, and does not block.
  [[nodiscard]] bool poll_message() {
    if (has_queued_message()) return true;
    std::array<std::uint8_t, 65'536> scratch;
    stream_.receive_records(scratch, [this](StreamRecord record) { records_.push_back(std::move(record)); });
    if (records_.empty() && stream_.has_failed()) throw PeerClosedError();
    return has_queued_message();
  }

  [[nodiscard]] bool has_queued_message() const { return !records_.empty(); }

  template <typename Message>
  Message receive_message(Duration timeout = kPeerTimeout) {
    while (!poll_message()) wait_for_event(POLLIN, timeout);
    const StreamRecord record = std::move(records_.front());
    records_.pop_front();
    std::optional<Message> message = Decoder(record.body.get_bytes()).decode_value<Message>();
    if (!message) throw std::runtime_error("the peer sent a message that this release cannot decode");
    return std::move(*message);
  }

 private:
  static constexpr std::size_t kMaxMessageSize = 64'000'000;
  static constexpr std::size_t kMaxCachedSize = 16'000;

  void wait_for_event(short event, Duration timeout = kPeerTimeout) const {
    if (!RunningTimeout(timeout).wait_for_event(std::bind_front(wait_for_socket, get_socket(), event))) {
      throw PeerTimeoutError("the call to the peer timed out");
    }
  }

  BufferPool pool_{kMaxCachedSize};
  RecordStream stream_;
  std::deque<StreamRecord> records_;
};

}  // namespace vuora
