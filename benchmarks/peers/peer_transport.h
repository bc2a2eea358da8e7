#pragma once

#include <memory>

#include "core/base/enum.h"
#include "core/base/socket_address.h"
#include "core/protocol/aead.h"
#include "core/protocol/types.h"

namespace vuora {

VUORA_ENUM(PeerProtocol, tls, srt);

/// Holds the largest frame of the traces, so that forwarding a frame takes one read and one write.
inline constexpr std::size_t kPeerBufferSize = 320'000;

struct PeerSettings {
  Secret secret{};
  /// The pacing limit toward each client.
  std::optional<WireRate> max_session_rate;
};

/// One thread's encrypted, reliable byte streams, numbered in the order of opening. Set-up blocks, and throws on
/// failure. A broken stream transfers nothing, so its frames count as lost.
class PeerTransport {
 public:
  virtual ~PeerTransport() = default;

  virtual void open_listener(Role role, const SocketAddress& address) = 0;
  virtual void accept_stream(Role role) = 0;
  virtual void connect_stream(const SocketAddress& address) = 0;

  /// Returns the streams that became readable or writable. It is edge-triggered.
  [[nodiscard]] virtual std::span<const std::size_t> wait_for_streams(Timestamp deadline) = 0;
  /// Returns the filled part of `buffer`. Input may remain only if that is over half of `buffer`.
  [[nodiscard]] virtual ByteView read_bytes(std::size_t stream_index, MutableByteView buffer) = 0;
  /// Sends `bytes`, and queues what does not fit. Requires that flush_output has returned true.
  virtual void write_bytes(std::size_t stream_index, ByteView bytes) = 0;
  /// Returns whether the stream's queue is now empty.
  virtual bool flush_output(std::size_t stream_index) = 0;
};

[[nodiscard]] std::unique_ptr<PeerTransport> create_tls_transport(const PeerSettings& settings);
[[nodiscard]] std::unique_ptr<PeerTransport> create_srt_transport(const PeerSettings& settings);

[[nodiscard]] inline std::unique_ptr<PeerTransport> create_transport(PeerProtocol protocol,
                                                                     const PeerSettings& settings) {
  return protocol == PeerProtocol::tls ? create_tls_transport(settings) : create_srt_transport(settings);
}

/// Each shard has its own ports, because libsrt runs one sending and one receiving thread per port.
[[nodiscard]] inline SocketAddress get_shard_address(SocketAddress address, std::size_t shard_index) {
  address.port += shard_index;
  return address;
}

}  // namespace vuora
