#include <algorithm>

#include "core/policy/access_rules.h"
#include "core/protocol/codec.h"
#include "gateway/admin/request_fields.h"
#include "gateway/gateway_config.h"
#include "gateway/peers/peer_channel.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {
namespace {

/// A block's hash would stop the fuzzer, so the changes get a valid one.
void check_policy_update(const LogUpdate& update, const PolicyChanges& changes) {
  PolicyTable table;
  PolicyLog log(table, {});
  log.apply_update(update);
  log.apply_update({.blocks = {log.create_block(changes, {1, 1, 1})}});
  const std::vector<KeyState> keys = derive_key_states({ClusterKey{}}, table, {});
  for (const PolicyEntry& entry : table.export_decisions().entries) {
    // The wall clock is never negative, nor near the largest WallTime.
    const WallTime now = std::clamp(entry.get_time(), WallTime{}, WallTime::max() - 24h);
    static_cast<void>(decide_access({.session_id = entry.subject_id}, keys, table, now, {}));
  }
  PolicyTable copied_table;
  PolicyLog(copied_table, {}).apply_update(log.create_snapshot());
  check_property(
      log.get_position().is_empty() || copied_table.export_decisions().entries == table.export_decisions().entries,
      "a snapshot changed the entries");
}

}  // namespace

/// Omits validate_gateway_config, which would resolve the input's host names.
void fuzz_gateway_config(ByteView input) {
  static_cast<void>(load_gateway_config({.config_file = write_input_file(input)}).get_local_member());
}

void fuzz_admin_request(ByteView input) {
  const RequestFields fields({.body = std::string(view_as_text(input))}, {"account", "weight", "max_mbps"});
  static_cast<void>(fields.read_string("account"));
  static_cast<void>(fields.read_number("max_mbps"));
  const std::uint64_t weight = fields.read_integer("weight", 1, 100).value_or(1);
  check_property(weight >= 1 && weight <= 100, "read_integer returned a value outside its range");
  fields.require_field("weight");
}

/// The input is an identity, and also a mask for an authentic one.
void fuzz_token_identity(ByteView input) {
  constexpr ClusterKey kKey{.key_id = 1};
  const Token token = issue_token(kKey, {.session_id = 2, .account = "a"});
  ByteVector changed = encode_identity(token);
  for (std::size_t index = 0; index < std::min(changed.size(), input.size()); ++index) changed[index] ^= input[index];
  for (const ByteView identity : {input, ByteView(changed)}) {
    const std::optional<TokenClaims> public_claims = decode_public_claims(identity);
    const std::optional<Token> opened = open_identity(kKey, identity);
    if (!opened) continue;
    check_property(public_claims && public_claims->role == opened->claims.role, "the public role is not the token's");
    check_property(opened->pre_shared_key != token.pre_shared_key || opened->claims == token.claims,
                   "other claims have the same pre-shared key");
  }
}

void fuzz_peer_message(ByteView input) {
  if (const auto request = Decoder(input).decode_value<PeerRequest>()) {
    if (const auto* call = std::get_if<PolicyCall>(&*request))
      check_policy_update(call->request.update, call->request.forwarded.changes);
  }
  if (const auto reply = Decoder(input).decode_value<PeerReply>(); reply && reply->policy)
    check_policy_update(reply->policy->update, {});
  if (const auto changes = Decoder(input).decode_value<PolicyChanges>()) check_policy_update({}, *changes);
}

}  // namespace vuora
