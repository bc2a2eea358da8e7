#include "core/base/invariant.h"

#include <fmt/core.h>

#include <cstdlib>

namespace vuora {

void report_invariant_violation(const char* condition, std::source_location location) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace vuora
