#pragma once

#include <mutex>

#include "lab/link/packet.h"
#include "platform/io/record_stream.h"
#include "platform/io/tls_handshake.h"

namespace vuora {

struct TrunkPacket {
  PacketHeader header;
  Duration time{};  // On the scenario's clock.
  ByteView bytes;
};

/// Carries packets in batches over one TCP connection, between the relays of two hosts.
class Trunk {
 public:
  Trunk(TlsConnection connection, BufferPool& pool);

  [[nodiscard]] int get_socket() const { return stream_.get_socket(); }

  /// The only thread-safe method.
  void queue_packet(const TrunkPacket& packet);
  [[nodiscard]] bool has_full_batch();
  /// Throws std::runtime_error if the network cannot carry the load.
  void flush_packets();
  /// Reads once. Returns false once the other relay has stopped.
  bool receive_packets(MutableByteView scratch, const std::function<void(const TrunkPacket&)>& handle_packet);

 private:
  RecordStream stream_;
  std::mutex batches_mutex_;
  std::vector<ByteVector> batches_;
};

}  // namespace vuora
