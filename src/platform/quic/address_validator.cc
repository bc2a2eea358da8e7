#include "platform/quic/address_validator.h"

#include <ngtcp2/ngtcp2_crypto.h>

#include <boost/container_hash/hash.hpp>

#include "platform/io/random.h"
#include "platform/quic/ngtcp2_values.h"

namespace vuora {
namespace {

/// Allows three retransmissions on a lossy link.
constexpr Duration kRetryTokenLifetime = 5s;
/// A ClientHello fills two packets, which need only one answer.
constexpr Duration kMinRetryInterval = 50ms;
constexpr std::size_t kRetryRecordCount = 4'096;
constexpr std::size_t kMaxRetrySize = 256;

}  // namespace

AddressValidator::AddressValidator() : secret_(generate_random<Secret>()), records_(kRetryRecordCount) {}

AddressValidator::RetryRecord& AddressValidator::find_or_replace_record(const SocketAddress& peer_address,
                                                                        ByteView connection_id) {
  std::size_t hash = boost::hash_range(connection_id.begin(), connection_id.end());
  boost::hash_combine(hash, peer_address.ip);
  boost::hash_combine(hash, peer_address.port);
  RetryRecord& record = records_[hash % records_.size()];
  if (record.attempt_hash != hash) record = {.attempt_hash = hash};
  return record;
}

std::optional<std::variant<AddressValidator::Retry, ValidatedInitial>> AddressValidator::handle_initial(
    const QuicPacket& packet, Timestamp now) {
  ngtcp2_pkt_hd header{};
  ngtcp2_accept(&header, packet.bytes.data(), packet.bytes.size());
  QuicPath path(packet.peer_address);
  const ngtcp2_addr& peer = path.get_path()->remote;

  if (header.tokenlen > 0 && header.token[0] == NGTCP2_CRYPTO_TOKEN_MAGIC_RETRY) {
    ngtcp2_cid original_id{};
    if (ngtcp2_crypto_verify_retry_token(&original_id, header.token, header.tokenlen, secret_.data(), secret_.size(),
                                         header.version, peer.addr, peer.addrlen, &header.dcid,
                                         kRetryTokenLifetime.count(), to_quic_time(now)) != 0) {
      return std::nullopt;
    }
    output_.assign(original_id.data, original_id.data + original_id.datalen);
    RetryRecord& record = find_or_replace_record(packet.peer_address, output_);
    const std::int64_t count = std::exchange(record.count, 0);
    const Traffic retry = count > 0 ? Traffic{1, record.size} : Traffic{};
    return ValidatedInitial{packet, output_, {.sent = {count, record.size * count}, .delivered = retry}};
  }

  latest_record_ = &find_or_replace_record(packet.peer_address, {header.dcid.data, header.dcid.datalen});
  if (latest_record_->count > 0 && now < latest_record_->time + kMinRetryInterval) return Retry{};
  const ngtcp2_cid new_id = create_connection_id(generate_random<QuicKey>(), 0);
  std::array<std::uint8_t, NGTCP2_CRYPTO_MAX_RETRY_TOKENLEN> token{};
  const ngtcp2_ssize token_size =
      ngtcp2_crypto_generate_retry_token(token.data(), secret_.data(), secret_.size(), header.version, peer.addr,
                                         peer.addrlen, &new_id, &header.dcid, to_quic_time(now));
  if (token_size < 0) return std::nullopt;
  output_.resize(kMaxRetrySize);
  const ngtcp2_ssize size = ngtcp2_crypto_write_retry(output_.data(), output_.size(), header.version, &header.scid,
                                                      &new_id, &header.dcid, token.data(), token_size);
  if (size < 0) return std::nullopt;
  latest_record_->time = now;
  latest_record_->size = compute_wire_size(size, packet.peer_address.ip_version);
  return Retry{ByteView(output_).first(size)};
}

void AddressValidator::record_sent_retry() { ++latest_record_->count; }

}  // namespace vuora
