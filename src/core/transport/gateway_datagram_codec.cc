#include "core/transport/gateway_datagram_codec.h"

namespace vuora {

GatewayDatagramCodec::GatewayDatagramCodec(SessionId session_id, const ChannelSecrets& secrets)
    : session_id_(session_id), send_cipher_(secrets.send, kDatagramKeyUpdateShift), opener_(secrets.receive) {}

GatewayHeader GatewayDatagramCodec::build_header(const SentBurst& burst, Traffic sent_before) const {
  const int flags = (burst.ip_version == IpVersion::v6 ? GatewayHeader::kIpv6Flag : 0) |
                    (has_base_size_ ? GatewayHeader::kBaseSizeFlag : 0);
  return {.type_and_flag = static_cast<std::uint8_t>(static_cast<std::uint8_t>(burst.type) | flags),
          .session_id = session_id_,
          .nonce = static_cast<std::uint32_t>(send_nonce_),
          .sequence = static_cast<std::uint32_t>(sent_before.datagram_count),
          .wire_offset = static_cast<std::uint32_t>(sent_before.wire_bytes.count)};
}

void GatewayDatagramCodec::seal_fragments(const SentBurst& burst, Traffic sent_before, const OutgoingFrame& frame,
                                          ByteView messages, MutableByteView output) {
  constexpr std::size_t kHeaderSize = sizeof(GatewayHeader) + sizeof(FragmentHeader);
  const Traffic datagram_traffic{1, burst.get_datagram_wire_size()};
  for (std::size_t offset = 0; offset < burst.datagram_count; ++offset, sent_before += datagram_traffic) {
    const std::size_t index = burst.first_fragment_index + offset;
    const GatewayHeader header = build_header(burst, sent_before);
    const FragmentHeader fragment_header = frame.get_header(index);
    const MutableByteView datagram = output.subspan(offset * burst.datagram_size, burst.datagram_size);
    std::memcpy(datagram.data(), &header, sizeof(header));
    std::memcpy(&datagram[sizeof(header)], &fragment_header, sizeof(fragment_header));
    ByteView payload = frame.get_payload(index);
    if (!messages.empty()) {
      std::memcpy(&datagram[kHeaderSize], payload.data(), payload.size());
      std::memcpy(&datagram[kHeaderSize + payload.size()], messages.data(), messages.size());
      payload = datagram.subspan(kHeaderSize, payload.size() + messages.size());
    }
    send_cipher_.seal_message(send_nonce_++, datagram.first(kHeaderSize), payload, &datagram[kHeaderSize]);
  }
}

void GatewayDatagramCodec::seal_control_burst(const SentBurst& burst, Traffic sent_before, ByteView payloads,
                                              MutableByteView output) {
  const Traffic datagram_traffic{1, burst.get_datagram_wire_size()};
  for (std::size_t offset = 0; offset < burst.datagram_count; ++offset, sent_before += datagram_traffic) {
    const std::size_t size = burst.datagram_size - kControlOverhead;
    const ByteView payload = payloads.subspan(payloads.size() == size ? 0 : offset * size, size);
    const GatewayHeader header = build_header(burst, sent_before);
    const MutableByteView datagram = output.subspan(offset * burst.datagram_size);
    std::memcpy(datagram.data(), &header, sizeof(header));
    send_cipher_.seal_message(send_nonce_++, datagram.first(sizeof(header)), payload, &datagram[sizeof(header)]);
  }
}

std::optional<OpenedDatagram> GatewayDatagramCodec::open_datagram(MutableByteView datagram) {
  std::optional<OpenedDatagram> opened =
      opener_.open_datagram(datagram, DatagramType::feedback, DatagramType::feedback_part);
  if (opened && opened->type == DatagramType::feedback_part) {
    assembled_payload_ = assembler_.add_part(opened->payload).value_or(ByteVector{});
    opened->type = assembled_payload_.empty() ? DatagramType::client_messages : DatagramType::feedback;
    opened->payload = assembled_payload_;
  }
  return opened;
}

}  // namespace vuora
