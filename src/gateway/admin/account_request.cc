#include "gateway/admin/account_request.h"

#include <fmt/core.h>

#include "core/base/error.h"
#include "core/protocol/token.h"

namespace vuora {
namespace {

/// The range of a gateway's own max_sessions.
constexpr std::uint64_t kMaxAccountSessionCount = 100'000;

}  // namespace

AccountSettings parse_account(const HttpRequest& request) {
  AccountSettings account{request.path_parameter};
  if (account.name.empty() || account.name.size() > kMaxAccountSize)
    throw InputError(fmt::format("account must have 1 to {} bytes, got {}", kMaxAccountSize, account.name.size()));
  try {
    std::ignore = Json(account.name).dump();
  } catch (const Json::type_error&) {
    throw InputError("account must be UTF-8 text");
  }
  const RequestFields fields(request, {"weight", "max_mbps", "max_sessions"});
  account.weight = fields.read_integer("weight", 1, kMaxWeight).value_or(1);
  account.max_sessions = fields.read_integer("max_sessions", 0, kMaxAccountSessionCount);
  if (const std::optional<double> max_mbps = fields.read_number("max_mbps")) {
    account.max_rate = WireRate::from_mbps(*max_mbps);
    if (account.max_rate < kMinRateLimit || account.max_rate > kMaxRateLimit) {
      throw InputError(fmt::format("max_mbps must be from {} to {}, got {}", kMinRateLimit.to_mbps(),
                                   kMaxRateLimit.to_mbps(), *max_mbps));
    }
  }
  return account;
}

Json describe_account(const AccountSettings& account) {
  return {{"account", account.name},
          {"weight", account.weight},
          {"max_mbps", account.max_rate ? Json(account.max_rate->to_mbps()) : Json()},
          {"max_sessions", account.max_sessions ? Json(*account.max_sessions) : Json()}};
}

}  // namespace vuora
