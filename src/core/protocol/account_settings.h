#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "core/base/units.h"

namespace vuora {

/// An account's share and limits on each gateway. Its encoding is part of the policy log's format.
struct AccountSettings {
  std::string name;
  std::uint32_t weight = 1;
  std::optional<WireRate> max_rate;
  std::optional<std::uint32_t> max_sessions;

  bool operator==(const AccountSettings&) const = default;
};

}  // namespace vuora
