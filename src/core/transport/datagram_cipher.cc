#include "core/transport/datagram_cipher.h"

namespace vuora {

void DatagramSealer::seal_datagram(DatagramType type, ByteView payload, MutableByteView output) {
  const ClientHeader header{.type = type, .session_id = session_id_, .nonce = static_cast<std::uint32_t>(next_nonce_)};
  std::memcpy(output.data(), &header, sizeof(header));
  cipher_.seal_message(next_nonce_++, output.first(sizeof(header)), payload, &output[sizeof(header)]);
}

std::optional<OpenedDatagram> DatagramOpener::open_datagram(MutableByteView datagram, DatagramType first_type,
                                                            DatagramType last_type) {
  if (datagram.size() < kClientOverhead) return std::nullopt;
  const auto header = load_header<ClientHeader>(datagram);
  if (header.type < first_type || header.type > last_type) return std::nullopt;
  const std::int64_t nonce = expand_counter(header.nonce, highest_nonce_);
  const std::int64_t age = highest_nonce_ - nonce;
  if (age >= kReplayWindowSize || (age >= 0 && ((opened_bits_ >> age) & 1U) != 0)) return std::nullopt;
  const MutableByteView sealed = datagram.subspan(sizeof(header));
  if (!cipher_.open_message(nonce, datagram.first(sizeof(header)), sealed, sealed.data())) return std::nullopt;

  if (age < 0) {
    opened_bits_ = -age < kReplayWindowSize ? opened_bits_ << -age : 0;
    highest_nonce_ = nonce;
  }
  opened_bits_ |= std::uint64_t{1} << (highest_nonce_ - nonce);
  return OpenedDatagram{header.type, sealed.first(sealed.size() - kAeadTagSize), age < 0};
}

}  // namespace vuora
