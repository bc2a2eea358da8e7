#pragma once

#include "platform/io/os.h"

namespace vuora {

/// A protocol between a non-blocking TCP socket and the byte stream of a connection, such as WebSocket. It does not own
/// the socket. No call blocks.
class StreamLayer {
 public:
  virtual ~StreamLayer() = default;

  /// As receive_from_socket. It reads the socket at most once.
  [[nodiscard]] virtual TransferResult receive_bytes(MutableByteView buffer) = 0;
  /// Returns whether receive_bytes may have more input although the socket reports no new event.
  [[nodiscard]] virtual bool may_have_input() const = 0;
  /// Returns the bytes of framing that were received since the previous call.
  [[nodiscard]] virtual std::size_t take_framing_size() = 0;

  /// As send_to_socket, after sending the unsent bytes. The kernel may take only part of the last accepted 16 KiB.
  [[nodiscard]] virtual TransferResult send_bytes(std::span<const ByteView> buffers) = 0;
  /// Returns the accepted bytes, with their framing, that the kernel has not taken.
  [[nodiscard]] virtual std::size_t get_unsent_size() const = 0;
  /// Queues the end of the stream, unless it is queued already.
  virtual void finish_output() = 0;
};

}  // namespace vuora
