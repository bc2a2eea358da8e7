#pragma once

#include <bitset>

#include "core/protocol/ledger_records.h"
#include "core/transport/datagram_format.h"
#include "core/transport/outgoing_frame.h"

namespace vuora {

/// An authentic datagram from the client.
struct ClientDatagram {
  DatagramType type = DatagramType::feedback;
  ByteView payload;
  bool is_newest = false;  // No datagram that the client sent later has arrived.
};

/// Seals the gateway's datagrams, each with a new nonce, and opens the client's, each at most once.
class GatewayDatagramCodec {
 public:
  GatewayDatagramCodec(SessionId session_id, const ChannelSecrets& secrets);

  /// Write the datagrams of `burst` to `output`. `sent_before` is the connection's traffic so far.
  void seal_fragments(const SentBurst& burst, Traffic sent_before, const OutgoingFrame& frame, MutableByteView output);
  void seal_control_burst(const SentBurst& burst, Traffic sent_before, ByteView payload, MutableByteView output);
  /// Decrypts in place. Returns nothing if `datagram` is malformed, forged or replayed.
  [[nodiscard]] std::optional<ClientDatagram> open_datagram(MutableByteView datagram);

  void list_hot_memory(PrefetchList& send_list, PrefetchList& receive_list) const {
    send_cipher_.list_hot_memory(send_list);
    receive_cipher_.list_hot_memory(receive_list);
  }

 private:
  static constexpr std::int64_t kReplayWindowSize = 64;

  /// Writes one datagram to the start of `output`. `fragment` is null unless `type` is a fragment type.
  void seal_datagram(DatagramType type, IpVersion ip_version, Traffic sent_before, const FragmentHeader* fragment,
                     ByteView payload, MutableByteView output);

  SessionId session_id_;
  AeadCipher send_cipher_;
  AeadCipher receive_cipher_;
  std::uint64_t send_nonce_ = 0;
  std::int64_t highest_receive_nonce_ = -1;
  std::bitset<kReplayWindowSize> received_nonces_;  // Indexed by the distance from the highest.
};

}  // namespace vuora
