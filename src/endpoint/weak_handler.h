#pragma once

#include <memory>

namespace vuora {

/// Returns a completion handler that calls `function` only if `owner` still exists, and keeps it alive meanwhile.
template <typename Owner>
[[nodiscard]] auto bind_weakly(std::enable_shared_from_this<Owner>& owner, auto function) {
  return [weak_owner = owner.weak_from_this(), function = std::move(function)](auto... arguments) {
    if (const std::shared_ptr<Owner> strong_owner = weak_owner.lock()) function(arguments...);
  };
}

}  // namespace vuora
