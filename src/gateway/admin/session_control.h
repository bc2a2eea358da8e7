#pragma once

#include "gateway/admin/audit_log.h"
#include "gateway/policy/policy_service.h"
#include "platform/http/http_server.h"
#include "platform/text/json_table.h"

namespace vuora {

/// The broker's part of the admin API: tokens, weights, ending and revoking sessions, key rotation, accounts and the
/// set of gateways. Thread-safe.
class SessionControl {
 public:
  /// `has_session` returns whether an end of a session is attached to this gateway.
  SessionControl(const PolicyStore& policy, PolicyService& service, const AuditLog& audit_log,
                 std::function<bool(SessionId)> has_session)
      : policy_(policy), service_(service), audit_log_(audit_log), has_session_(std::move(has_session)) {}

  /// The routes refer to this object.
  [[nodiscard]] HttpRoutes create_routes();

 private:
  [[nodiscard]] Json issue_tokens(const HttpRequest& request) const;
  [[nodiscard]] Json renew_token(const HttpRequest& request) const;
  Json change_session(PolicyKind kind, const HttpRequest& request);
  Json rotate_key(const HttpRequest& request);
  Json accept_log(const HttpRequest& request);
  Json retire_gateway(const HttpRequest& request);
  Json put_account(const HttpRequest& request);
  Json delete_account(const HttpRequest& request);
  [[nodiscard]] Json list_accounts() const;
  [[nodiscard]] Json list_keys() const;
  /// Like list_keys, but it does not require a current table.
  [[nodiscard]] Json describe_keys() const;
  /// `token` is from describe_token.
  void audit_token(std::string_view event_name, Json token) const;

  const PolicyStore& policy_;
  PolicyService& service_;
  const AuditLog& audit_log_;
  std::function<bool(SessionId)> has_session_;
};

}  // namespace vuora
