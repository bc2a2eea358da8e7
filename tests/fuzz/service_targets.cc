#include <algorithm>

#include "core/protocol/codec.h"
#include "gateway/admin/access_rules.h"
#include "gateway/admin/peer_channel.h"
#include "gateway/admin/request_fields.h"
#include "gateway/gateway_config.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {
namespace {

void check_policy_entries(const std::vector<PolicyEntry>& entries) {
  PolicyTable table;
  PolicyTable reversed_table;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    table.merge_entry(entries[index]);
    reversed_table.merge_entry(entries[entries.size() - 1 - index]);
  }
  check_property(table.get_digests() == reversed_table.get_digests(), "the digests depend on the merge order");
  const std::vector<KeyState> keys = derive_key_states({ClusterKey{}}, table);
  for (const PolicyEntry& entry : entries) {
    static_cast<void>(table.has_applied_entry(entry));  // All that a HostChangeRecord does with its decoded entry.
    // The wall clock is never negative, nor near the largest WallTime.
    const WallTime now = std::clamp(entry.get_time(), WallTime{}, WallTime::max() - 24h);
    static_cast<void>(decide_access({.session_id = entry.subject_id}, keys, table, now));
  }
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
    if (const auto* push = std::get_if<PolicyPush>(&*request)) check_policy_entries(push->entries);
  }
  if (const auto reply = Decoder(input).decode_value<PeerReply>()) check_policy_entries(reply->entries);
}

}  // namespace vuora
