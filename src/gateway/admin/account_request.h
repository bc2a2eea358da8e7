#pragma once

#include "core/protocol/account_settings.h"
#include "gateway/admin/request_fields.h"

namespace vuora {

/// Reads the request of PUT /v1/accounts/NAME. Throws InputError if the name or a field is invalid.
[[nodiscard]] AccountSettings parse_account(const HttpRequest& request);
[[nodiscard]] Json describe_account(const AccountSettings& account);

}  // namespace vuora
