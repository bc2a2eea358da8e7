#include "core/protocol/signed_checkpoint.h"

#include "core/protocol/codec.h"
#include "core/protocol/crypto.h"

namespace vuora {
namespace {

Secret compute_signature(const ClusterKey& key, ByteView encoded_record) {
  return derive_secret(key.secret, "vuora checkpoint", encoded_record);
}

/// Omits the fields and counters that format 2 lacks.
ByteVector encode_in_format_2(const GatewayRecord& record) {
  ByteVector bytes;
  const auto encode_fields = [&](const auto&... fields) { (encode_value(fields, bytes), ...); };
  const TransportCounters& transport = record.transport;
  encode_fields(record.identity, record.version, record.is_closed, record.activation_cause, transport.sent,
                transport.confirmed, std::span(transport.recovered.values).first(kFormat2Layout.drop_cause_count),
                std::span(transport.discarded.values).first(kFormat2Layout.discard_cause_count),
                transport.retransmitted, transport.parity, transport.probes,
                std::span(record.bottleneck_seconds.values).first(kFormat2Layout.bottleneck_count));
  return bytes;
}

}  // namespace

SignedCheckpoint sign_checkpoint(const ClusterKey& key, const GatewayRecord& record) {
  return {record, key.key_id, compute_signature(key, Encoder().encode_message(record))};
}

bool verify_checkpoint(const ClusterKey& key, const SignedCheckpoint& checkpoint) {
  const auto matches_signature = [&](ByteView encoded_record) {
    return are_secrets_equal(compute_signature(key, encoded_record), checkpoint.signature);
  };
  if (matches_signature(Encoder().encode_message(checkpoint.record))) return true;
  // A state file can hold a checkpoint that was signed before an upgrade.
  const ByteVector earlier_encoding = encode_in_format_2(checkpoint.record);
  return matches_signature(earlier_encoding) &&
         Decoder(earlier_encoding, kFormat2Layout.format_version).decode_value<GatewayRecord>() == checkpoint.record;
}

}  // namespace vuora
