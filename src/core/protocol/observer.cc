#include "core/protocol/observer.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/error.h"

namespace vuora {

Permissions parse_permissions(std::string_view text) {
  Permissions permissions;
  for (std::size_t start = 0; start <= text.size();) {
    const std::size_t end = std::min(text.find(',', start), text.size());
    const std::optional<Permission> permission = parse_enum<Permission>(text.substr(start, end - start));
    if (!permission) {
      throw InputError(fmt::format(
          "permissions must be one or more of watch, listen and input, with commas between, got {:.64?}", text));
    }
    permissions.bits |= 1U << static_cast<unsigned>(*permission);
    start = end + 1;
  }
  return permissions;
}

std::string format_permissions(Permissions permissions) {
  std::string text;
  for (const Permission permission : kEnumValues<Permission>) {
    if (permissions.contains(permission)) text.append(text.empty() ? "" : ",").append(get_enum_name(permission));
  }
  return text;
}

}  // namespace vuora
