#pragma once

#include "core/protocol/ledger_records.h"
#include "core/transport/datagram_cipher.h"
#include "core/transport/message_parts.h"
#include "core/transport/outgoing_frame.h"

namespace vuora {

/// Seals the gateway's datagrams, each with a new nonce, and opens the client's, each at most once.
class GatewayDatagramCodec {
 public:
  GatewayDatagramCodec(SessionId session_id, const ChannelSecrets& secrets);

  /// Sets the path's datagram size, of which each header tells the client.
  void set_datagram_size(std::size_t size) { has_base_size_ = size >= kBaseDatagramSize; }
  /// Write the datagrams of `burst` to `output`. `sent_before` is the connection's traffic so far.
  /// `messages` is empty, unless the burst is one datagram with the whole frame.
  void seal_fragments(const SentBurst& burst, Traffic sent_before, const OutgoingFrame& frame, ByteView messages,
                      MutableByteView output);
  /// `payloads` starts with one payload for each datagram, or is one that they all share.
  void seal_control_burst(const SentBurst& burst, Traffic sent_before, ByteView payloads, MutableByteView output);
  /// Decrypts in place. Returns nothing if `datagram` is malformed, forged or replayed.
  /// The part that completes a payload yields all of it, valid until the next call, and any other part yields no
  /// messages.
  [[nodiscard]] std::optional<OpenedDatagram> open_datagram(MutableByteView datagram);

  void list_hot_memory(PrefetchList& send_list, PrefetchList& receive_list) const {
    send_cipher_.list_hot_memory(send_list);
    opener_.list_hot_memory(receive_list);
  }

 private:
  /// Returns the header of the next datagram.
  [[nodiscard]] GatewayHeader build_header(const SentBurst& burst, Traffic sent_before) const;

  SessionId session_id_;
  AeadCipher send_cipher_;
  DatagramOpener opener_;
  bool has_base_size_ = false;
  std::uint64_t send_nonce_ = 0;
  PartAssembler assembler_;
  ByteVector assembled_payload_;
};

}  // namespace vuora
