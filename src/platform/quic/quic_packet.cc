#include "platform/quic/quic_packet.h"

#include <ngtcp2/ngtcp2.h>

#include <boost/endian/conversion.hpp>

namespace vuora {

std::optional<QuicKey> read_quic_key(ByteView bytes) {
  ngtcp2_version_cid ids{};
  if (bytes.empty() || ngtcp2_pkt_decode_version_cid(&ids, bytes.data(), bytes.size(), kQuicConnectionIdSize) != 0 ||
      ids.dcidlen != kQuicConnectionIdSize) {
    return std::nullopt;
  }
  return boost::endian::load_big_u64(ids.dcid);
}

bool is_quic_initial(ByteView bytes) {
  ngtcp2_pkt_hd header{};
  return ngtcp2_accept(&header, bytes.data(), bytes.size()) == 0 && header.version == NGTCP2_PROTO_VER_V1;
}

}  // namespace vuora
