#pragma once

// Seals and opens the datagrams that start with a ClientHeader: a client's, and those between a desktop and a gateway.

#include <optional>

#include "core/transport/datagram_format.h"

namespace vuora {

/// Seals each datagram with the next nonce.
class DatagramSealer {
 public:
  DatagramSealer(SessionId session_id, const Secret& secret)
      : session_id_(session_id), cipher_(secret, kDatagramKeyUpdateShift) {}

  /// `output` has `kClientOverhead + payload.size()` bytes. `payload` may already be at its position in `output`.
  void seal_datagram(DatagramType type, ByteView payload, MutableByteView output);
  [[nodiscard]] std::int64_t get_next_nonce() const { return next_nonce_; }

 private:
  SessionId session_id_;
  AeadCipher cipher_;
  std::int64_t next_nonce_ = 0;
};

struct OpenedDatagram {
  DatagramType type = DatagramType::feedback;
  ByteView payload;
  bool is_newest = false;  // No datagram that the peer sent later has arrived.
};

/// Opens each datagram at most once.
class DatagramOpener {
 public:
  static constexpr std::int64_t kReplayWindowSize = 64;

  explicit DatagramOpener(const Secret& secret) : cipher_(secret, kDatagramKeyUpdateShift) {}

  /// Decrypts in place. Returns nothing if `datagram` is malformed, forged or replayed, or if its type is not in
  /// `first_type` to `last_type`.
  [[nodiscard]] std::optional<OpenedDatagram> open_datagram(MutableByteView datagram, DatagramType first_type,
                                                            DatagramType last_type);
  /// Returns one past the highest nonce that was opened.
  [[nodiscard]] std::int64_t get_end_nonce() const { return highest_nonce_ + 1; }
  /// Bit `index` of the result is set if the nonce `get_end_nonce() - 1 - index` was opened.
  [[nodiscard]] std::uint64_t get_opened_bits() const { return opened_bits_; }

  void list_hot_memory(PrefetchList& list) const { cipher_.list_hot_memory(list); }

 private:
  AeadCipher cipher_;
  std::int64_t highest_nonce_ = -1;
  std::uint64_t opened_bits_ = 0;
};

}  // namespace vuora
