#pragma once

// A gateway's send path without its protocol: a scenario's frames, cut into bursts, sealed and sent on loopback.

#include "core/protocol/aead.h"
#include "lab/scenario/scenario.h"
#include "platform/io/udp_socket.h"

namespace vuora {

/// A frame, or a cursor update.
struct OfferedFrame {
  Duration time{};  // Since the end of the warm-up.
  SessionId session_id = 0;
  std::size_t size = 0;
};

/// One GSO send.
struct TrafficBurst {
  SessionId session_id = 0;
  std::size_t payload_size = 0;
  std::optional<Duration> frame_time;  // Set on a frame's last burst.
};

/// Returns what the scenario offers for `duration` after its warm-up, in time order.
[[nodiscard]] std::vector<OfferedFrame> list_offered_frames(const Scenario& scenario, Duration duration);
/// Removes up to 4 ms of the session's link from `frame`.
[[nodiscard]] TrafficBurst take_burst(const Scenario& scenario, OfferedFrame& frame);
[[nodiscard]] WireBytes compute_sealed_wire_size(std::size_t payload_size);
[[nodiscard]] const Group& get_session_group(const Scenario& scenario, SessionId session_id);

/// Copies and tags bursts with one key per session, from a pool that exceeds the caches, for a receiver with GRO.
class BurstSealer {
 public:
  explicit BurstSealer(std::size_t session_count);

  /// The result is valid until the next call.
  [[nodiscard]] std::span<OutgoingSegments> seal_bursts(std::span<const TrafficBurst> bursts);
  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] int get_receiver_socket() const { return receiver_.get(); }
  /// Copies a received burst into `output`, and returns its session. Throws if a header is not authentic.
  SessionId open_burst(const ReceivedSegments& burst, MutableByteView output);
  /// Discards the receiver's datagrams, and returns their wire size. A full receiver drops them in the send call.
  WireBytes drain_receiver();

 private:
  FileDescriptor socket_;
  FileDescriptor receiver_;
  SocketAddress destination_;
  std::vector<AeadCipher> ciphers_;
  std::vector<AeadCipher> receiver_ciphers_;  // Copies, so that sealing does not bring them into the cache.
  std::uint64_t sequence_ = 0;
  ByteVector frame_pool_;
  std::size_t pool_offset_ = 0;
  std::vector<ByteVector> buffers_;
  std::vector<OutgoingSegments> batch_;
};

}  // namespace vuora
