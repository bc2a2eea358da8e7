#pragma once

#include <fmt/format.h>

#include "core/base/error.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// Each program defines it. It prints one `name value` line per figure.
void run_experiment(const Scenario& scenario, std::string_view variant);

template <typename Variant>
[[nodiscard]] Variant parse_variant(std::string_view name) {
  if (const std::optional<Variant> variant = parse_enum<Variant>(name)) return *variant;
  throw InputError(fmt::format("VARIANT must be one of {}, got '{}'", fmt::join(kEnumNames<Variant>, ", "), name));
}

}  // namespace vuora
