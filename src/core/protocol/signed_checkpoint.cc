#include "core/protocol/signed_checkpoint.h"

#include "core/protocol/codec.h"
#include "core/protocol/crypto.h"

namespace vuora {
namespace {

Secret compute_signature(const ClusterKey& key, ByteView encoded_record) {
  return derive_secret(key.secret, "vuora checkpoint", encoded_record);
}

/// Omits the fields and counters that format 2 or 3 lacks.
ByteVector encode_in_earlier_format(const GatewayRecord& record, const RecordLayout& layout) {
  ByteVector bytes;
  const auto encode_fields = [&](const auto&... fields) { (encode_value(fields, bytes), ...); };
  const TransportCounters& transport = record.transport;
  const bool is_format_3 = layout == kFormat3Layout;
  encode_fields(record.identity, record.version, record.is_closed, record.activation_cause, transport.sent,
                transport.confirmed, std::span(transport.recovered.values).first(layout.drop_cause_count),
                std::span(transport.discarded.values).first(layout.discard_cause_count), transport.retransmitted,
                transport.parity, transport.probes);
  if (is_format_3) encode_fields(transport.video, transport.messages, transport.channels, transport.unreported);
  encode_fields(std::span(record.bottleneck_seconds.values).first(layout.bottleneck_count));
  if (is_format_3) encode_fields(record.upstream_channels);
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
  return std::ranges::any_of(std::array{kFormat3Layout, kFormat2Layout}, [&](const RecordLayout& layout) {
    const ByteVector encoding = encode_in_earlier_format(checkpoint.record, layout);
    return matches_signature(encoding) &&
           Decoder(encoding, layout.format_version).decode_value<GatewayRecord>() == checkpoint.record;
  });
}

}  // namespace vuora
