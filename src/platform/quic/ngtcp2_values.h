#pragma once

// Conversions to ngtcp2's types.

#include <ngtcp2/ngtcp2.h>

#include <boost/endian/conversion.hpp>

#include "platform/io/address.h"
#include "platform/quic/quic_packet.h"

namespace vuora {

[[nodiscard]] inline ngtcp2_tstamp to_quic_time(Timestamp time) { return time.time_since_epoch().count(); }

[[nodiscard]] inline ngtcp2_cid create_connection_id(QuicKey key, std::uint8_t serial) {
  ngtcp2_cid id{.datalen = kQuicConnectionIdSize};
  boost::endian::store_big_u64(id.data, key);
  id.data[sizeof(key)] = serial;
  return id;
}

/// An ngtcp2_path with its memory. The local address is a constant, because ngtcp2 has no use for it.
class QuicPath {
 public:
  explicit QuicPath(const SocketAddress& peer_address = {})
      : path_{.local = {reinterpret_cast<sockaddr*>(&local_), encode_sockaddr({}, local_)},
              .remote = {reinterpret_cast<sockaddr*>(&remote_), encode_sockaddr(peer_address, remote_)}} {}
  QuicPath(const QuicPath&) = delete;
  QuicPath& operator=(const QuicPath&) = delete;

  [[nodiscard]] ngtcp2_path* get_path() { return &path_; }

 private:
  sockaddr_storage local_{};
  sockaddr_storage remote_{};
  ngtcp2_path path_;
};

}  // namespace vuora
