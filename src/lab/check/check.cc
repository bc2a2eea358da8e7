#include "lab/check/check.h"

#include <ostream>

namespace vuora {

CheckResult check_run(const std::filesystem::path& /*run_directory*/, std::ostream& output) {
  const std::string failure = "no verdict: this build has no promise checks";
  output << failure << '\n';
  return {.exit_code = kExitRunInvalid, .failures = {failure}};
}

}  // namespace vuora
