#pragma once

// The operator commands. Each prints its result to standard output.

#include <filesystem>

#include "gateway/access/token_request.h"
#include "gateway/admin/admin_client.h"

namespace vuora {

/// Appends a new key to the key file, which is created if it is missing.
void append_cluster_key(const std::filesystem::path& key_file);

struct TokenOutput {
  TableFormat format = TableFormat::table;
  std::filesystem::path directory;  // Optional. Each token is written to ROLE.token there, and is not printed.
};

/// Issues tokens with the first key of the key file, without a gateway.
void issue_tokens_offline(const std::filesystem::path& key_file, const TokenRequest& request,
                          const TokenOutput& output);

void request_tokens(AdminClient& client, const TokenRequest& request, const TokenOutput& output);
void request_token_renewal(AdminClient& client, const std::filesystem::path& token_file, std::int64_t lifetime_s,
                           const TokenOutput& output);

/// `action` is "weight", which takes `weight`, or "end" or "revoke".
void request_session_change(AdminClient& client, SessionId session_id, std::string_view action,
                            std::optional<std::uint32_t> weight, TableFormat format);

/// Prints the active sessions of the fleet. Then it throws std::runtime_error if a gateway did not answer.
void print_sessions(AdminClient& client, const std::optional<std::string>& account, TableFormat format);

struct AccountChange {
  std::string name;
  std::optional<std::uint32_t> weight;
  std::optional<double> max_mbps;
  std::optional<std::uint32_t> max_sessions;
};

/// Returns the new settings, and prints nothing.
Json send_account_change(AdminClient& client, const AccountChange& change);
void request_account_change(AdminClient& client, const AccountChange& change, TableFormat format);
void request_account_removal(AdminClient& client, const std::string& name, TableFormat format);
void print_accounts(AdminClient& client, TableFormat format);

void request_key_rotation(AdminClient& client, std::optional<std::uint32_t> overlap_s, TableFormat format);
void print_keys(AdminClient& client, TableFormat format);
void accept_policy_log(AdminClient& client, TableFormat format);
void request_retirement(AdminClient& client, GatewayId gateway_id, bool is_forced, TableFormat format);

/// Selects the fleet unless one of the ids is set.
struct StatusQuery {
  std::optional<GatewayId> gateway_id;
  std::optional<SessionId> session_id;
  std::optional<std::uint32_t> minute_count;
  std::string table_name;  // Empty selects everything, or the first table for CSV.
};

void print_status(AdminClient& client, const StatusQuery& query, TableFormat format);

/// Drains a gateway, by default the one that `client` addresses. Throws if it still has sessions after `timeout`.
void drain_gateway(AdminClient& client, std::optional<GatewayId> gateway_id, Duration timeout, TableFormat format);

}  // namespace vuora
